package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/live/delivery"
)

// The subscribe waits for its position. The refresh that passes it comes after a revocation that is still on its way.
func TestASubscriptionThatARefreshPassesHoldsTheCommitsBeforeTheRefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newNotes(t, time.Hour)
		c := h.connect(user(2))
		id := c.request(delivery.Subscription{SQL: myNotes, After: h.db.Store.Head() + 1})
		h.provenAt.Store(new(time.Now()))
		time.Sleep(time.Second / 2)
		c.session.Reidentify(user(1))
		synctest.Wait()
		h.commit(`INSERT INTO numbers VALUES (1)`)
		time.Sleep(time.Second / 2)
		h.commit(`DELETE FROM notes`)
		h.provenAt.Store(new(time.Now()))
		time.Sleep(time.Second / 2)
		h.commit(`INSERT INTO numbers VALUES (2)`)
		c.want(id, "initial")
	})
}

// A visitor signs in and subscribes while it is due to move. The query must not run as the visitor's.
func TestAMoveTakesNoSubscribePastARefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newNotes(t, time.Hour)
		c := h.connect(visitor())
		s := c.session.(*session)
		var id uint32
		s.enqueue(priorityLive, func(*runner) {
			s.stepAside()
			s.enqueue(priorityLive, func(r *runner) { r.attendAll() }) // A busy runner does so between commands.
			s.Reidentify(user(1))
			id = c.request(delivery.Subscription{SQL: myNotes})
		})
		synctest.Wait()
		c.want(id, "initial 1")
	})
}

// On a starved node, any amount of time may pass before a runner's first command.
func TestARunnerThatStartsLateCatchesUpBeforeItServesThoseWhoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newNotes(t, time.Hour)
		h.engine.pace.serveTime = -1
		c := h.connect(user(1))
		id := c.request(delivery.Subscription{SQL: myNotes, After: h.db.Store.Head() + 1})
		synctest.Wait()
		h.commit(`INSERT INTO numbers VALUES (1)`)
		c.want(id, "initial 1")
	})
}
