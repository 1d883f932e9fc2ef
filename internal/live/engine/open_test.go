package engine

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/lab/testkit"
)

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
