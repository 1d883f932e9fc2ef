package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/lab/sqlgen"
)

// inFakeTime runs a test at a time that only its sleeps advance, some hours before New York's clocks go forward.
func inFakeTime(t *testing.T, test func(t *testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2030, 3, 9, 22, 0, 0, 0, time.UTC)))
		test(t)
	})
}

// newEvents has events every so many seconds around the present, in rooms that expiring passes open.
func newEvents(t testing.TB, events, seconds int) *harness {
	return newHarness(t,
		`CREATE TABLE passes (holder int, room int, expires timestamptz, PRIMARY KEY (holder, room))`,
		`CREATE TABLE events (id int PRIMARY KEY, room int, kind int, at timestamptz, day date)`,
		`CREATE TABLE marks (holder int PRIMARY KEY, at timestamptz)`, `CREATE TABLE beats (n int PRIMARY KEY)`,
		`CREATE INDEX ON events (room, at)`, `GRANT SELECT ON passes, events, marks TO authenticated`,
		`ALTER TABLE events ENABLE ROW LEVEL SECURITY`,
		`CREATE POLICY pass ON events USING (room IN (
			SELECT room FROM passes WHERE holder = (auth.jwt() ->> 'sub')::int AND (expires IS NULL OR expires > now())))`,
		`CREATE FUNCTION recent() RETURNS SETOF events LANGUAGE sql STABLE SET TimeZone = 'America/New_York'
			AS $$ SELECT * FROM events WHERE at > now() - interval '1 day' $$`,
		`INSERT INTO beats VALUES (0)`, `INSERT INTO marks VALUES (1, now()), (2, NULL)`,
		`INSERT INTO passes SELECT u, r, CASE WHEN r > 1 THEN now() + r * u * interval '2 hours' END FROM generate_series(1, 2) u, generate_series(0, 9) r`,
		fmt.Sprintf(`INSERT INTO events SELECT n, n %% 12, n %% 5, at, at::date FROM generate_series(1, %d) n,
			LATERAL (SELECT now() + nullif(n / 2 * 2 - %[1]d / 2, 8) * interval '%d seconds') t(at)`, events, seconds))
}

func randomTimedQuery(r *rand.Rand) string {
	test := func() string {
		return pick(r, "at", "at", "at", "day", "at + interval '3 hours'", "coalesce(at, '2030-03-10 03:00+00')", "at::timestamp") +
			pick(r, " > ", " >= ", " < ", " <= ") + pick(r, "now()", "now() - interval '1 day'", "now() + interval '90 minutes'",
			"now() - interval '1 month -27 days'", "current_date - 1", "date_trunc('hour', now())", "(SELECT at FROM marks WHERE holder = 1)")
	}
	from := " FROM " + pick(r, "events", "events", "events", "recent()") + " e WHERE " + pick(r, "", "room = 1 AND ", "kind < 3 AND ", "kind = 0 OR ") +
		pick(r, test(), test(), test()+" AND "+test(), "true")
	return pick(r,
		"SELECT id"+from,
		"SELECT id"+from+" ORDER BY "+pick(r, "at", "at DESC", "kind")+", id LIMIT 5",
		"SELECT kind, count(*), max(id)"+from+" GROUP BY kind",
		"SELECT count(*) FILTER (WHERE "+test()+"), sum(CASE WHEN "+test()+" THEN id END)"+from,
		"SELECT "+test()+", count(*) FILTER (WHERE EXISTS (SELECT FROM passes WHERE holder = 2 AND room = kind AND expires > now()))"+from+" GROUP BY 1",
		"SELECT room, (SELECT count(*)"+from+" AND e.room = p.room) FROM passes p WHERE holder = 1",
		"SELECT n FROM generate_series(1, 300, 7) n WHERE EXISTS (SELECT"+from+" AND id = n)",
	)
}

func randomTimedWrite(r *rand.Rand) string {
	some, shift := fmt.Sprintf("id %% %d = %d", pick(r, 7, 60), r.IntN(7)), fmt.Sprintf("interval '%d minutes'", r.IntN(600)-300)
	return pick(r,
		"UPDATE beats SET n = n + 1", "UPDATE beats SET n = n + 1",
		"UPDATE events SET at = at + "+shift+" WHERE "+some,
		"UPDATE events SET at = "+pick(r, "now()", "NULL", "'infinity'", "'-infinity'", "now() - interval '1 day'")+" WHERE id = "+fmt.Sprint(r.IntN(300)),
		"UPDATE events SET kind = (kind + 1) % 5, room = (room + 1) % 12 WHERE "+some,
		"UPDATE marks SET at = "+pick(r, "now() + "+shift, "now() + "+shift, "NULL"),
		fmt.Sprintf("UPDATE passes SET expires = now() + %s WHERE room = %d", shift, r.IntN(10)),
	)
}

func TestRandomQueriesAsTimePasses(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			inFakeTime(t, func(t *testing.T) {
				r, h := rand.New(rand.NewPCG(seed, 4)), newEvents(t, 300, 900)
				if seed%2 == 0 {
					h.share(16)
				}
				for range 40 {
					if q := h.try(user(1+r.IntN(2)), sqlgen.Query{SQL: randomTimedQuery(r)}); q.err != nil {
						t.Fatalf("%s: %v", q, q.err)
					}
					if len(h.held) > 10 {
						h.close(h.held[r.IntN(len(h.held))])
					}
					time.Sleep(pick(r, time.Second, 15*time.Minute, 30*time.Minute, 30*time.Minute, 2*time.Hour))
					h.commit("UPDATE beats SET n = n + 1", randomTimedWrite(r))
				}
				new(coverage).finish(h)
			})
		})
	}
}

func TestASlidingSpanKeepsNoRowsAndReadsOnlyThoseThatItPasses(t *testing.T) {
	useUsualThresholds(t)
	for _, sql := range []string{
		`SELECT kind, count(*), avg(id) FROM events WHERE room = 1 AND at > now() - interval '1 day' GROUP BY kind`,
		`SELECT count(*) FROM events WHERE room = 1 AND at > now() - interval '1 month -27 days'`,
		`SELECT count(*), count(*) FILTER (WHERE at < now()) FROM events WHERE room = 1`,
		`SELECT count(*) FROM recent() WHERE room = 1`,
	} {
		inFakeTime(t, func(t *testing.T) {
			h := newEvents(t, 12_000, 20)
			h.share(256)
			h.open(user(1), sql)
			if kib := h.sets[user(1)].Bytes() >> 10; kib > 16 {
				t.Errorf("%s keeps %d KiB", sql, kib)
			}
			before := h.pass.LookedAt()
			for range 10 {
				time.Sleep(20 * time.Minute)
				h.commit(`UPDATE beats SET n = n + 1`)
			}
			if rows := h.pass.LookedAt() - before; rows > 1000 {
				t.Errorf("%s looks at %d rows while the time passes 50", sql, rows)
			}
			h.closeAll()
		})
	}
}
