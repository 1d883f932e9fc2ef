package window

import (
	"fmt"
	"testing"
	"time"
)

// Each condition is true until half a second past 2099-03-07 12:00 UTC, and false from then on.
func TestEachFormOfTheTimeIsExact(t *testing.T) {
	const deadline = "2099-03-07 12:00:00.5"
	for _, c := range []struct {
		condition string
		// quiet says that commits within an earlier second reach nobody.
		quiet bool
	}{
		{"plain > now() AT TIME ZONE 'utc'", true},
		{"plain > localtimestamp", true},
		{"until > current_timestamp(6)", true},
		{"until > current_timestamp(3) - interval '400 microseconds' + interval '400 microseconds' OR until IS NULL", true},
		{"now() - until < interval '0'", true},
		{"until - interval '1 hour' > now() - make_interval(hours => 1)", true},
		{"until - interval '1 month' > now() - interval '1 month'", true},
		{"extract(epoch FROM until) * 1000 > extract(epoch FROM now()) * 1000", true},
		{"until - now() > interval '0'", true},
		{"now() AT TIME ZONE 'utc' < '" + deadline + "'", true},
		{"coalesce(until, now()) > now()", false},
		{"greatest(until, now()) <> now()", false},
		{"to_char(now(), 'YYYYMMDDHH24MISSMS') < '20990307120000500'", false},
	} {
		for where, policy := range map[string]string{"": c.condition, " WHERE " + c.condition: "true"} {
			h := newHarness(t, `CREATE TABLE passes (id int PRIMARY KEY, until timestamptz, plain timestamp)`,
				`GRANT SELECT ON passes TO authenticated`, `ALTER TABLE passes ENABLE ROW LEVEL SECURITY`, "CREATE POLICY valid ON passes USING ("+policy+")",
				fmt.Sprintf(`INSERT INTO passes VALUES (1, '%s+00', '%[1]s')`, deadline))
			h.share(1)
			rows, total := h.open(user(1), "SELECT id FROM passes"+where), h.open(user(2), "SELECT count(*) FROM passes"+where)
			at := func(offset time.Duration) {
				h.tick(time.Date(2099, 3, 7, 12, 0, 0, 0, time.UTC).Add(offset).Sub(time.UnixMicro(h.nowMicros)))
			}
			isQuiet := func(from time.Duration) {
				at(from)
				touched := h.touched
				if at(from + 300*time.Millisecond); c.quiet && h.touched != touched {
					t.Errorf("%s: a commit at %s, when nothing was due, reached a user", c.condition, from)
				}
			}
			isQuiet(-5 * time.Second)
			at(0)
			at(499 * time.Millisecond)
			rows.want(t, "1")
			total.want(t, "1")
			at(500 * time.Millisecond)
			rows.want(t)
			total.want(t, "0")
			at(time.Second)
			isQuiet(5 * time.Second)
			h.closeAll()
		}
	}
}

func TestRowComesAtItsMomentWithinASecond(t *testing.T) {
	h := newHarness(t, `CREATE TABLE posts (id int PRIMARY KEY, at timestamp)`, `GRANT SELECT ON posts TO authenticated`,
		`INSERT INTO posts VALUES (1, '2099-03-07 12:00:00.5')`)
	due := h.open(user(1), `SELECT id, now() AT TIME ZONE 'utc' - at FROM posts WHERE at <= now() AT TIME ZONE 'utc'`)
	h.tick(time.Date(2099, 3, 7, 12, 0, 0, 4e8, time.UTC).Sub(time.UnixMicro(h.nowMicros)))
	due.want(t)
	h.tick(100 * time.Millisecond)
	due.want(t, "1|00:00:00")
	h.tick(time.Microsecond)
	due.want(t, "1|00:00:00.000001")
}

func TestDateWakesNobodyWithinASecond(t *testing.T) {
	h := newHarness(t)
	h.open(user(1), `SELECT current_date - 30, date_trunc('hour', now() - interval '1 month'), extract(year FROM localtimestamp),
		to_char(now(), 'YYYY-MM'), (now() AT TIME ZONE 'Asia/Tokyo')::date, age(timestamp '2000-01-01')`)
	h.tick(time.Date(2099, 3, 7, 12, 0, 0, 0, time.UTC).Sub(time.UnixMicro(h.nowMicros)))
	touched := h.touched
	if h.tick(time.Millisecond); h.touched != touched {
		t.Error("a commit within the second reached the user")
	}
}
