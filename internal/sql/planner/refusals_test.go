package planner_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// failureOf is the code with which a query fails before it reads a row, or "".
func failureOf(cat *catalog.Catalog, sql string) sqlerr.Code {
	if _, err := planner.Live(cat, "authenticated", sql); err != nil {
		return sqlerr.From(err).Code
	}
	return ""
}

// ofRelease is a catalog that says it is PostgreSQL's.
func ofRelease(t *testing.T, release int) *catalog.Catalog {
	cat := sample(t)
	cat.Release = release
	return cat
}

func TestOlderReleasesRefuseWhatTheyReadDifferently(t *testing.T) {
	cat := sample(t)
	for sql, since := range map[string]int{
		"SELECT '+infinity'::timestamp": 16, "SELECT 'y2001m02d04'::date": 16, "SELECT '1 day ago ago'::interval": 17,
		"SELECT '{{},{}}'::int[]": 17, "SELECT '{{1},{{2}}}'::int[]": 17,
		"SELECT '2020-01-02 03:04 PM'::timestamp, 'May 5 2020'::date, '1 day 2 hours ago'::interval, '{{1},{2}}'::int[]": 15,
	} {
		for cat.Release = 15; cat.Release <= 18; cat.Release++ {
			if code := failureOf(cat, sql); (code == sqlerr.FeatureNotSupported) != (cat.Release < since) {
				t.Errorf("%s on %d gives %q", sql, cat.Release, code)
			}
		}
	}
}

func TestSyntaxOfRelease15(t *testing.T) {
	old, later := ofRelease(t, 15), ofRelease(t, 16)
	for _, sql := range []string{"SELECT 1_000", "SELECT 0x10", "SELECT 1_0.5", "SELECT * FROM (SELECT 1)"} {
		if before, after := failureOf(old, sql), failureOf(later, sql); before != sqlerr.SyntaxError || after != "" {
			t.Errorf("%s gives %q on 15 and %q on 16", sql, before, after)
		}
	}
	if code := failureOf(old, "SELECT 1e3 AS x_b, '0x1'"); code != "" {
		t.Errorf("a plain number gives %q", code)
	}
}

func TestOwnerThatIsNotDescribedIsRefused(t *testing.T) {
	cat := sample(t, "CREATE VIEW names AS SELECT name FROM orgs", "GRANT SELECT ON names TO authenticated",
		"CREATE FUNCTION total() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS $$ SELECT count(*) FROM orgs $$")
	cat.View("public", "names").Owner = "unlisted"
	cat.Overloads("public", "total")[0].Owner = "unlisted"
	for _, sql := range []string{"SELECT * FROM names", "SELECT total()"} {
		if code := failureOf(cat, sql); code != sqlerr.FeatureNotSupported {
			t.Errorf("%s gives %q", sql, code)
		}
	}
}

func TestWhatTheBoundTreeCannotTellIsRefused(t *testing.T) {
	cat := sample(t, "CREATE VIEW cycles AS SELECT 1 AS n", "GRANT SELECT ON cycles TO authenticated",
		"CREATE FUNCTION rolled(x int, y int) RETURNS TABLE (a int, b int) LANGUAGE sql AS $$ SELECT x, y FROM orgs GROUP BY ROLLUP (x) $$")
	// PostgreSQL prints these casts, which its own grammar does not take.
	cat.View("public", "cycles").Query = "WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n FROM c) CYCLE n SET seen TO 'Y'::text DEFAULT 'N'::text USING path SELECT n FROM c"
	for _, sql := range []string{"SELECT * FROM cycles", "SELECT r.* FROM users, rolled(id, id) r"} {
		if code := failureOf(cat, sql); code != sqlerr.FeatureNotSupported {
			t.Errorf("%s gives %q", sql, code)
		}
	}
}

const countsDown = "(n int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN IF n = 0 THEN RETURN 0; END IF; RETURN "

func TestCallsOfItselfHaveALimit(t *testing.T) {
	db := sqltest.Open(t, "CREATE FUNCTION down"+countsDown+"1 + down(n - 1); END $$",
		"CREATE FUNCTION twice"+countsDown+"twice(n - 1) + twice(0); END $$",
		"CREATE FUNCTION caught"+countsDown+"down(n); EXCEPTION WHEN OTHERS THEN RETURN -1; END $$")
	for function, levels := range map[string]int{"down": 32, "twice": 8, "caught": 32} {
		sql := "SELECT " + function + "($1)"
		if _, err := db.Query("authenticated", "{}", sql, new(strconv.Itoa(levels-1))); err != nil {
			t.Errorf("%s within the limit: %v", function, err)
		}
		_, err := db.Query("authenticated", "{}", sql, new(strconv.Itoa(levels)))
		if err == nil || sqlerr.From(err).Code != sqlerr.ProgramLimitExceeded || !strings.Contains(err.Error(), "calls itself") {
			t.Errorf("%s past the limit: %v", function, err)
		}
	}
}

func TestRecursionIsNamed(t *testing.T) {
	cat := sample(t, "CREATE FUNCTION wide"+countsDown+strings.Repeat("wide(n - 1) + ", 6)+"1; END $$",
		"CREATE VIEW circle AS SELECT 1 AS n", "GRANT SELECT ON circle TO authenticated")
	cat.View("public", "circle").Query = "SELECT n FROM circle"
	for sql, want := range map[string]string{
		"SELECT wide(id) FROM orgs": "0A000 a statement that is this complex with a copy of function public.wide for each time that it calls itself is not supported",
		"SELECT n FROM circle":      "42P17 infinite recursion detected in rules for view circle",
	} {
		_, err := planner.Live(cat, "authenticated", sql)
		if err == nil || string(sqlerr.From(err).Code)+" "+sqlerr.From(err).Message != want {
			t.Errorf("%s gives %v", sql, err)
		}
	}
}

// Each of these once ran or answered for want of a privilege that was forgiven.
func TestALiteralNullForgivesNoPrivilege(t *testing.T) {
	cat := sample(t, "CREATE TABLE vault (n int)",
		"CREATE FUNCTION too_high(level int, clearance int) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT level > coalesce(clearance, 0)'",
		"CREATE FUNCTION api_key() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'hunter2' $$",
		"REVOKE EXECUTE ON FUNCTION too_high, api_key FROM PUBLIC")
	for _, sql := range []string{
		"SELECT generate_series(1, (SELECT n FROM vault)) + NULL", "SELECT id FROM orgs WHERE too_high(id, NULL) IS NOT TRUE", "SELECT api_key()::int + NULL",
	} {
		if code := failureOf(cat, sql); code != sqlerr.InsufficientPrivilege {
			t.Errorf("%s gives %q", sql, code)
		}
	}
}
