package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
	"github.com/fanlight/fanlight/internal/live/summary"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const me = `(auth.jwt() ->> 'sub')::int`

// newLedger has 600 entries in 3 organisations. Users see their organisations' entries, apart from
// others' private ones, and their own anywhere.
func newLedger(t *testing.T) *harness {
	return newHarness(t,
		`CREATE TABLE members (user_id int, org int, PRIMARY KEY (user_id, org))`,
		`CREATE TABLE entries (id int PRIMARY KEY, org int, owner int, private bool, kind int, amount numeric, weight float8, took interval, note text)`,
		`CREATE INDEX ON entries (org)`, `CREATE INDEX ON entries (owner)`, `GRANT SELECT ON members, entries TO authenticated`,
		`ALTER TABLE entries ENABLE ROW LEVEL SECURITY`,
		`CREATE POLICY colleagues ON entries USING (NOT private AND org IN (SELECT org FROM members WHERE user_id = `+me+`))`,
		`CREATE POLICY own ON entries USING (owner = `+me+`)`,
		`INSERT INTO members SELECT u, g FROM generate_series(1, 4) u, generate_series(1, 3) g WHERE u <> g`, addEntries(1, 600))
}

func addEntries(from, to int) string {
	return fmt.Sprintf(`INSERT INTO entries SELECT n, 1 + n %% 3, 1 + n %% 4, n %% 5 = 0, 1 + n %% 2, round(n / 7.0, n %% 3),
		nullif(n %% 11, 0) * power(10::float8, n %% 40 - 20), n * interval '1 day 1 second', (n * 37 %% 101)::text FROM generate_series(%d, %d) n`, from, to)
}

func randomTotal(r *rand.Rand) string {
	var aggregates []string
	for range 1 + r.IntN(3) {
		aggregates = append(aggregates, pick(r, "count(*)", "count(weight)", "sum(kind)", "sum(id::int8 * 4000000000000000 % 9000000000000000000)",
			"sum(amount)", "avg(amount)", "stddev(amount)", "sum(weight)", "avg(weight)", "var_pop(weight)", "sum(took)", "avg(took)",
			"min(amount)", "max(note)", `min(note COLLATE "en-x-icu")`, "bool_and(id % 97 > 0)", "bit_xor(id)", "sum(100 / kind)", "sum(note::int)",
			"count(DISTINCT kind)", "sum(DISTINCT 6 / kind)", "array_agg(DISTINCT amount * 0)", "sum(amount * "+me+")")+
			pick(r, "", "", "", " FILTER (WHERE kind = 2)", " FILTER (WHERE owner <> "+me+")"))
	}
	where := pick(r, "true", "org = 1", "org IN (1, 3)", "org = 2 AND id > 100", "note LIKE '1%'", "org = 1 AND owner <> "+me,
		"org = 3 AND 10 / kind > 1", "kind = 1 OR org = 2 AND id < 300", "12 / "+me+" > kind",
		"EXISTS (SELECT FROM members WHERE members.org = entries.kind AND user_id = entries.owner)")
	if r.IntN(5) == 0 {
		return "SELECT org, (SELECT " + aggregates[0] + " FROM entries WHERE entries.org = members.org AND kind < 3) FROM members WHERE user_id = 4"
	}
	if key := pick(r, "", "", "kind", "private, kind", "amount * 0", "id / 100", "id"); key != "" {
		return "SELECT " + key + ", " + strings.Join(aggregates, ", ") + " FROM entries WHERE " + where + " GROUP BY " + key
	}
	return "SELECT " + strings.Join(aggregates, ", ") + " FROM entries WHERE " + where
}

func randomEntryWrite(r *rand.Rand, n int) string {
	some := fmt.Sprintf(" WHERE id %% %d = %d", pick(r, 2, 17, 200), r.IntN(2))
	member := fmt.Sprintf("(%d, %d)", 1+r.IntN(4), 1+r.IntN(3))
	return pick(r,
		"UPDATE entries SET amount = amount + 0.25, weight = -weight * 3"+some,
		"UPDATE entries SET amount = round(amount), took = -took"+some,
		"UPDATE entries SET org = 1 + org % 3"+some,
		"UPDATE entries SET private = NOT private, owner = 1 + owner % 4"+some,
		fmt.Sprintf("UPDATE entries SET kind = %d, note = %s WHERE id = %d", r.IntN(3), pick(r, "'x'", "'7'"), r.IntN(600)),
		"UPDATE entries SET kind = 1, note = '1' WHERE kind = 0 OR note = 'x'",
		fmt.Sprintf("UPDATE entries SET weight = %s, amount = %s WHERE id = %d", pick(r, "'NaN'", "'-Infinity'", "'-0'", "NULL"), pick(r, "'NaN'", "1e30", "NULL"), r.IntN(600)),
		"DELETE FROM entries"+some,
		addEntries(1000*(n+1), 1000*(n+1)+pick(r, 0, 40, 200)),
		"INSERT INTO members VALUES "+member+" ON CONFLICT DO NOTHING",
		"DELETE FROM members WHERE (user_id, org) = "+member,
	)
}

// Totals give exactly what the rows give, errors included, whoever came first.
func TestRandomTotals(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, h, shared := rand.New(rand.NewPCG(seed, 3)), newLedger(t), 0
			h.share(64)
			queries := []string{randomTotal(r)}
			for step := range 50 {
				queries = append(queries, randomTotal(r))
				for range 3 {
					q := sqlgen.Query{SQL: pick(r, queries[max(0, len(queries)-3):]...)}
					if opened := h.try(user(1+r.IntN(4)), q); opened.err != nil {
						h.check(opened)
					}
				}
				for len(h.held) > 16 {
					h.close(pick(r, h.held...))
				}
				h.commit(randomEntryWrite(r, step), randomEntryWrite(r, 100+step))
				shared += h.sharing()
			}
			if h.closeAll(); shared < 100 {
				t.Errorf("only %d scans had totals", shared)
			}
		})
	}
}

// sharing counts the scans that have totals.
func (h *harness) sharing() (n int) {
	for _, set := range h.sets {
		for _, s := range set.scanners {
			if s.summaries != nil {
				n++
			}
		}
	}
	return n
}

// lookedAt is the rows that some work looks at.
func (h *harness) lookedAt(work func()) int {
	before := h.config.Counts.LookedAt.Load()
	work()
	return int(h.config.Counts.LookedAt.Load() - before)
}

func TestUsersPayForTotalsAndNotForRows(t *testing.T) {
	const rows, users, sql = 4000, 20, `SELECT kind, count(*), sum(score), max(score) FROM jobs GROUP BY kind`
	h := newBoard(t, rows)
	h.share(64)
	h.commit(`INSERT INTO members SELECT n, 1 FROM generate_series(3, 30) n`)
	h.open(user(1), sql)
	for u := 2; u <= users; u++ {
		if n := h.lookedAt(func() { h.open(user(u), sql) }); n > 200 {
			t.Fatalf("user %d looked at %d rows to open", u, n)
		}
	}
	if n := h.lookedAt(func() { h.commit(`UPDATE jobs SET score = score + 1`) }); n > rows+20*users {
		t.Errorf("%d users looked at %d rows for a commit of %d", users, n, rows)
	}
	if summaries, _ := h.summaries.Size(); summaries != 1 {
		t.Errorf("there are %d summaries", summaries)
	}
	h.closeAll()
}

func TestUsersWhoCameEarlyTakeTotalsOnceTheRangeIsLarge(t *testing.T) {
	h := newBoard(t, 10)
	h.share(64)
	h.open(user(1), `SELECT count(*), min(score) FROM jobs`)
	h.open(user(2), `SELECT count(*), min(score) FROM jobs`)
	for n := 1; h.sharing() < 2; n++ {
		if h.commit(fmt.Sprintf(`INSERT INTO jobs VALUES (-%d, 1, 0, -%[1]d, 0)`, n)); n > 200 {
			t.Fatal("they still count rows")
		}
	}
	h.commit(`DELETE FROM jobs WHERE score < 5`)
	h.closeAll()
}

func TestNoTotalsWhereTheyWouldNotPayOrWouldReadAClaim(t *testing.T) {
	h := newBoard(t, 2000)
	h.share(64)
	for _, sql := range []string{
		`SELECT score, count(*) FROM jobs GROUP BY score`,
		`SELECT count(*) FROM jobs WHERE id < 10`,
		`SELECT sum(score * ` + me + `) FROM jobs`,
		`SELECT kind + ` + me + `, count(*) FROM jobs GROUP BY 1`,
		`SELECT count(*) FROM jobs WHERE score <> ` + me,
		`SELECT (SELECT sum(score * m.user_id) FROM jobs) FROM members m`,
	} {
		h.open(user(1), sql)
		if summaries, _ := h.summaries.Size(); summaries+h.sharing() > 0 {
			t.Fatalf("%s has totals", sql)
		}
		h.closeAll()
	}
}

func TestTotalsShowNothingOfAHiddenRow(t *testing.T) {
	const sql = `SELECT kind, count(*), min(amount), sum(note::int) FROM entries WHERE org = 1 GROUP BY kind`
	h := newLedger(t)
	h.share(64)
	owner, other := h.open(user(2), sql), h.open(user(3), sql)
	before := slices.Clone(other.rows)
	h.commit(`INSERT INTO entries (id, org, owner, private, kind, amount, note) VALUES (-1, 1, 2, true, -5, -99, '3'), (-2, 1, 2, true, 1, -98, '4')`)
	if other.want(t, before...); len(owner.rows) != len(before)+1 {
		t.Errorf("the owner has %q", owner.rows)
	}
	h.commit(`UPDATE entries SET note = 'secret' WHERE id = -2`)
	if other.want(t, before...); owner.err == nil || !strings.Contains(owner.err.Error(), "secret") {
		t.Errorf("the owner got error %v", owner.err)
	}
	if h.open(user(4), sql); h.sharing() != 2 {
		t.Errorf("%d of those who cannot see the row have totals", h.sharing())
	}
	// The total that failed lives on, without the row that began it.
	h.commit(`INSERT INTO entries (id, org, owner, private, kind, note) VALUES (-3, 1, 2, true, 1, 'later')`, `DELETE FROM entries WHERE id = -2`)
	if r := h.try(user(2), sqlgen.Query{SQL: sql}); r.err == nil || !strings.Contains(sqlerr.From(r.err).Message, "later") {
		t.Errorf("the owner got error %v", r.err)
	}
	h.closeAll()
}

func TestOtherSettingsHaveOtherTotals(t *testing.T) {
	const day = `(at timestamptz) RETURNS date LANGUAGE sql STABLE AS 'SELECT at::date'`
	h := newHarness(t, `CREATE TABLE t (id int PRIMARY KEY, at timestamptz)`, `GRANT SELECT ON t TO authenticated`,
		`CREATE FUNCTION here`+day, `CREATE FUNCTION there`+day+` SET TimeZone = 'Asia/Tokyo'`,
		`INSERT INTO t SELECT n, timestamptz '2024-01-01 00:00Z' + n * interval '10 min' FROM generate_series(1, 400) n`)
	h.share(64)
	h.open(user(1), `SELECT count(*) FROM t GROUP BY here(at) ORDER BY 1`).want(t, "113", "143", "144")
	h.open(user(2), `SELECT count(*) FROM t GROUP BY there(at) ORDER BY 1`).want(t, "23", "89", "144", "144")
	if h.sharing() != 2 {
		t.Errorf("%d windows have totals", h.sharing())
	}
}

func TestTotalsOfTheLastDaysAreSharedAndFollowTheDate(t *testing.T) {
	h := newHarness(t, `CREATE TABLE t (id int PRIMARY KEY, kind int, at timestamptz, due date)`, `GRANT SELECT ON t TO authenticated`,
		`INSERT INTO t SELECT n, n % 3, now() - n * interval '20 min', current_date + 5 - n % 10 FROM generate_series(1, 900) n`)
	h.share(64)
	for _, sql := range []string{
		`SELECT kind, count(*) FROM t WHERE at >= current_date - 7 GROUP BY kind`,
		`SELECT at::date, sum(id) FROM t WHERE at >= date_trunc('day', now()) - interval '3 days' AND kind > 0 GROUP BY 1`,
		`SELECT count(*) FILTER (WHERE due < current_date), count(*), max(due - current_date) FROM t`,
		`SELECT due = current_date, count(*) FROM t GROUP BY 1`,
	} {
		h.open(user(1), sql)
		if n := h.lookedAt(func() { h.open(user(2), sql) }); n > 200 {
			t.Errorf("%s: the second user looked at %d rows", sql, n)
		}
	}
	h.commit(`UPDATE t SET kind = (kind + 1) % 3 WHERE id % 7 = 0`)
	h.closeAll()

	const failing = `SELECT count(*) FILTER (WHERE CASE WHEN id < 0 THEN at > date_trunc('week', now() + interval '300000 years') END) FROM t`
	unreached, overdue := h.open(user(1), failing), h.open(user(2), `SELECT count(*) FROM t WHERE due < current_date`)
	for _, want := range []string{"360", "450", "540"} {
		overdue.want(t, want)
		unreached.want(t, "0")
		h.tick(24 * time.Hour)
	}
	if h.commit(`DELETE FROM t`, `INSERT INTO t (id) VALUES (-1)`); unreached.err == nil {
		t.Error("a row reached the error, and nothing failed")
	}
	h.closeAll()
}

// A policy goes before a conjunct that can fail, so it raises its error even for a row that this drops.
func TestAPolicyFailsForRowsThatSharedWorkDrops(t *testing.T) {
	for _, sql := range []string{`SELECT count(*) FROM t WHERE 100 / x = 1`, `SELECT id FROM t WHERE 100 / x = 1`} {
		h := newHarness(t, `CREATE TABLE t (id int PRIMARY KEY, level text, x int)`, `GRANT SELECT ON t TO authenticated`,
			`ALTER TABLE t ENABLE ROW LEVEL SECURITY`, `CREATE POLICY low ON t USING (level::int < `+me+`)`,
			`INSERT INTO t SELECT n, '0', 1 FROM generate_series(1, 300) n`)
		h.share(64)
		for u := range 12 {
			h.open(user(1+u), sql)
		}
		if h.commit(`UPDATE t SET x = 2, level = CASE id WHEN 200 THEN 'high' ELSE '0' END`); len(h.held) > 0 {
			t.Errorf("%d of %s go on", len(h.held), sql)
		}
	}
}

func TestACrowdPaysOnceForAWideCommit(t *testing.T) {
	const rows, users = 4000, 40
	for _, sql := range []string{
		`SELECT id, score FROM jobs WHERE id::text LIKE '%777%'`,
		`SELECT id FROM jobs ORDER BY score DESC LIMIT 10`,
		`SELECT min(score) FROM jobs`,
		`SELECT count(DISTINCT kind), sum(score) FROM jobs`,
	} {
		h := newBoard(t, rows)
		h.share(64)
		h.commit(`INSERT INTO members SELECT n, 1 FROM generate_series(3, 50) n`)
		for u := range users {
			h.open(user(1+u), sql)
		}
		if n := h.lookedAt(func() { h.commit(`UPDATE jobs SET score = 10000 - score`) }); n > 2*rows+200*users {
			t.Errorf("%s: %d users looked at %d rows for a commit of %d", sql, users, n, rows)
		}
		h.closeAll()
	}
}

func TestACostlyFilterGetsTheVerdictOfTheUsersOwnLimit(t *testing.T) {
	const sql = `SELECT count(*) FROM jobs WHERE repeat('a' || id, 600 * note) ~ '(.?){40}x'`
	for _, costlyFromTheStart := range []bool{true, false} {
		h := newBoard(t, 3000)
		h.share(64)
		h.summaries = summary.NewRegistry(h.log, summary.Limits{MinRows: 64, MaxBytes: 64 << 20}) // This one is timed.
		query, err := h.spec(user(1), sqlgen.Query{SQL: sql})
		if err != nil {
			t.Fatal(err)
		}
		if costlyFromTheStart {
			h.commit(`UPDATE jobs SET note = 1`)
		}
		set := h.router.newSet(h.config)
		set.Summaries, h.config.Time = h.summaries, 150*time.Millisecond
		if _, err = set.Open(&h.pass, h.job(Start), query); err == nil && !costlyFromTheStart {
			c := h.db.Exec(`UPDATE jobs SET note = 1`)
			h.pin.Advance(c[0].Position)
			h.log.Append(c)
			err = h.router.Route(&c[0])[0].Advance(&h.pass, h.job(Commit))[0].Err
		}
		if err == nil || sqlerr.From(err).Code != sqlerr.ProgramLimitExceeded {
			t.Errorf("got error %v", err)
		}
	}
}

// Hidden rows decide whether there are totals, so a limit must be the same with and without them.
func TestTotalsDoNotMoveALimit(t *testing.T) {
	for name, limitOf := range map[string]func(*Config) *int{
		"rows":  func(c *Config) *int { return &c.ExaminedRows },
		"bytes": func(c *Config) *int { return &c.HeldBytes },
	} {
		q := sqlgen.Query{SQL: `SELECT kind, count(*), max(note), count(DISTINCT owner) FROM entries WHERE org = 1 AND id % 7 > 0 GROUP BY kind`}
		plain, sharing := newLedger(t), newLedger(t)
		sharing.share(64)
		if sharing.open(user(3), q.SQL); sharing.sharing() != 1 {
			t.Fatal("there are no totals")
		}
		starts := func(h *harness, limit int) bool {
			h.closeAll()
			*limitOf(h.config) = limit
			return h.try(user(2), q).err == nil
		}
		least := 1 + sort.Search(1<<19, func(limit int) bool { return starts(plain, limit+1) })
		if least == 1 || !starts(sharing, least) || starts(sharing, least-1) {
			t.Errorf("the query needs %d %s, and not just as many with totals", least, name)
		}
	}
}
