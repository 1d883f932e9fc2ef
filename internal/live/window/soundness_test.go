package window

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// newLocal has a policy that hides one of two rows in UTC, and neither in Tokyo.
func newLocal(t *testing.T) *harness {
	return newHarness(t, `CREATE TABLE t (id int PRIMARY KEY, at timestamptz)`, `GRANT SELECT ON t TO authenticated`,
		`ALTER TABLE t ENABLE ROW LEVEL SECURITY`, `CREATE POLICY recent ON t USING (extract(day FROM at) > 1)`,
		`CREATE FUNCTION count_there() RETURNS TABLE (n bigint) LANGUAGE sql STABLE SET TimeZone = 'Asia/Tokyo' AS 'SELECT count(*) FROM t'`,
		`INSERT INTO t VALUES (1, '2024-01-01 20:00Z'), (2, '2024-01-02 20:00Z')`)
}

func TestAFunctionsSettingsOpenNoRowToOtherQueries(t *testing.T) {
	h := newLocal(t)
	there, here := h.open(user(1), `SELECT n FROM count_there()`), h.open(user(1), `SELECT id FROM t ORDER BY id`)
	h.open(user(2), `SELECT id FROM t ORDER BY id`).want(t, "2")
	h.open(user(2), `SELECT n FROM count_there()`).want(t, "2")
	h.open(user(3), `SELECT n FROM count_there() UNION ALL SELECT id * 10 FROM t ORDER BY 1`).want(t, "2", "20")
	h.commit(`INSERT INTO t VALUES (3, '2024-01-01 21:00Z')`)
	there.want(t, "3")
	here.want(t, "2")
	h.closeAll()
}

func TestScansUnderDifferentPoliciesAreNoFamilyWhateverTheyAreCalled(t *testing.T) {
	h := newLocal(t)
	queries := []string{`SELECT n FROM count_there()`, `SELECT id FROM t ORDER BY id`}
	for _, sql := range queries {
		spec, err := h.spec(user(1), sqlgen.Query{SQL: sql})
		if err != nil {
			t.Fatal(err)
		}
		for _, scan := range spec.Query.Scans {
			scan.As = "alike"
		}
	}
	h.open(user(1), queries[0]).want(t, "2")
	h.open(user(1), queries[1]).want(t, "2")
	h.closeAll()
}

func TestTotalsCountARowOnceThoughTheRangesOfOneProbeOverlap(t *testing.T) {
	const sales = `INSERT INTO sales SELECT n, 1 + n %% 61, 1 + n %% 70 FROM generate_series(%d, %d) n`
	h := newHarness(t, `CREATE TABLE access (who int, shop int, PRIMARY KEY (who, shop))`, `CREATE TABLE sales (id int PRIMARY KEY, shop int, category int)`,
		`GRANT SELECT ON access, sales TO authenticated`, `ALTER TABLE sales ENABLE ROW LEVEL SECURITY`,
		`CREATE POLICY own ON sales USING (shop IN (SELECT shop FROM access WHERE who = `+me+`))`,
		`INSERT INTO access SELECT 1, generate_series(1, 60)`, fmt.Sprintf(sales, 1, 500))
	h.share(256)
	categories := make([]string, 70)
	for i := range categories {
		categories[i] = fmt.Sprint(1 + i)
	}
	count := h.open(user(1), `SELECT count(*) FROM sales WHERE category IN (`+strings.Join(categories, ", ")+`)`)
	h.commit(`INSERT INTO access VALUES (1, 61)`)
	h.commit(`INSERT INTO sales SELECT n, 55 + n % 7, 1 + n % 3 FROM generate_series(501, 8500) n`)
	count.want(t, "8500")
	h.commit(fmt.Sprintf(sales, 8501, 8600))
	count.want(t, "8600")
	h.closeAll()
}

func TestARebuildLetsGoOfItsSummaries(t *testing.T) {
	h := newBoard(t, 500)
	h.share(64)
	h.open(user(1), `SELECT sum(score) FROM jobs`)
	failing := h.open(user(1), `SELECT 100 / score FROM jobs WHERE id = 1`)
	if h.commit(`UPDATE jobs SET score = 0 WHERE id = 1`); failing.err == nil || h.sharing() != 1 {
		t.Fatalf("got error %v, and %d scans have totals", failing.err, h.sharing())
	}
	h.closeAll()
}

func TestAPolicysKeysQuoteNoValueInTheirErrors(t *testing.T) {
	for _, policy := range []string{`org = my_org()`, `org > my_org()`, `org IN (SELECT my_org())`, `org = my_org() OR id = 5`} {
		h := newHarness(t, `CREATE TABLE profiles (who int PRIMARY KEY, org text)`, `INSERT INTO profiles VALUES (1, 'WITHHELD'), (2, '1')`,
			`CREATE FUNCTION my_org() RETURNS int LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT org::int FROM profiles WHERE who = `+me+` $$`,
			`CREATE TABLE things (id int PRIMARY KEY, org int)`, `INSERT INTO things VALUES (1, 1), (2, 2)`,
			`CREATE TABLE picks (id int PRIMARY KEY, thing text)`, `INSERT INTO picks VALUES (1, '1'), (2, 'SHOWN')`,
			`GRANT SELECT ON things, picks TO authenticated`, `ALTER TABLE things ENABLE ROW LEVEL SECURITY`, `CREATE POLICY own ON things USING (`+policy+`)`)
		const picked = `SELECT id FROM things WHERE id IN (SELECT thing::int FROM picks WHERE id = %d)`
		for _, sql := range []string{`SELECT id FROM things`, `SELECT count(*) FROM things WHERE id < 3`, fmt.Sprintf(picked, 1)} {
			r := h.try(user(1), sqlgen.Query{SQL: sql})
			if r.err == nil || sqlerr.From(r.err).Code != "22P02" || strings.Contains(r.err.Error(), "WITHHELD") {
				t.Errorf("%s under %s: got error %v", sql, policy, r.err)
			}
		}
		if r := h.try(user(2), sqlgen.Query{SQL: fmt.Sprintf(picked, 2)}); r.err == nil || !strings.Contains(r.err.Error(), "SHOWN") {
			t.Errorf("the query's own error under %s is %v", policy, r.err)
		}
		h.closeAll()
	}
}

// No two plans of a query should differ in their results, so this one is given another's.
func TestAChangeOfPlanSendsWhatDiffers(t *testing.T) {
	h := newBoard(t, 4)
	r := h.open(user(1), `SELECT id, score FROM jobs ORDER BY id`)
	other, err := h.spec(user(1), sqlgen.Query{SQL: `SELECT id, score FROM jobs ORDER BY id DESC`})
	if err != nil {
		t.Fatal(err)
	}
	c := h.db.Exec(`UPDATE jobs SET score = 9 WHERE id = 1`)[0]
	h.pin.Advance(c.Position)
	set := h.router.Route(&c)[0]
	set.Advance(&h.pass, h.job(Commit))
	r.window.choice.query, r.window.spec.Args = other.Query, other.Args
	h.pass.enter(set, h.job(Commit))
	set.move(&h.pass, r.window, 0)
	h.pass.leave()
	for _, o := range h.pass.outcomes {
		h.deliver(o)
	}
	if r.want(t, "4|4", "3|3", "2|2", "1|9"); h.steps != 1 {
		t.Errorf("the commit made %d steps", h.steps)
	}
	h.closeAll()
}

func TestALongKeyIsNotCopiedForEachRange(t *testing.T) {
	h := newHarness(t, `CREATE TABLE t (id int PRIMARY KEY, s text)`, `GRANT SELECT ON t TO authenticated`,
		`INSERT INTO t VALUES (1, repeat('x', 100000)), (2, 'x')`)
	ids := make([]string, 2000)
	for i := range ids {
		ids[i] = fmt.Sprint(i)
	}
	r := h.open(user(1), `SELECT id FROM t WHERE s = repeat('x', 100000) AND id IN (`+strings.Join(ids, ", ")+`) ORDER BY id LIMIT 5`)
	bytes := 0
	for _, s := range h.sets[user(1)].scanners {
		for _, one := range s.ranges.list() {
			for _, eq := range one.Equal {
				bytes += eq.Value.Size()
			}
		}
	}
	if bytes == 0 || bytes > 1<<20 {
		t.Errorf("the ranges have %d bytes of keys", bytes)
	}
	h.commit(`UPDATE t SET s = repeat('x', 100000)`)
	r.want(t, "1", "2")
	h.closeAll()
}

func TestOnlyHarmlessExpressionsRunOnHiddenRows(t *testing.T) {
	const costly = `length(((id + 0.5) ^ 9)::text)`
	h := newLedger(t)
	h.share(64)
	h.commit(`CREATE TABLE open (id int PRIMARY KEY)`, `GRANT SELECT ON open TO authenticated`, `INSERT INTO open SELECT generate_series(1, 300)`)
	for sql, shared := range map[string]bool{
		`SELECT sum(CASE WHEN kind = 1 THEN amount * 2 ELSE 0 END) FROM entries WHERE org = 1`:                   true,
		`SELECT sum(` + costly + `) FROM open`:                                                                   true,
		`SELECT sum(CASE WHEN kind = 1 THEN ` + costly + ` END) FROM entries WHERE org = 1`:                      false,
		`SELECT count(*) FROM entries WHERE org = 1 AND ` + costly + ` > 0`:                                      false,
		`SELECT count(*) FILTER (WHERE ` + costly + ` > 0) FROM entries WHERE org = 1`:                           false,
		`SELECT count(*) FROM entries WHERE org = 1 GROUP BY ` + costly + ` > 0`:                                 false,
		`SELECT count(DISTINCT ` + costly + ` > 0) FROM entries WHERE org = 1`:                                   false,
		`SELECT max(lower(CASE WHEN id = 9 THEN repeat('x', 9000) ELSE '' END)) = '' FROM entries WHERE org = 1`: false,
	} {
		if h.open(user(2), sql); (h.sharing() > 0) != shared {
			t.Errorf("%s: %d scans have totals", sql, h.sharing())
		}
		h.closeAll()
	}
}

// A clock would be a poor judge on a busy machine. The expression cannot run without allocating, so bytes stand in for time.
func TestWhatATotalCostsTellsNothingOfAHiddenRow(t *testing.T) {
	const hidden, visible = 7, 8
	h := newHarness(t, `CREATE TABLE staff (id int PRIMARY KEY, grade text, salary int)`,
		`INSERT INTO staff SELECT n, CASE WHEN n = 7 THEN 'board' ELSE 'clerk' END, 5000 FROM generate_series(1, 1000) n`,
		`ALTER TABLE staff ENABLE ROW LEVEL SECURITY`, `CREATE POLICY no_board ON staff USING (grade <> 'board')`, `GRANT SELECT ON staff TO authenticated`)
	h.share(64)
	var terms []string
	for n := 20; n < 100; n++ {
		terms = append(terms, fmt.Sprintf("length(((id + %d.5) ^ 9000)::text)", n))
	}
	cost := func(row, guess int) int {
		sql := fmt.Sprintf("SELECT sum(CASE WHEN id = %d AND salary > %d THEN %s ELSE 0 END) FROM staff", row, guess, strings.Join(terms, " + "))
		spec, err := h.spec(user(1), sqlgen.Query{SQL: sql})
		if err != nil {
			t.Fatal(err)
		}
		set := h.router.newSet(h.config)
		set.Summaries = h.summaries
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		w, err := set.Open(&h.pass, h.job(Start), spec)
		if runtime.ReadMemStats(&after); err != nil {
			t.Fatal(err)
		}
		defer set.Close(w)
		if result := w.Result(); (rowText(result.Rows[0], result.Output) == "0") != (row == hidden) {
			t.Fatalf("row %d and the guess %d give %s", row, guess, rowText(result.Rows[0], result.Output))
		}
		return int(after.TotalAlloc - before.TotalAlloc)
	}
	cost(hidden, 7000) // The first has more to set up.
	tooHigh, tooLow, control := cost(hidden, 6000), cost(hidden, 4000), cost(visible, 4000)
	t.Logf("%d bytes if the hidden salary is above the guess, %d if not, and %d on a visible row", tooLow, tooHigh, control)
	if control < 3*tooHigh || tooLow-tooHigh >= (control-tooHigh)/4 {
		t.Error("the expression ran on the hidden row, or is not costly enough to tell")
	}
}
