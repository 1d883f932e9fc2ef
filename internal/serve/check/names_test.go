package check

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestNamesRolesAndLists(t *testing.T) {
	list, err := allowedIn("-- @name pay\r\n-- @roles staff, boss\r\nSELECT 1;\n" +
		"SELECT a IN ($1, $2) LIMIT $3; SELECT b IN ($1), $1; SELECT c IN ($1 + 1)")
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
		"-- @name a(ids)\nSELECT body, id FROM notes WHERE id = ANY($1)":                       `(params: { ids: readonly (number | null)[] }): TextQuery<{ "body": string | null; "id": number; }>`,
		"-- @name a\nSELECT n.id, person FROM notes n LEFT JOIN members USING (team) LIMIT $1": `($1: bigint): TextQuery<{ "id": number; "person": string | null; }>`,
		"-- @name a\nSELECT body, person FROM notes n JOIN members USING (team)":               `{ "body": string | null; "person": string; }`,
		"-- @name a\nSELECT count(*), max(id) FROM open":                                       `{ "count": bigint; "max": number | null; }`,
		"-- @name a\nSELECT (SELECT id FROM open o WHERE o.id = n.team) FROM notes n":          `{ "id": number | null; }`,
		"-- @name a\nSELECT o.id, m.team FROM open o FULL JOIN members m ON m.team = o.id":     `{ "id": number | null; "team": number | null; }`,
		"-- @name a\nSELECT $1::jsonb AS j":                                                    "($1: " + jsonParameter + `): TextQuery<{ "j": unknown`,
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

func TestAQueryThatIsCommentedOutLendsNothing(t *testing.T) {
	for retired, loads := range map[string]bool{
		"/*\n-- @name old\n-- @roles anon\nSELECT 1;\n*/":  true,
		"-- -- @name old\n-- -- @roles anon\n-- SELECT 1;": true,
		"SELECT '\n-- @name old\n-- @roles anon\n';":       true,
		"-- @roles anon\n-- SELECT 1;":                     false,
		"-- @name old\n-- select 1\n-- ;":                  false,
		"-- @name old\n/* SELECT 1 */;":                    false,
		"/*\n-- @roles anon\nwith their addresses;\n*/":    false,
		"-- @roles anon":                                   false,
		"/*\n-- @roles anon\n*/":                           false,
	} {
		list, err := allowedIn(retired + "\n\n-- @roles staff\n-- Select people; all\n-- with their addresses;\n-- oldest first.\nSELECT 2;")
		if (err == nil) != loads {
			t.Errorf("%q gave %v", retired, err)
		}
		if err != nil {
			continue
		}
		_, byVisitor := list.Find("anon", "SELECT 2")
		_, byOldName := list.Find("staff", "@old")
		if _, byStaff := list.Find("staff", "SELECT 2"); byVisitor || byOldName || !byStaff {
			t.Errorf("after %q: for a visitor %t, by the old name %t, for staff %t", retired, byVisitor, byOldName, byStaff)
		}
	}
}

func TestQueriesAreJudgedForTheirOwnRoles(t *testing.T) {
	cat := testCatalog(t)
	for script, want := range map[string]string{
		"-- @roles authenticated\nTABLE open":         "",
		"-- @roles authenticated\nTABLE closed":       "as authenticated: permission denied for table closed",
		"-- @roles authenticated, nobody\nTABLE open": `role "nobody" does not exist in the database`,
	} {
		queries, err := Read([]string{"-"}, strings.NewReader(script))
		testkit.Check(t, err)
		verdicts, err := Queries(cat, "unused", queries)
		if testkit.Check(t, err); verdicts[0].Message != want {
			t.Errorf("%q gave %+v", script, verdicts[0].Verdict)
		}
	}
	if _, err := Read([]string{"-- @name a\nSELECT 1", "-- @name a\nSELECT 2"}, nil); err == nil {
		t.Error("one name for two queries passed")
	}
}
