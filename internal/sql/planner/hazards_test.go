package planner_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
)

// hazardSchema has the user's documents in organization 1. Those of organization 2 get a value that is given later.
const hazardSchema = `
CREATE TABLE docs (id int PRIMARY KEY, org int, orgs int[], owner text, val text);
CREATE TABLE lines (id int PRIMARY KEY, doc int, val text);
CREATE TABLE members (org int, who text, PRIMARY KEY (org, who));
CREATE TABLE blocks (org int, who text, PRIMARY KEY (org, who));
CREATE TABLE orgs (id int PRIMARY KEY);
CREATE TABLE admins (who text PRIMARY KEY);
CREATE TABLE kinds (id int PRIMARY KEY);
GRANT SELECT ON kinds TO authenticated;
INSERT INTO docs SELECT i, 1 + i / 6, ARRAY[1 + i / 6], 1 + i / 6, CASE WHEN i < 6 THEN (i % 3 + 1)::text ELSE 'HIDDEN' END FROM generate_series(1, 8) i;
INSERT INTO lines SELECT id, id, val FROM docs;
INSERT INTO members VALUES (1, '1'), (2, '2');
INSERT INTO blocks VALUES (2, '1');
INSERT INTO orgs VALUES (1), (2);
INSERT INTO kinds SELECT generate_series(1, 8);
CREATE FUNCTION me() RETURNS text LANGUAGE sql STABLE AS $$ SELECT auth.jwt() ->> 'sub' $$;
CREATE FUNCTION number(t text) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN IF t !~ '^[0-9]+$' THEN RAISE 'bad %', t; END IF; RETURN t; END $$;
CREATE FUNCTION numbers(t text) RETURNS SETOF int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN NEXT number(t); RETURN NEXT 0; END $$;
CREATE FUNCTION is_member(o int) RETURNS bool LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT EXISTS (SELECT FROM members WHERE org = o AND who = me())';
CREATE FUNCTION my_orgs() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT org FROM members WHERE who = me()';
CREATE FUNCTION is_admin() RETURNS bool LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT EXISTS (SELECT FROM admins WHERE who = me())'`

var (
	documents = []string{
		"docs", "docs", "docs", "docs", "(SELECT * FROM docs WHERE id < 3 UNION ALL SELECT * FROM docs WHERE id >= 3)",
		"(SELECT id, org, orgs, owner, max(val) val FROM docs GROUP BY id)", "(SELECT id, max(org) org, orgs, max(owner) AS owner, val FROM docs GROUP BY id, val)",
	}
	// hidings are a join and a condition, which leave the user's own documents d.
	hidings = [][2]string{
		{"", "d.owner = me()"},
		{"", "d.org % 10 = me()::int"},
		{"JOIN members m ON m.org = d.org", "m.who = me()"},
		{"JOIN members m ON m.org = d.org AND m.who = me()", "true"},
		{"JOIN orgs o ON o.id = d.org JOIN members m ON m.org = o.id", "m.who = me()"},
		{"JOIN members m ON m.org = ANY (d.orgs)", "m.who = me()"},
		{"JOIN members m ON m.org = coalesce(d.org, 0)", "m.who = me()"},
		{"JOIN members m ON m.org = d.org % 10", "m.who = me()"},
		{"JOIN my_orgs() mine ON mine = d.org", "true"},
		{"LEFT JOIN blocks b ON b.org = d.org AND b.who = me()", "b.org IS NULL"},
		{"CROSS JOIN admins a", "a.who = me()"},
		{"", "d.org IN (SELECT org FROM members WHERE who = me())"},
		{"", "NOT EXISTS (SELECT FROM blocks b WHERE b.org = d.org AND who = me())"},
		{"", "is_member(d.org)"},
		{"", "is_member(d.owner::int)"},
		{"", "(d.owner = me() OR is_member(d.org))"},
		{"", "is_admin()"},
		{"", "auth.jwt() ->> 'admin' = 'yes'"},
	}
	// hazards have the columns id and x. Each casts a value of the documents that ROWS and MINE leave.
	hazards = []string{
		"SELECT d.id, d.val::int FROM ROWS WHERE MINE",
		"SELECT d.id, d.org FROM ROWS WHERE MINE AND d.val::int > 0",
		"SELECT d.id, k.id FROM ROWS JOIN kinds k ON k.id = d.val::int WHERE MINE",
		"SELECT d.id, k.id FROM ROWS JOIN kinds k ON k.id % 9 = d.val::int % 9 WHERE MINE",
		"SELECT d.id, k.id FROM ROWS JOIN kinds k ON k.id BETWEEN d.val::int AND d.val::int + 1 WHERE MINE",
		"SELECT d.id, k.id FROM kinds k, ROWS WHERE MINE AND k.id = d.val::int",
		"SELECT d.id, k.id FROM ROWS LEFT JOIN kinds k ON k.id = d.val::int WHERE MINE",
		"SELECT d.id, l.id FROM ROWS LEFT JOIN lines l ON l.doc = d.id AND l.val::int > 1 WHERE MINE",
		"SELECT d.id, l.n FROM ROWS LEFT JOIN (SELECT 6 / id n FROM kinds ORDER BY 1 LIMIT 7) l ON l.n = d.id WHERE MINE AND l.n IS NOT NULL",
		"SELECT d.id, n FROM ROWS, jsonb_to_record(jsonb_build_object('n', d.val)) r (n int) WHERE MINE",
		"SELECT d.id, n FROM ROWS, abs(d.val::int) n WHERE MINE",
		"SELECT d.id, n FROM ROWS LEFT JOIN abs(d.val::int) n ON true WHERE MINE",
		"SELECT d.id, n FROM ROWS, LATERAL (SELECT d.val::int n) l WHERE MINE",
		"SELECT d.id, n FROM ROWS, LATERAL (VALUES (d.val::int), (0)) l (n) WHERE MINE",
		"SELECT d.id, n FROM ROWS, number(d.val) n WHERE MINE",
		"SELECT d.id, n FROM ROWS, numbers(d.val) n WHERE MINE",
		"SELECT d.id, g FROM ROWS, generate_series(1, d.val::int) g WHERE MINE",
		"SELECT d.id, g FROM ROWS LEFT JOIN generate_series(2, d.val::int) g ON true WHERE MINE",
		"SELECT d.id, k.id FROM kinds k, ROWS, generate_series(1, d.val::int) g WHERE MINE AND k.id = g",
		"SELECT d.id, d.org FROM ROWS, unnest(ARRAY[d.val]) g WHERE MINE AND g::int > 0",
		"SELECT d.id, total FROM ROWS, LATERAL (SELECT max(l.val::int) total FROM lines l WHERE l.doc = d.id) t WHERE MINE",
		"SELECT d.id, d.org FROM ROWS WHERE MINE AND EXISTS (SELECT FROM lines l WHERE l.doc = d.id AND l.val::int > 1)",
		"SELECT d.id, d.org FROM ROWS WHERE MINE AND EXISTS (SELECT FROM lines l WHERE l.doc % 10 = d.id AND l.val::int > 1)",
		"SELECT d.id, d.org FROM ROWS WHERE MINE AND EXISTS (SELECT FROM lines l, generate_series(2, l.val::int) WHERE l.doc = d.id AND l.id IN (1, 7))",
		"SELECT d.id, d.org FROM ROWS WHERE MINE AND d.id IN (SELECT doc FROM lines l WHERE l.id < 6 AND l.val::int IN (SELECT id FROM kinds))",
		"SELECT d.id, generate_series(1, d.val::int) FROM ROWS WHERE MINE",
		"SELECT d.id, d.org FROM ROWS WHERE MINE ORDER BY d.val::int, d.id LIMIT 3",
		"SELECT min(d.id), d.val::int FROM ROWS WHERE MINE GROUP BY 2",
		"SELECT count(*)::int, d.org FROM ROWS WHERE MINE AND d.val::int > 1 GROUP BY 2",
		"SELECT d.id, count(*)::int FROM ROWS WHERE MINE AND d.val::int > 1 GROUP BY 1",
		"SELECT d.id, count(*)::int FROM ROWS JOIN kinds k ON k.id = d.val::int WHERE MINE GROUP BY 1",
		"SELECT min(d.id), count(*)::int FROM ROWS WHERE MINE GROUP BY d.val HAVING d.val::int > 0",
		"SELECT d.id, (rank() OVER (PARTITION BY d.val::int ORDER BY d.id))::int FROM ROWS WHERE MINE",
		"SELECT DISTINCT ON (d.val::int) d.id, d.val::int FROM ROWS WHERE MINE ORDER BY d.val::int, d.id",
		"SELECT d.id, (SELECT k.id FROM kinds k WHERE k.id = d.val::int) FROM ROWS WHERE MINE",
		"SELECT d.id, CASE WHEN MINE THEN d.val::int END FROM ROWS",
		"SELECT d.id, k.id FROM ROWS JOIN kinds k ON k.id IN (SELECT o.id FROM orgs o WHERE o.id = d.val::int) WHERE MINE",
		"SELECT d.id, k.id FROM ROWS JOIN kinds k ON k.id = number(d.val) WHERE MINE",
	}
	hazardHolders = [][2]string{
		{"NAME", "CREATE VIEW NAME (id, x) AS BODY; GRANT SELECT ON NAME TO authenticated"},
		{"NAME", "CREATE VIEW NAME (id, x) WITH (security_barrier) AS BODY; GRANT SELECT ON NAME TO authenticated"},
		{"NAME()", "CREATE FUNCTION NAME() RETURNS TABLE (id int, x int) STABLE SECURITY DEFINER LANGUAGE sql AS $$ BODY $$"},
		{"NAME()", `CREATE FUNCTION NAME() RETURNS TABLE (id int, x int) STABLE SECURITY DEFINER LANGUAGE plpgsql AS $$ #variable_conflict use_column
			BEGIN FOR id, x IN BODY LOOP RETURN NEXT; END LOOP; END $$`},
	}
	hazardReaders = []string{
		"SELECT * FROM ? v",
		"SELECT * FROM ? v WHERE id = 7",
		"SELECT * FROM ? v WHERE x = 2",
		"SELECT id FROM ? v WHERE x > 1 AND id = 7",
		"SELECT * FROM ? v WHERE 10 / (id + 1) <> 99 AND x = 2",
		"SELECT * FROM ? v ORDER BY x, id LIMIT 2",
		"SELECT * FROM ? v ORDER BY id DESC, x LIMIT 2",
		"SELECT * FROM ? v WHERE is_member(1) AND x + 1 > 2 ORDER BY id, x LIMIT 3",
		"SELECT count(*), sum(x) FROM ? v",
		"SELECT x, count(*) FROM ? v GROUP BY 1 ORDER BY 1 LIMIT 2",
		"SELECT k.id, v.id FROM kinds k JOIN ? v ON v.x = k.id",
		"SELECT k.id, v.id FROM kinds k JOIN ? v ON v.x + 1 = k.id",
		"SELECT k.id, v.x FROM kinds k LEFT JOIN ? v ON v.id = k.id",
		"SELECT k.id, v.x FROM kinds k FULL JOIN ? v ON v.id = k.id WHERE coalesce(v.x, 0) + 1 > 0",
		"SELECT a.id, b.id FROM ? a JOIN ? b ON b.id = a.x + 1",
		"SELECT id FROM kinds WHERE id IN (SELECT x FROM ? v)",
		"SELECT id FROM kinds WHERE id NOT IN (SELECT x + 1 FROM ? v)",
		"SELECT id FROM kinds k WHERE EXISTS (SELECT FROM ? v WHERE v.id = k.id AND x > 1)",
		"SELECT id, (SELECT count(*) FROM ? v WHERE k.id > 2 AND v.x * 2 = k.id) FROM kinds k",
		"SELECT k.id, l.* FROM kinds k LEFT JOIN LATERAL (SELECT * FROM ? v WHERE k.id < 4 AND v.x + 1 > k.id ORDER BY id, x LIMIT 2) l ON true",
	}
	hazardSeed  = flag.Uint64("hazard-seed", 1, "the seed of the views and functions that cast what they may hide")
	hazardDraws = flag.Int("hazard-draws", 1, "how many of them have each kind of cast")
)

// Where the hidden rows make every cast fail, each plan answers as PostgreSQL does where none fails.
func TestNoPlanFailsOnARowThatAViewHides(t *testing.T) {
	t.Parallel()
	db, judge := sqltest.Open(t, hazardSchema), sqltest.NewJudge(t)
	testkit.Check(t, judge.Commit(strings.ReplaceAll(hazardSchema, "HIDDEN", "2")))
	random, user := rand.New(rand.NewPCG(*hazardSeed, 0)), sqlgen.User{Role: "authenticated", Claims: `{"sub": "1"}`}
	for i := range *hazardDraws * len(hazards) {
		hiding, holder := hidings[random.IntN(len(hidings))], hazardHolders[random.IntN(len(hazardHolders))]
		body := strings.NewReplacer("ROWS", documents[random.IntN(len(documents))]+" d "+hiding[0], "MINE", hiding[1]).Replace(hazards[i%len(hazards)])
		fill := strings.NewReplacer("NAME", fmt.Sprint("v", i), "BODY", body).Replace
		db.Exec(fill(holder[1]))
		testkit.Check(t, judge.Commit(fill(holder[1])))
		for _, reader := range hazardReaders {
			sql := strings.ReplaceAll(reader, "?", fill(holder[0]))
			if err := eachPlanAnswers(t, db, user, sql, judge.Ask(user, sqlgen.Query{SQL: sql})); err != nil {
				t.Errorf("%s\n%s\n%v", fill(holder[1]), sql, err)
				break
			}
		}
	}
}

func eachPlanAnswers(t *testing.T, db *sqltest.DB, user sqlgen.User, sql string, want sqltest.Answer) error {
	q, err := planner.Live(db.Catalog(), user.Role, sql)
	if err != nil {
		return err
	}
	for _, way := range q.Plans() {
		if _, err := run(t, db, q, way, user, nil); err != nil {
			return fmt.Errorf("%w, in:\n%s", err, plan.Explain(way))
		}
	}
	rows, err := db.Query(user.Role, user.Claims, sql)
	if got := (sqltest.Answer{Columns: want.Columns, Rows: rows}).Text(false); err == nil && got != want.Text(false) {
		return fmt.Errorf("got %s, want %s %s", got, want.Text(false), want.Message)
	}
	return err
}

func TestAViewsJoinKeyOrFunctionFailsOnNoHiddenRow(t *testing.T) {
	db, user := sqltest.Open(t, hazardSchema), sqlgen.User{Role: "authenticated", Claims: `{"sub": "1"}`}
	for i, body := range []string{
		"SELECT d.id, k.id x FROM docs d LEFT JOIN blocks b ON b.org = d.org AND b.who = me() LEFT JOIN kinds k ON k.id = d.val::int WHERE b.org IS NULL",
		"SELECT d.id, x FROM docs d CROSS JOIN admins a, generate_series(1, d.val::int) x WHERE a.who = me()",
		"SELECT d.id, k.id x FROM docs d JOIN kinds k ON k.id = val::int WHERE is_member(owner::int)",
		"SELECT id, x FROM docs, jsonb_to_record(jsonb_build_object('x', val)) r (x int) WHERE is_member(org)",
		"SELECT id, x FROM docs, number(val) x WHERE is_member(org)",
	} {
		db.Exec(fmt.Sprintf("CREATE VIEW v%[1]d WITH (security_barrier) AS %s; GRANT SELECT ON v%[1]d TO authenticated", i, body))
		if err := eachPlanAnswers(t, db, user, fmt.Sprintf("SELECT id FROM v%d WHERE x > 1 AND id = 7", i), sqltest.Answer{}); err != nil {
			t.Errorf("%s: %v", body, err)
		}
	}
}

// PostgreSQL computes all rows of such a WITH query, so a plan has a branch that is there only to fail.
func TestNoLimitMovesACheckAheadOfItsGuard(t *testing.T) {
	db := sqltest.Open(t, hazardSchema, `
		CREATE VIEW v AS WITH c AS MATERIALIZED (SELECT id, val::int FROM docs) SELECT * FROM c WHERE is_admin();
		GRANT SELECT ON v TO authenticated`)
	for _, sql := range []string{"TABLE v LIMIT 1", "SELECT id FROM v WHERE 6 / id > 0", "SELECT FROM kinds WHERE EXISTS (TABLE v)"} {
		if err := eachPlanAnswers(t, db, sqlgen.User{Role: "authenticated", Claims: `{"sub": "1"}`}, sql, sqltest.Answer{}); err != nil {
			t.Errorf("%s: %v", sql, err)
		}
	}
}

func TestASubqueryInAJoinWaitsForAWhereThatCanFail(t *testing.T) {
	db, user := sqltest.Open(t, hazardSchema), sqlgen.User{Role: "authenticated", Claims: `{"sub": "1"}`}
	for i, rest := range []string{
		"JOIN kinds k ON k.id IN (SELECT id FROM orgs WHERE id = val::int) WHERE is_member(owner::int)",
		"JOIN kinds k ON k.id = (SELECT id FROM orgs WHERE id = val::int) WHERE is_member(owner::int)",
		"JOIN kinds k ON k.id = number(val) WHERE is_member(owner::int)",
		"LEFT JOIN kinds k ON k.id = number(val) WHERE is_member(owner::int)",
		"JOIN kinds k ON k.id = number(val), generate_series(1, val::int) WHERE is_member(owner::int)",
		"JOIN kinds k ON k.id = number(val) JOIN generate_series(1, val::int) g ON g > k.id WHERE is_member(owner::int)",
		"JOIN generate_series(1, val::int) g ON g > org WHERE is_member(owner::int)",
		"JOIN orgs o ON o.id = d.org AND is_member(o.id * owner::int) WHERE EXISTS (SELECT FROM kinds WHERE id = val::int)",
	} {
		db.Exec(fmt.Sprintf("CREATE VIEW v%[1]d AS SELECT d.id FROM docs d %s; GRANT SELECT ON v%[1]d TO authenticated", i, rest))
		if err := eachPlanAnswers(t, db, user, fmt.Sprintf("SELECT id FROM v%d WHERE id > 5", i), sqltest.Answer{}); err != nil {
			t.Errorf("%s: %v", rest, err)
		}
	}
}

// A cast that waits for the joins still fails on a row that passes them.
func TestEachPlanFailsOnARowThatAViewShows(t *testing.T) {
	t.Parallel()
	db, user := sqltest.Open(t, hazardSchema), sqlgen.User{Role: "authenticated", Claims: `{"sub": "2"}`}
	const mine = " FROM docs d JOIN members m ON m.org = d.org AND m.who = me() "
	for i, body := range []string{
		"SELECT d.id" + mine + "JOIN kinds k ON k.id = d.val::int",
		"SELECT d.id" + mine + "JOIN kinds k ON k.id % 9 = d.val::int % 9",
		"SELECT d.id" + mine + "JOIN kinds k ON k.id > d.val::int",
		"SELECT d.id FROM kinds k JOIN docs d ON k.id = d.val::int % 9",
		"SELECT d.id FROM docs d JOIN kinds k ON k.id IN (SELECT id FROM orgs WHERE id = val::int) WHERE is_member(owner::int)",
		"SELECT count(*)" + mine + "WHERE d.val::int > 1 GROUP BY d.org",
	} {
		db.Exec(fmt.Sprintf("CREATE VIEW v%[1]d AS %s; GRANT SELECT ON v%[1]d TO authenticated", i, body))
		q := live(t, db.Catalog(), fmt.Sprint("TABLE v", i))
		for _, way := range q.Plans() {
			if _, err := run(t, db, q, way, user, nil); err == nil || !strings.Contains(err.Error(), "HIDDEN") {
				t.Errorf("%s gives %v, in:\n%s", body, err, plan.Explain(way))
			}
		}
	}
}

const jobsSchema = `
CREATE TABLE jobs (id int PRIMARY KEY, org int, owner uuid, ref text, price numeric, weight float8, took interval, qty int, at timestamptz, deleted bool);
CREATE TABLE orgs (id int PRIMARY KEY);
CREATE TABLE members (org int, who uuid, PRIMARY KEY (org, who));
CREATE TABLE admins (who uuid PRIMARY KEY);
CREATE VIEW board AS SELECT id, org, owner, price, qty, price * qty AS total, at > now() - interval '1 hour' AS recent,
	id = 1 OR qty = 2 AS special, coalesce(org, 0) AS org0 FROM jobs WHERE deleted IS NOT NULL;
CREATE VIEW follows AS SELECT a.id, b.id AS next FROM jobs a JOIN jobs b ON b.id = a.ref::int;
CREATE VIEW near AS SELECT a.id, b.id AS other FROM jobs a JOIN jobs b ON b.org = a.org AND b.at BETWEEN a.at - interval '1 hour' AND a.at + interval '1 hour';
GRANT SELECT ON board, follows, near, orgs TO authenticated;
CREATE FUNCTION can_see(o int, w uuid) RETURNS bool DEFINED sql AS 'SELECT w = auth.uid() OR EXISTS (SELECT FROM members WHERE org = o AND who = auth.uid())';
CREATE FUNCTION is_in(o int) RETURNS bool DEFINED sql AS 'SELECT o IN (SELECT org FROM members WHERE who = auth.uid())';
CREATE FUNCTION is_member(o int) RETURNS bool DEFINED plpgsql AS $$ DECLARE me uuid := auth.uid(); BEGIN
	IF me IS NULL THEN RETURN false; END IF;
	IF EXISTS (SELECT FROM admins WHERE who = me) THEN RETURN true; END IF;
	RETURN EXISTS (SELECT FROM members WHERE org = o AND who = me); END $$;
CREATE FUNCTION totals() RETURNS TABLE (id int, price numeric, weight float8, took interval) DEFINED sql AS
	'SELECT id, sum(coalesce(price, 0)), avg(weight), sum(took) FROM jobs GROUP BY id';
CREATE FUNCTION lists() RETURNS TABLE (org int, jobs jsonb, spread numeric) DEFINED sql AS
	'SELECT org, jsonb_agg(ref), stddev(qty) FROM jobs GROUP BY org';
CREATE FUNCTION running() RETURNS TABLE (org int, total numeric) DEFINED sql AS 'SELECT org, sum(price) OVER (PARTITION BY org ORDER BY id) FROM jobs'`

func TestEverydayQueriesOfViewsAndDefinersKeepTheirProbes(t *testing.T) {
	cat := sqltest.Open(t, strings.ReplaceAll(jobsSchema, "DEFINED", "STABLE SECURITY DEFINER LANGUAGE")).Catalog()
	for sql, probe := range map[string]string{
		"SELECT id FROM board WHERE recent AND total > 0":                                              " at > ",
		"SELECT id FROM board WHERE special AND total > 0":                                             " qty=",
		"SELECT id FROM board WHERE can_see(org, owner) AND total > 0":                                 " owner=",
		"SELECT id FROM board WHERE is_in(org) AND total > 0":                                          " org from ",
		"SELECT id FROM board WHERE is_member(org) AND total > 0":                                      " org from ",
		"SELECT (SELECT count(*) FROM board WHERE org0 = o.id AND total > 0) FROM orgs o WHERE id < 9": `coalesce\(org, 0\)`,
		"SELECT * FROM totals() WHERE id = 5":                                                          " id=",
		"SELECT * FROM lists() WHERE org = 5":                                                          " org=",
		"SELECT * FROM running() WHERE org = 5":                                                        " org=",
		"SELECT * FROM follows WHERE id = 5":                                                           "when .* id=",
		"SELECT * FROM near WHERE id = 5":                                                              " org=.* at >= .* <= ",
	} {
		if got := plan.Explain(live(t, cat, sql)); !regexp.MustCompile("(?i)probe.*" + probe).MatchString(got) {
			t.Errorf("%s has no probe like %q:\n%s", sql, probe, got)
		}
	}
}
