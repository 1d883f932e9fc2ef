package engine

import (
	"bytes"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// mergeSpy looks at how a merged step was made.
type mergeSpy struct {
	*sink
	merged, inPool, diffs atomic.Int64
}

func (s *mergeSpy) Step(step *delivery.Step) {
	if len(step.Updates) > 0 {
		diffs := map[*delivery.Edit]bool{}
		for _, u := range step.Updates {
			diffs[&u.Edits[0]] = true
		}
		s.diffs.Store(int64(len(diffs)))
		if madeInPool() {
			s.inPool.Add(1)
		}
		s.merged.Add(1)
	}
	s.sink.Step(step)
}

func madeInPool() bool { return !bytes.Contains(debug.Stack(), []byte("(*runner).serve")) }

func TestACostlyMergedStepIsMadeOnceAndOutsideThePool(t *testing.T) {
	const copies = 20
	h := newNotes(t, time.Hour, `INSERT INTO numbers SELECT generate_series(1, 1000)`)
	c := h.newClient(user(1))
	c.sink = &sink{c}
	spy := &mergeSpy{sink: c.sink}
	var err error
	if c.session, err = h.engine.Open(c.who, delivery.Options{Merge: true}, spy); err != nil {
		t.Fatal(err)
	}
	for range copies {
		c.subscribe(`SELECT n FROM numbers ORDER BY n`)
	}
	for round := int64(1); round <= 2; round++ {
		h.eventually("the user is on its shard", h.allSeated(1))
		h.commit(`DELETE FROM numbers WHERE n < (SELECT min(n) + 100 FROM numbers)`)
		h.eventually("the merged step comes", func() bool {
			h.commit(`UPDATE notes SET tier = tier + 1`) // A merged step leaves when the log moves.
			return spy.merged.Load() == round
		})
	}
	c.sync()
	if events := c.eventsOf(copies); !slices.Equal(events[2].rows, events[0].rows[200:]) {
		t.Errorf("the result has %d rows", len(events[2].rows))
	}
	if spy.inPool.Load() > 0 || spy.diffs.Load() != 1 {
		t.Errorf("%d steps were made in the pool, and the last with %d diffs", spy.inPool.Load(), spy.diffs.Load())
	}
}
