package window

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
)

// tick is a commit that changes nothing, some time after the harness's last.
func (h *harness) tick(after time.Duration) {
	h.apply(entry.Commit{Position: h.pin.Position(), NowMicros: h.nowMicros + after.Microseconds()})
}

func TestResultsFollowTheTimeAndWakeOnlyWhenDue(t *testing.T) {
	h := newHarness(t,
		`CREATE TABLE passes (id int PRIMARY KEY, expires timestamptz)`, `GRANT SELECT ON passes TO authenticated`,
		`ALTER TABLE passes ENABLE ROW LEVEL SECURITY`, `CREATE POLICY valid ON passes USING (expires > now())`,
		`INSERT INTO passes VALUES (1, now() + interval '1 hour'), (2, now() + interval '3 hours'), (3, 'infinity'), (4, NULL), (5, now() + interval '1 day')`)
	valid := h.open(user(1), `SELECT id FROM passes ORDER BY id`)
	soon := h.open(user(2), `SELECT id FROM passes WHERE expires < now() + interval '90 minutes'`)
	h.commit(`UPDATE passes SET expires = now() WHERE id = 5`)
	valid.want(t, "1", "2", "3")

	touched := h.touched
	for range 50 {
		h.tick(time.Second)
	}
	if h.touched != touched {
		t.Errorf("commits before anything was due reached a user %d times", h.touched-touched)
	}
	h.tick(time.Hour)
	valid.want(t, "2", "3")
	soon.want(t)
	h.tick(time.Hour)
	soon.want(t, "2")
	h.tick(time.Hour)
	valid.want(t, "3")
	soon.want(t)
	if h.closeAll(); len(h.sets[user(1)].timers)+len(h.sets[user(2)].timers) > 0 {
		t.Error("a closed window still waits for a time")
	}
}

func TestADayAgoFollowsTheZonesClocks(t *testing.T) {
	h := newHarness(t,
		`CREATE TABLE posts (id int PRIMARY KEY, at timestamptz)`, `GRANT SELECT ON posts TO authenticated`,
		`CREATE FUNCTION recent() RETURNS SETOF int LANGUAGE sql SET TimeZone = 'America/New_York'
			AS $$ SELECT id FROM posts WHERE at > now() - interval '1 day' $$`,
		`INSERT INTO posts VALUES (1, '2099-03-07 06:59:00.5+00'), (2, '2099-03-07 07:30+00'), (3, '2099-03-07 09:00:00.25+00'),
			(4, '2099-10-31 05:30+00'), (5, '2099-10-31 06:30+00')`)
	recent := h.open(user(1), `SELECT * FROM recent() ORDER BY 1`)
	at := func(moment string, ids ...string) {
		t.Helper()
		now, err := time.Parse(time.RFC3339Nano, moment)
		if err != nil {
			t.Fatal(err)
		}
		h.tick(now.Sub(time.UnixMicro(h.nowMicros)))
		recent.want(t, ids...)
	}
	// The clocks go forward at 07:00 UTC, and a day is then 23 hours.
	at("2099-03-08T06:59:00.4Z", "1", "2", "3", "4", "5")
	at("2099-03-08T06:59:00.5Z", "2", "3", "4", "5")
	at("2099-03-08T07:00:00Z", "3", "4", "5")
	touched := h.touched
	for range 50 {
		h.tick(time.Second)
	}
	if h.touched != touched {
		t.Errorf("commits before anything was due reached the user %d times", h.touched-touched)
	}
	at("2099-03-08T08:00:00.2Z", "3", "4", "5")
	at("2099-03-08T08:00:00.25Z", "4", "5")
	// They go back at 06:00 UTC, and a row that had gone returns.
	at("2099-11-01T05:45:00Z", "5")
	at("2099-11-01T06:00:00Z", "4", "5")
	at("2099-11-01T06:30:00Z", "5")
	at("2099-11-01T07:30:00Z")
}
