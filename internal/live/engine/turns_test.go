package engine

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestHeldBackSubscriptionsLeaveTurnsToOtherWork(t *testing.T) {
	turns := newTurns(3)
	turns.holdBack(priorityNew, true)
	turns.acquire(priorityNew, 0, 0)
	turns.takenAt[priorityNew] = clock() + time.Hour // The gap never passes.
	if turns.take(priorityNew) || !turns.take(priorityResume) {
		t.Error("a resume and no second subscription must get a turn")
	}
	if turns.holdBack(priorityNew, false); !turns.take(priorityNew) {
		t.Error("a subscription is still held back")
	}
}

func TestAResumeDoesNotWaitForABusyShard(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	c.subscribe(myNotes)
	h.eventually("the user is on its shard", h.allAttached(1))
	ep := h.engine.current.Load()
	sc := ep.newScope(user(2).Context)
	sc.at = ep.log.Head()
	sc.shard.mu.Lock()
	defer sc.shard.mu.Unlock()
	if newRunner(sc, priorityResume).takeBack(); !sc.shard.attach(sc, 0) {
		t.Fatal("a scope at the head was not taken")
	}
	sc.shard.takeArrivals(sc.at.Position + 1)
	if sc.slot == detached {
		t.Error("the scope is no member")
	}
	late := ep.newScope(user(3).Context)
	if late.at = sc.at; sc.shard.attach(late, 0) {
		t.Error("a scope that lacks the shard's batch was taken")
	}
}

// Runners that wake together each find the turn free. They must come to wait for it, and not in Go's own
// queue, where a ping or the log's reader would wait for a slice of each.
func TestACrowdOfRunnersWaitsForTurnsAndNotForTheCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd = 200
	for range 20 { // One that is preempted makes the rest queue, and so hides the fault.
		ep := &epoch{Engine: &Engine{turns: newTurns(1)}}
		var all sync.WaitGroup
		var unqueued atomic.Int64
		for range crowd {
			all.Go(func() {
				r := newRunner(&scope{epoch: ep}, priorityLive)
				r.takeTurn()
				defer r.endTurn()
				if ep.turns.queued() == 0 {
					unqueued.Add(1)
				}
				r.turnSince -= 2 * timeSlice
				r.pause()
			})
		}
		if all.Wait(); unqueued.Load() > crowd/2 {
			t.Fatalf("%d of %d runners had their first slice while nobody waited for a turn", unqueued.Load(), crowd)
		}
	}
}
