package engine

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestOneUsersLongQueriesLeaveRoomForAnothers(t *testing.T) {
	h := newNotes(t, time.Hour)
	h.engine.config.Limits.NodeBytes = largePlansShare * 1 << 20
	greedy, other := h.connect(user(1)), h.connect(user(2))
	for name := range 8 {
		greedy.subscribe(longQuery(name))
	}
	var wrong error
	if kind := other.eventsOf(other.subscribe(longQuery(8)))[0].kind; kind != "initial" {
		wrong = fmt.Errorf("the other user's first long query got %s", kind)
	}
	testkit.KnownBug(t, "stress-9", wrong)
}

func TestAVisitorsFirstCostlyCommitHoldsUpNoStranger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newNotes(t, time.Hour)
		costly, stranger := h.connect(visitor()), h.connect(visitor())
		costly.subscribe(`SELECT count(*) FROM numbers WHERE md5(repeat(n::text, 100000)) <> ''`)
		stranger.subscribe(myNotes)
		var wrong error
		if costly.scope() == stranger.scope() {
			wrong = errors.New("one goroutine will apply the next commit for both")
		}
		testkit.KnownBug(t, "stress-7", wrong)
	})
}
