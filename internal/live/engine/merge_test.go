package engine

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// heldBack is a sink whose backlog holds merged steps back while it is set. Like a real one, it drops a step that shows nothing.
type heldBack struct {
	*sink
	holding atomic.Bool
}

func (s *heldBack) Backlog() int {
	if s.holding.Load() {
		return maxBacklogBytes + 1
	}
	return 0
}

func (s *heldBack) Step(step *delivery.Step) {
	if len(step.Updates)+len(step.Resets)+len(step.Ends)+len(step.Stale) > 0 {
		s.sink.Step(step)
	}
}

func (h *harness) connectHeldBack(who delivery.Identity) (*client, *atomic.Bool) {
	c := h.newClient(who)
	c.sink = &sink{c}
	held := &heldBack{sink: c.sink}
	var err error
	if c.session, err = h.engine.Open(who, delivery.Options{Merge: true}, held); err != nil {
		h.t.Fatal(err)
	}
	return c, &held.holding
}

func TestChangesThatCancelOutAreCoveredByAPosition(t *testing.T) {
	for name, refreshed := range map[string]delivery.Identity{"the same claims": ann(`"x": 1`), "other claims": ann(`"x": 2`)} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour)
			c, holding := h.connectHeldBack(ann(`"x": 1`))
			c.subscribe(myNotes)
			holding.Store(true)
			first := h.commit(`INSERT INTO notes VALUES (2, 1)`)
			undone := h.commit(`DELETE FROM notes WHERE id = 2`)
			c.onRunner(func(r *runner, s *session) {
				r.reidentify(s, refresh{who: refreshed, asked: time.Now(), calls: 1})
				c.mu.Lock()
				defer c.mu.Unlock()
				if c.position < undone {
					t.Errorf("the span from %v has ended, and the client is still at %v", first, c.position)
				}
			})
			next := h.commit(`INSERT INTO notes VALUES (3, 1)`)
			holding.Store(false)
			h.eventually("the merged step comes", func() bool {
				h.commit(`INSERT INTO numbers SELECT count(*) FROM numbers`) // A merged step leaves when the log moves.
				return len(c.eventsOf(1)) == 2
			})
			if e := c.eventsOf(1)[1]; e.first != next {
				t.Errorf("the span starts at %v, want %v", e.first, next)
			}
		})
	}
}

func TestAStepNamesItsSpanThoughTheChangesCancelOut(t *testing.T) {
	h := newNotes(t, time.Hour)
	c, holding := h.connectHeldBack(ann(`"x": 1`))
	c.subscribe(myNotes)
	holding.Store(true)
	first := h.commit(`INSERT INTO notes VALUES (2, 1)`)
	h.commit(`DELETE FROM notes WHERE id = 2`)
	c.onRunner(func(_ *runner, s *session) {
		s.subscriptions[1].keep()
		if s.prepare(nil); s.step.First != first {
			t.Errorf("the span starts at %v, want %v", s.step.First, first)
		}
		s.step = delivery.Step{}
	})
}

func TestAMigrationFailsOneQueryWhileALargeResultIsHeldBack(t *testing.T) {
	h := newNotes(t, time.Hour, `INSERT INTO numbers SELECT generate_series(1, 9000)`, `UPDATE notes SET tier = 1`)
	c, holding := h.connectHeldBack(user(1))
	c.subscribe(`SELECT n FROM numbers ORDER BY n`)
	c.subscribe(`SELECT 1 / tier FROM notes`)
	holding.Store(true)
	first := h.commit(`DELETE FROM numbers WHERE n = 1`)
	h.commit(`DELETE FROM numbers WHERE n = 2`)
	migration := h.commit(`ALTER TABLE numbers ADD square int`, `DELETE FROM numbers WHERE n = 3`, `UPDATE notes SET tier = 0`)
	h.eventually("the step comes", func() bool { return len(c.eventsOf(2)) == 2 })
	if end := c.eventsOf(2)[1]; end.kind != "22012" || end.position != migration {
		t.Errorf("the failing query got %s at %v", end.kind, end.position)
	}
	events := c.eventsOf(1)
	if e := events[len(events)-1]; len(events) != 2 || e.first != first || e.position != migration || len(e.rows) != 8997 {
		t.Errorf("event %d spans %v to %v and leaves %d rows", len(events), e.first, e.position, len(e.rows))
	}
}
