package engine

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

func TestAResumeOfManySubscriptionsLetsOthersWork(t *testing.T) {
	h := newNotes(t, time.Hour)
	h.engine.turns = newTurns(1)
	c, other := h.newClient(user(1)), h.newClient(user(2))
	var checked atomic.Int64
	resume := &delivery.Resume{History: 1, Position: h.db.Store.Head()}
	for id := range uint32(1000) {
		resume.Subscriptions = append(resume.Subscriptions, delivery.Resumed{
			Subscription: delivery.Subscription{ID: id + 1, SQL: myNotes},
			Holds: func(*delivery.Result) bool { // It is as slow as the hash of a large result, until the other has been served.
				if len(other.eventsOf(1)) == 0 {
					checked.Add(1)
					time.Sleep(10 * time.Millisecond)
				}
				return true
			},
		})
	}
	c.open(resume)
	h.eventually("the resume has begun", func() bool { return checked.Load() > 0 })
	other.open(nil)
	if other.subscribe(myNotes); checked.Load() == 1000 {
		t.Error("another user waited for the whole resume")
	}
}
