package engine

import (
	"errors"
	"fmt"
	"slices"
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

func TestARefreshOfAnUnreadClaimAfterAResumeIntoADoubt(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(ann(`"fva": 0`))
	notes := c.subscribe(myNotes)
	c.subscribe(allNumbers)
	h.setDoubt(aboutNames("notes"))
	h.commit(`INSERT INTO numbers VALUES (1)`)
	c.want(notes, "initial 1", "stale 1")
	c.disconnect()
	// Its cursor is from a node whose reader did not doubt this commit.
	c.mu.Lock()
	clear(c.stale)
	clear(c.bindings)
	c.mu.Unlock()
	c.resume()
	c.session.Reidentify(ann(`"fva": 1`))
	c.subscribe(`SELECT 1`)
	var wrong error
	if slices.ContainsFunc(c.eventsOf(notes), func(e event) bool { return e.kind == string(objectInUse) }) {
		wrong = errors.New("the stale result ended, though no policy has changed or reads that claim")
	}
	testkit.KnownBug(t, "promises-7", wrong)
}
