package ddl

import (
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
)

func refusalsOf(t *testing.T, script string) string {
	t.Helper()
	cat, err := Build(script)
	if err != nil {
		t.Fatal(err)
	}
	_, refusals := RefuseUnknown(cat)
	return strings.Join(refusals, "\n")
}

func TestOnlyTextThatCouldMeanSomethingElseIsRefused(t *testing.T) {
	const schema = "CREATE TABLE t (id int, a boolean, b boolean, at date, name text); CREATE TABLE u (id int, n int); CREATE DOMAIN d AS uuid; "
	for definition, doubt := range map[string]string{
		"CREATE POLICY p ON t USING (a AND at IS NULL OR id IN (1, 2))":                                  "",
		"CREATE POLICY p ON t USING (id + 1 > 2 * id AND name::int = -id AND auth.uid() IS NOT NULL)":    "",
		"CREATE POLICY p ON t USING (id IN (SELECT id FROM u WHERE n > 0))":                              "",
		"CREATE POLICY p ON t USING (a AND b IS NULL)":                                                   "parentheses",
		"CREATE POLICY p ON t USING (true) WITH CHECK (NOT a IS NULL)":                                   "parentheses",
		"CREATE POLICY p ON t USING (a OR b = ANY (ARRAY[true]))":                                        "parentheses",
		"CREATE POLICY p ON t USING (a OR b IN (SELECT n > 0 FROM u))":                                   "parentheses",
		"CREATE POLICY p ON t USING (a OR b BETWEEN false AND true)":                                     "parentheses",
		"CREATE POLICY p ON t USING (EXISTS (SELECT FROM u, generate_series(1, 2) g WHERE n = g))":       "a name",
		"CREATE POLICY p ON t USING (EXISTS (SELECT FROM u AS t WHERE t.id = 1))":                        "a name",
		"CREATE VIEW v AS SELECT name FROM t NATURAL JOIN u":                                             "a name",
		"CREATE VIEW v AS WITH u AS (SELECT 1 AS n) SELECT n FROM u":                                     "a name",
		"CREATE VIEW v AS SELECT name, count(*) AS c FROM t JOIN u ON u.id = t.id GROUP BY 1 ORDER BY c": "",
		"CREATE FUNCTION f(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1'":                            "",
		"CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'select max(n) from u'":                         "",
		"CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN (SELECT max(n) FROM u)":                     "",
		"CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT max(n) FROM u'":                         "RETURN",
		"CREATE FUNCTION f() RETURNS uuid LANGUAGE sql AS ' SELECT auth.uid()'":                          "domain d",
	} {
		if got := refusalsOf(t, schema+definition); !strings.Contains(got, doubt) || doubt == "" && got != "" {
			t.Errorf("%s: the refusals are %q, want %q", definition, got, doubt)
		}
	}
}

// randomCondition has parentheses around each operand. In its forms, B is a condition and N a number.
func randomCondition(rng *rand.Rand, kind rune, depth int) string {
	forms := map[rune][]string{
		'B': {"a", "b", "B or B", "B and B", "not B", "B is null", "B is true", "B = B", "B in (B)", "B = any (array[B])", "B in (select B)",
			"B between B and B", "B is distinct from B", "N < N", "N is null", "N in (N)", "N between N and N", "N::boolean"},
		'N': {"id", "1", "N + N", "N - N", "N * N", "- N", "B::int"},
	}[kind]
	if depth == 0 {
		return forms[rng.IntN(2)]
	}
	var text strings.Builder
	for _, c := range forms[rng.IntN(len(forms))] {
		if c == 'B' || c == 'N' {
			text.WriteString("(" + randomCondition(rng, c, rng.IntN(depth)) + ")")
		} else {
			text.WriteRune(c)
		}
	}
	return text.String()
}

func TestEachConditionThatTheDeparserChangesIsRefused(t *testing.T) {
	cat, err := Build("CREATE TABLE t (id int, a boolean, b boolean)")
	if err != nil {
		t.Fatal(err)
	}
	table, rng, changed := cat.TableNamed("public", "t"), rand.New(rand.NewPCG(7, 1)), 0
	for range 3000 {
		meant := randomCondition(rng, 'B', 5)
		tree, err := parse.Expression(meant)
		if err != nil {
			t.Fatal(err)
		}
		text, _ := deparse(selectOf(tree)) // This is what the earlier releases stored.
		stored := strings.TrimPrefix(text, "SELECT ")
		if parsesTo(text, selectOf(tree)) || checkCondition(cat, table, stored) != nil {
			continue
		}
		changed++
		table.Policies = []*catalog.Policy{{Name: "p", Using: stored}}
		if _, refusals := RefuseUnknown(cat); len(refusals) != 1 {
			t.Errorf("%s was stored as %s, which is not refused", meant, stored)
		}
	}
	if changed < 50 {
		t.Errorf("only %d conditions changed, so the deparser may no longer be that of the earlier releases", changed)
	}
}

func TestNothingInTheDemoIsRefused(t *testing.T) {
	schema, err := os.ReadFile("../../../../workloads/tallyhouse/schema.sql")
	if err != nil {
		t.Fatal(err)
	}
	if got := refusalsOf(t, string(schema)); got != "" {
		t.Error(got)
	}
}
