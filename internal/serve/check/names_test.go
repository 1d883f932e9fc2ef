package check

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestNamesRolesAndLists(t *testing.T) {
	path := filepath.Join(t.TempDir(), "q.sql")
	testkit.Check(t, os.WriteFile(path, []byte("-- @name pay\r\n-- @roles staff, boss\r\nSELECT 1;\n"+
		"SELECT a IN ($1, $2) LIMIT $3; SELECT b IN ($1), $1; SELECT c IN ($1 + 1)"), 0o600))
	list, err := ReadAllowed(path)
	testkit.Check(t, err)
	for asked, want := range map[string]bool{
		"boss @pay": true, "anon @pay": false, "boss @": false, "boss select 1": true, "anon SELECT 1": false,
		"anon SELECT a IN ($1) LIMIT $2": true, "anon SELECT a IN ($1, $2, $3) LIMIT $4": true, "anon SELECT a IN ($1, 2) LIMIT $2": false,
		"anon SELECT b IN ($1, $2), $1": false, "anon SELECT b IN ($1), $2": false, "anon SELECT c IN ($1, $2 + 1)": false,
	} {
		role, sent, _ := strings.Cut(asked, " ")
		if _, got := list.Find(role, sent); got != want {
			t.Errorf("%s is allowed: %t", asked, got)
		}
	}
}

func TestTypeScriptOfNamedQueries(t *testing.T) {
	cat := testCatalog(t)
	for script, want := range map[string]string{
		"-- @name a(ids)\nSELECT body, id FROM notes WHERE id = ANY($1)":                       `(params: { ids: readonly (number | null)[] | null }): TextQuery<{ "body": string | null; "id": number; }>`,
		"-- @name a\nSELECT n.id, person FROM notes n LEFT JOIN members USING (team) LIMIT $1": `($1: bigint | null): TextQuery<{ "id": number; "person": string | null; }>`,
		"-- @name a\nSELECT body, person FROM notes n JOIN members USING (team)":               `{ "body": string | null; "person": string; }`,
		"-- @name a\nSELECT count(*), max(id) FROM open":                                       `{ "count": bigint; "max": number | null; }`,
		"-- @name a\nSELECT (SELECT id FROM open o WHERE o.id = n.team) FROM notes n":          `{ "id": number | null; }`,
		"-- @name a\nSELECT o.id, m.team FROM open o FULL JOIN members m ON m.team = o.id":     `{ "id": number | null; "team": number | null; }`,
		"-- @name a\nSELECT $1::jsonb":                                                         "params: [$1 === null ? null : JSON.stringify($1)]",
		"-- @name a\nTABLE closed":                                                             "stdin:2: as authenticated: permission denied",
		"-- @name a\nSELECT id, id FROM open":                                                  "two columns",
		"-- @name a(x)\nSELECT 1":                                                              "0 parameters",
		"-- @name a\nSELECT 1;\n-- @name a\nSELECT 2":                                          "has the name a too",
		"-- @name a b\nSELECT 1":                                                               "want one name",
		"SELECT 1; -- @roles staff\nSELECT 2":                                                  "stdin:1: write -- @roles",
		"SELECT\n-- @roles staff\n1; SELECT 2":                                                 "stdin:2: write -- @roles",
		"/* @roles staff */\nSELECT 1":                                                         "write -- @roles",
		"/*\n @roles staff\n*/\nSELECT 1":                                                      "stdin:2: write -- @roles",
		"-- Pay. @roles staff\nSELECT 1":                                                       "write -- @roles",
		"-- @roles staff -- never anon\nSELECT 1":                                              "want only roles",
		"-- @name a\nSELECT '@roles' AS b":                                                     `"b": string`,
		"-- @roles\nSELECT 1":                                                                  "names no role",
		"SELECT 1":                                                                             "no query has a name",
	} {
		var got string
		queries, err := Read([]string{"-"}, strings.NewReader(script))
		if err == nil {
			got, err = Module{Queries: queries, Role: "authenticated"}.Source(cat)
		}
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(strings.Join(strings.Fields(got), " "), want) {
			t.Errorf("%s\ngave %s\nwant %s", script, got, want)
		}
	}
}
