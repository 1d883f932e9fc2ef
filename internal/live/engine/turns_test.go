package engine

import (
	"math"
	"testing"
	"time"
)

func TestHeldBackSubscriptionsLeaveTurnsToOtherWork(t *testing.T) {
	turns := newTurns(3)
	turns.holdBack(true)
	turns.acquire(priorityNew)
	turns.newAt = clock() + time.Duration(math.MaxInt64)/2 // The gap never passes.
	if turns.take(priorityNew) || !turns.take(priorityResume) {
		t.Error("a resume and no second subscription must get a turn")
	}
	if turns.holdBack(false); !turns.take(priorityNew) {
		t.Error("a subscription is still held back")
	}
}
