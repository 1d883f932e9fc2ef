package window

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/entry"
)

// tick is a commit that changes nothing, some time after the harness's last.
func (h *harness) tick(after time.Duration) {
	h.apply(entry.Commit{Position: h.pin.Position(), NowMicros: h.pass.NowMicros + after.Microseconds()})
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
	if h.closeAll(); len(h.router.timers) > 0 {
		t.Error("a closed window still waits for a time")
	}
}
