package planner_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const deniedSchema = `
CREATE TABLE t (id int PRIMARY KEY, n int);
CREATE TABLE vault (code int);
CREATE TABLE halves (shown int, code int);
INSERT INTO t VALUES (1, 1), (2, 2);
INSERT INTO vault VALUES (1);
CREATE FUNCTION revoked(n int) RETURNS int LANGUAGE sql STABLE AS 'SELECT n';
CREATE FUNCTION constant() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
CREATE FUNCTION codes() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT code FROM vault';
CREATE FUNCTION first_of(a int, b int) RETURNS int LANGUAGE sql STABLE AS 'SELECT a';
CREATE FUNCTION peek() RETURNS int LANGUAGE sql STABLE AS 'SELECT code FROM vault';
REVOKE EXECUTE ON FUNCTION revoked, constant FROM PUBLIC;
CREATE VIEW calling AS SELECT id, revoked(n) AS n FROM t;
CREATE VIEW reading WITH (security_invoker) AS SELECT id, (SELECT code FROM vault) AS n FROM t;
GRANT SELECT ON t, calling, reading TO authenticated;
GRANT SELECT (shown) ON halves TO authenticated`

// deniedGrammar makes queries with the columns id and n, in whose unread parts a privilege is often missing.
var deniedGrammar = map[string][]string{
	"<top>": {"SELECT id FROM (<query>) x", "SELECT id FROM (<query>) x WHERE <test>", "SELECT count(*) FROM (<query>) x", "SELECT EXISTS (<query>)"},
	"<query>": {
		"SELECT id, <value> AS n FROM <rows>", "SELECT id, <value> AS n FROM <rows> WHERE <test>", "SELECT id, <value> AS n FROM <rows> OFFSET 0",
		"SELECT id, <value> AS n FROM <rows> LIMIT 0", "SELECT id, n FROM <rows> ORDER BY 0 + <value>", "SELECT id, max(<value>) AS n FROM <rows> GROUP BY id",
		"SELECT id, max(n) AS n FROM <rows> GROUP BY id HAVING false", "SELECT id, max(<value>) OVER () AS n FROM <rows>",
		"SELECT id, max(n) OVER (PARTITION BY <value>) AS n FROM <rows>", "SELECT DISTINCT ON (id) id, <value> AS n FROM <rows>",
		"(<query>) UNION ALL (<query>)", "(<query>) UNION (<query>)", "WITH c AS (<query>) SELECT * FROM c", "WITH c AS (<query>) SELECT * FROM t",
		"WITH c AS MATERIALIZED (<query>) SELECT id, (SELECT max(n) FROM c) AS n FROM t",
	},
	"<rows>": {
		"t", "t", "t", "t", "calling", "reading", "(<query>) x", "(<query>) x", "t JOIN (<query>) y (a, b) ON <test>", "t LEFT JOIN (<query>) y (a, b) ON <test>",
		"t FULL JOIN (<query>) y (a, b) ON a = id", "(VALUES (1, <fixed>)) v (id, n)", "(VALUES (1, <fixed>), (2, 2)) v (id, n)",
	},
	"<fixed>": {"1", "1", "NULL::int", "constant()", "revoked(1)", "(SELECT code FROM vault)", "(SELECT code FROM halves)", "(SELECT * FROM codes())"},
	"<value>": {
		"n", "n", "id", "<fixed>", "<fixed>", "<fixed>", "revoked(n)", "(<value> + <value>)", "coalesce(<value>, <value>)", "first_of(<value>, <value>)",
		"CASE WHEN <test> THEN <value> ELSE <value> END", "nullif(<value>, <value>)",
	},
	"<test>": {
		"true", "false", "1 = 2", "NULL::bool", "id = 1", "id = 1 AND id = 2", "id IS NULL", "<value> = <value>", "(<test> AND <test>)", "(<test> OR <test>)",
		"NOT <test>", "EXISTS (<query>)", "id IN (<value>, <value>)",
	},
}

var deniedDraws = flag.Int("denied-draws", 1500, "the generated queries that lack a privilege")

func TestNoQueryIsAnsweredThatPostgreSQLDenies(t *testing.T) {
	t.Parallel()
	db, judge := sqltest.Open(t, deniedSchema), sqltest.NewJudge(t)
	testkit.Check(t, judge.Commit(deniedSchema))
	random, symbol := rand.New(rand.NewPCG(1, 2)), regexp.MustCompile(`<\w+>`)
	var expand func(name string) string
	expand = func(name string) string {
		return symbol.ReplaceAllStringFunc(deniedGrammar[name][random.IntN(len(deniedGrammar[name]))], expand)
	}
	denied, needless := 0, 0
	for range *deniedDraws {
		sql := expand("<top>")
		for len(sql) > 400 {
			sql = expand("<top>")
		}
		want := judge.Ask(sqlgen.User{Role: "authenticated", Claims: "{}"}, sqlgen.Query{SQL: sql})
		switch _, err := db.Query("authenticated", "{}", sql); {
		case want.Code == "42501" && err == nil:
			t.Errorf("%s is answered, and PostgreSQL says: %s", sql, want.Message)
		case want.Code == "42501":
			denied++
		case want.Code == "" && err != nil:
			needless++
		}
	}
	if t.Logf("both deny %d queries, and only Fanlight fails %d", denied, needless); denied < *deniedDraws/10 {
		t.Error("too few queries are denied")
	}
}

// PostgreSQL checks a function's body when it computes the call, also where the result does not need that.
func TestADeniedBodyFailsThoughNothingReadsItsValue(t *testing.T) {
	failAlike(t, deniedSchema,
		"SELECT EXISTS (SELECT max(peek()) FROM t GROUP BY id)",
		"SELECT EXISTS (SELECT max(peek()) OVER () FROM t)",
		"SELECT EXISTS (SELECT sum(peek()) FROM t WHERE id > 5)",
		"SELECT EXISTS (SELECT sum(peek()) FILTER (WHERE id > 5) FROM t)",
		"SELECT id FROM t WHERE id > 0 OR n = peek()",
		"SELECT t.id FROM t JOIN t u ON u.id > 0 OR u.n < peek() + 1",
		"SELECT t.id FROM t JOIN t u ON t.id + u.id > 0 OR t.n + u.n = peek()",
		"SELECT id FROM t WHERE true OR n = peek()",
		"SELECT id FROM t WHERE id + 0 > 0 OR n = (SELECT peek())",
		"SELECT id FROM t WHERE CASE WHEN id > 5 THEN n = peek() END",
		"SELECT peek() FROM t WHERE id > 5")
}

// PostgreSQL estimates nothing of what it drops. Before 17 it drops these only afterwards, and so fails on a value that no row needs.
func TestADeniedBodyFailsNoViewOrTableThatIsDropped(t *testing.T) {
	const schema = deniedSchema + `;
		CREATE VIEW filtered AS SELECT id FROM t WHERE id + 0 > 0 OR n = peek();
		CREATE TABLE guarded (id int PRIMARY KEY, n int); INSERT INTO guarded VALUES (1, 1);
		ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY readers ON guarded USING (id + 0 > 0 OR n = peek());
		GRANT SELECT ON filtered, guarded TO authenticated`
	db, dropped := sqltest.Open(t, schema), []string{"SELECT id FROM filtered WHERE false", "SELECT id FROM guarded WHERE false"}
	for _, sql := range dropped {
		if rows, err := db.Query("authenticated", "{}", sql); err != nil || len(rows) > 0 {
			t.Errorf("%s gives %d rows (%v)", sql, len(rows), err)
		}
	}
	if pgtest.Release(t) < 17 { // It estimates the condition all the same.
		judge := sqltest.NewJudge(t)
		testkit.Check(t, judge.Commit(schema))
		for _, sql := range dropped {
			code := judge.Ask(sqlgen.User{Role: "authenticated", Claims: "{}"}, sqlgen.Query{SQL: sql}).Code
			if code != "42501" {
				t.Errorf("PostgreSQL gives %q for %s", code, sql)
			}
			testkit.KnownBug(t, "known-27", failureOtherThan(t, "42501", schema, sql))
		}
		dropped = nil
	}
	failAlike(t, schema, append(dropped, "SELECT t.id FROM t LEFT JOIN guarded USING (id)")...)
}

// PostgreSQL gives 42501 for v, since it runs the function to estimate the filter. It does not for w.
func TestADeniedBodyThatOnlyAnEstimateNeedsLeavesTheRowsRight(t *testing.T) {
	const schema = deniedSchema + `;
		CREATE VIEW v AS SELECT id FROM t WHERE id + 0 > 0 OR n = peek();
		CREATE VIEW w AS SELECT id FROM t WHERE id + 0 > 0 OR n = (SELECT peek());
		GRANT SELECT ON v, w TO authenticated`
	answersAs(t, schema, "TABLE v ORDER BY id", "TABLE w ORDER BY id")
	testkit.KnownBug(t, "known-27", failureOtherThan(t, "42501", schema, "TABLE v"))
}

func failureOtherThan(t *testing.T, code, schema, sql string) error {
	if got := outcome(sqltest.Open(t, schema), sql); got != code {
		return fmt.Errorf("PostgreSQL gives %s, and Fanlight %s", code, got)
	}
	return nil
}

// answersAs wants a query to give the rows that PostgreSQL gives for another.
func answersAs(t *testing.T, schema, sql, other string) {
	t.Helper()
	judge := sqltest.NewJudge(t)
	testkit.Check(t, judge.Commit(schema))
	want := judge.Ask(sqlgen.User{Role: "authenticated", Claims: "{}"}, sqlgen.Query{SQL: other})
	if got := outcome(sqltest.Open(t, schema), sql); want.Code != "" || got != (sqltest.Answer{Rows: want.Rows}).Text(true) {
		t.Errorf("%s gives %s, and PostgreSQL %+v for %s", sql, got, want, other)
	}
}

// failAlike wants each query to give PostgreSQL's SQLSTATE, or none if that gives none.
func failAlike(t *testing.T, schema string, queries ...string) {
	t.Helper()
	db, judge := sqltest.Open(t, schema), sqltest.NewJudge(t)
	testkit.Check(t, judge.Commit(schema))
	for _, sql := range queries {
		var got sqlerr.Code
		if _, err := db.Query("authenticated", "{}", sql); err != nil {
			got = sqlerr.From(err).Code
		}
		if want := judge.Ask(sqlgen.User{Role: "authenticated", Claims: "{}"}, sqlgen.Query{SQL: sql}); string(got) != want.Code {
			t.Errorf("%s gives the code %q, and PostgreSQL %q", sql, got, want.Code)
		}
	}
}

func TestAFailingConstantComesBeforeADenial(t *testing.T) {
	failAlike(t, deniedSchema, "SELECT 1 / 0 FROM vault", "SELECT code FROM halves WHERE shown = 40000::int2", "SELECT revoked(1 / 0)", "SELECT 1 / 1 FROM vault")
}

func TestTheFirstErrorIsPostgreSQLs(t *testing.T) {
	failAlike(t, deniedSchema+`;
		CREATE DOMAIN small AS numeric(2) CHECK (VALUE < 2);
		CREATE FUNCTION fresh() RETURNS int LANGUAGE sql VOLATILE AS 'SELECT 1';
		CREATE FUNCTION mislabelled(n int) RETURNS int LANGUAGE sql STABLE AS 'SELECT fresh()';
		CREATE FUNCTION labelled(n int) RETURNS int LANGUAGE sql VOLATILE AS 'SELECT fresh()'`,
		"SELECT mislabelled(1 / (n - 1)) FROM t", "SELECT labelled(1 / (n - 1)) FROM t",
		"SELECT array_append(ARRAY[n], 100)::small[] FROM t WHERE id = 2", "SELECT array_prepend(100, ARRAY[n])::small[] FROM t WHERE id = 2",
		"SELECT array_append(ARRAY[n], 0)::small[] FROM t WHERE id = 1", "SELECT '[0'::int[]")
}

func TestAnUnreadArgumentFailsWherePostgreSQLDoesNotExpandTheCall(t *testing.T) {
	failAlike(t, deniedSchema+`;
		CREATE FUNCTION fixed(n int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT now() IS NULL';
		CREATE FUNCTION steady(n int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT now() IS NULL';
		CREATE FUNCTION calls(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT first_of(1, 2)';
		CREATE FUNCTION second(a int, b int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT b';
		CREATE FUNCTION twice(a int, b int) RETURNS int LANGUAGE sql STABLE AS 'SELECT a + a';
		CREATE FUNCTION procedural(a int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN a; END'`,
		"SELECT fixed(1 / (n - 1)) FROM t", "SELECT steady(1 / (n - 1)) FROM t", "SELECT calls(1 / (n - 1)) FROM t",
		"SELECT now(), second(1 / (n - 1), first_of(1, 2)) FROM t", "SELECT twice((SELECT 1), 1 / (n - 1)) FROM t",
		"SELECT twice(first_of(n, (SELECT 1)), 1 / (n - 1)) FROM t", "SELECT twice(n + 1, 1 / (n - 1)) FROM t", "SELECT first_of((SELECT 1), 1 / (n - 1)) FROM t",
		"SELECT twice(CASE WHEN true THEN id ELSE procedural(id) END, 1 / (n - 1)) FROM t", "SELECT twice(id + coalesce(1, procedural(id)), 1 / (n - 1)) FROM t")
}

// PostgreSQL does not expand a call that would repeat over ten operators, and so computes all its arguments.
func TestAnUnreadArgumentBesideALongOneLeavesTheRowsRight(t *testing.T) {
	const schema = deniedSchema + "; CREATE FUNCTION twice(a int, b int) RETURNS int LANGUAGE sql STABLE AS 'SELECT a + a'"
	const sql = "SELECT twice(n+n+n+n+n+n+n+n+n+n+n+n+n, 1 / (n - 1)) FROM t ORDER BY id"
	answersAs(t, schema, sql, "SELECT twice(13 * n, 1 / (n - 1)) FROM t ORDER BY id")
	testkit.KnownBug(t, "known-28", failureOtherThan(t, "22012", schema, sql))
}

func TestAStrictFunctionThatIsNotExpandedComputesNoConstantForNull(t *testing.T) {
	failAlike(t, deniedSchema+`;
		CREATE FUNCTION unread(a int) RETURNS int STABLE STRICT LANGUAGE sql AS 'SELECT 1 / 0';
		CREATE FUNCTION lax(a int) RETURNS int STABLE STRICT LANGUAGE sql AS 'SELECT coalesce(a, 1) + 1 / 0';
		CREATE FUNCTION queried(a int) RETURNS int STABLE STRICT LANGUAGE sql AS 'SELECT a + 1 / 0 FROM t';
		CREATE FUNCTION denied(a int) RETURNS int STABLE STRICT LANGUAGE sql AS 'SELECT count(*)::int + a FROM vault';
		CREATE FUNCTION expanded(a int) RETURNS int STABLE STRICT LANGUAGE sql AS 'SELECT a + 1 / 0'`,
		"SELECT unread(nullif(n, n)) FROM t", "SELECT lax(nullif(n, n)) FROM t", "SELECT queried(nullif(n, n)) FROM t", "SELECT denied(nullif(n, n)) FROM t",
		"SELECT expanded(nullif(n, n)) FROM t", "SELECT unread(n) FROM t", "SELECT lax(n) FROM t", "SELECT queried(n) FROM t", "SELECT denied(n) FROM t")
}
