package check

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/textfile"
)

func allowedIn(text string) (*Allowed, error) {
	return NewAllowed("allowed.sql", []textfile.File{{Path: "allowed.sql", Content: text}})
}

func TestAllowedQueries(t *testing.T) {
	list, err := allowedIn("\ufeff-- The feed.\r\nSELECT id FROM jobs\r\nWHERE status = 'open' LIMIT $1;\r\nselect 1; SELECT 1")
	if err != nil || list.Len() != 2 {
		t.Fatalf("got %+v, %v", list, err)
	}
	for sql, want := range map[string]bool{
		"select ID from jobs where status='open' limit $1;":     true,
		"SELECT id FROM jobs WHERE status = 'done' LIMIT $1":    false,
		"SELECT id FROM jobs WHERE status = 'open' -- LIMIT $1": false,
		"SELECT 1; SELECT id FROM jobs":                         false,
		"SELECT 1\x00":                                          false,
		"SELECT '":                                              false,
		"":                                                      false,
	} {
		if _, got := list.Find("anon", sql); got != want {
			t.Errorf("%q is allowed: %t", sql, !want)
		}
	}
	for text, says := range map[string]string{
		"-- Nothing yet.":                    "found no query",
		"SELECT 1;\nDELETE FROM jobs":        "allowed.sql:2: DELETE FROM jobs is not a SELECT",
		"\nSELECT a FROM t\nSELECT b FROM t": "allowed.sql:2: syntax error",
	} {
		if _, err := allowedIn(text); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q gave %v, want %q", text, err, says)
		}
	}
}

func TestANamedQueryStaysTheSameHoweverItIsSpelled(t *testing.T) {
	canonical := func(sql string) string {
		list, err := allowedIn("-- @name jobs\n" + sql)
		if err != nil {
			t.Fatal(err)
		}
		query, _ := list.Find("anon", "@jobs")
		return query.Canonical
	}
	first := canonical("SELECT id FROM jobs WHERE a = $1 AND b = $2")
	if first != canonical("select id -- The key.\r\nfrom jobs where a=$1 and b=$2;") || first == canonical("SELECT id FROM jobs WHERE a = $2 AND b = $1") {
		t.Errorf("%q follows the spelling, or not the meaning", first)
	}
}
