package engine

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// withoutCohorts is for tests whose sinks block, as no real one does. That would hold up a whole cohort.
func withoutCohorts(p pace) pace {
	p.cohortTime = 0
	return p
}

// unwritten is a connection that counts, with the others, the steps that wait for a flush.
type unwritten struct {
	*sink
	own       int64
	all, most *atomic.Int64
}

func (u *unwritten) Step(step *delivery.Step) {
	if len(step.Updates) > 0 {
		u.own++
		u.most.Store(max(u.most.Load(), u.all.Add(1)))
	}
	u.sink.Step(step)
}

func (u *unwritten) Flush(history lsn.History, position lsn.Position, commitMicros int64) {
	u.all.Add(-u.own)
	u.own = 0
	u.sink.Flush(history, position, commitMicros)
}

// The bubble's clock stands still while anything works, so only its size or an empty pool ends a cohort.
func TestAWorkerWritesItsVisitsTogetherAndLeavesNoneUnwritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oneWorker := usualPace
		oneWorker.visitsPerWorker = 1000
		h := newItems(t, oneWorker, time.Hour)
		var all, most atomic.Int64
		var clients []*client
		for n := range maxCohort + 10 {
			clients = append(clients, h.connectThrough(user(n), func(s *sink) delivery.Sink { return &unwritten{sink: s, all: &all, most: &most} }))
			clients[n].subscribe(tagName(1 + n))
			if n%10 == 5 {
				clients[n].subscribe(firstItem)
			}
			synctest.Wait()
		}
		h.commit("UPDATE tags SET name = 0 WHERE id > 1")
		synctest.Wait()
		if most.Load() != maxCohort || all.Load() != 0 {
			t.Errorf("up to %d steps have waited for a write, and %d still do", most.Load(), all.Load())
		}

		h.commit("ALTER TABLE items ENABLE ROW LEVEL SECURITY") // The worker leaves the pool with each of that table's readers.
		synctest.Wait()
		h.commit("UPDATE tags SET name = -id WHERE id > 1")
		synctest.Wait()
		for n, c := range clients[1:] {
			c.want(1, fmt.Sprint("initial ", n+2), "update 0", fmt.Sprint("update ", -n-2))
		}
	})
}
