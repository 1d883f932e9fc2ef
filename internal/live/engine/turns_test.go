package engine

import (
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

func TestHeldBackSubscriptionsLeaveTurnsToOtherWork(t *testing.T) {
	turns := newTurns(3)
	turns.holdBack(priorityNew, true)
	turns.acquire(priorityNew)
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

func TestBegunWorkGoesFirstButDoesNotStarveNewSubscriptions(t *testing.T) {
	turns := newTurns(1)
	turns.acquire(priorityLive)
	queue := func(p priority) {
		for range 2 * newShare {
			turns.waiting[p] = append(turns.waiting[p], make(chan struct{}))
		}
	}
	queue(priorityNew)
	queue(priorityBegun)
	for range newShare {
		turns.release()
	}
	if fresh, begun := turns.queuedAt(priorityNew), turns.queuedAt(priorityBegun); fresh != 2*newShare-1 || begun != newShare+1 {
		t.Errorf("%d new and %d begun are left, want one turn in %d for the new", fresh, begun, newShare)
	}
}

func TestAUserWhoLeavesItsShardDoesNotWaitInTheQueueOfItsSubscription(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(user(1))
	notes := c.subscribe(myNotes)
	h.eventually("the user is on its shard", h.allAttached(1))
	turns := h.engine.turns
	for range turns.all {
		turns.acquire(priorityLive)
	}
	numbers := c.request(delivery.Subscription{SQL: "SELECT n FROM numbers"})
	h.commit("ALTER TABLE notes ADD COLUMN more int")
	h.eventually("it waits as a live user", func() bool { return turns.queuedAt(priorityLive) == 1 })
	for range turns.all {
		turns.release()
	}
	h.commit("INSERT INTO notes VALUES (2, 1)")
	c.want(numbers, "initial")
	if events := c.eventsOf(notes); len(events[len(events)-1].rows) != 2 {
		t.Errorf("the notes had %v", events)
	}
}
