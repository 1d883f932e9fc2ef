package engine

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// The bubble's clock stands still while anything works, so these tests sleep for what was measured on real nodes.

// slowCounter takes a millisecond for each commit that it counts, as routing one to 6,000 users does.
type slowCounter struct{ prometheus.Counter }

func (slowCounter) Inc() { time.Sleep(time.Millisecond) }

func TestABystanderDoesNotWaitForAHotRowsRouting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newItems(t, fewAreACrowd, time.Hour)
		h.engine.metrics.wideCommits = slowCounter{h.engine.metrics.wideCommits}
		bystander := h.connect(user(0))
		tag := bystander.subscribe(tagName(2))
		for n := range fewAreACrowd.wide {
			h.connect(user(1 + n)).subscribe(tagName(1))
		}
		h.eventually("all are on the shard", h.allSeated(1+fewAreACrowd.wide))
		var burst []entry.Commit
		for range 50 {
			burst = append(burst, h.db.Exec(bumpTag(1))...)
		}
		start := time.Now()
		h.engine.Advance(append(burst, h.db.Exec(bumpTag(2))...))
		bystander.awaitEvents(tag, 2)
		testkit.KnownBug(t, "known-55", tookOver(start, 10*time.Millisecond))
	})
}

func TestALostNodesUsersAreLiveWithinHalfASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const users, onHalfACore = 1333, 2 * 710 * time.Microsecond
		h := newNotes(t, time.Hour)
		h.engine.turns = newTurns(1)
		resumed := delivery.Resumed{
			Subscription: delivery.Subscription{ID: 1, SQL: allNumbers},
			Holds:        func(*delivery.Result) bool { time.Sleep(onHalfACore); return true },
		}
		resume := delivery.Resume{History: 1, Position: h.db.Store.Head(), Subscriptions: []delivery.Resumed{resumed}}
		h.commit(`INSERT INTO numbers VALUES (1)`)
		start, clients := time.Now(), make([]*client, users)
		for i := range clients {
			clients[i] = h.newClient(user(i))
			clients[i].results[1] = []string{"0"}
			clients[i].open(new(resume))
		}
		for _, c := range clients {
			c.awaitEvents(1, 1)
		}
		testkit.KnownBug(t, "known-57", tookOver(start, time.Second/2))
	})
}

func tookOver(start time.Time, limit time.Duration) error {
	if took := time.Since(start); took > limit {
		return fmt.Errorf("it took %v", took)
	}
	return nil
}
