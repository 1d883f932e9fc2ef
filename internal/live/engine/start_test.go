package engine

import (
	"strings"
	"testing"
	"time"
)

func TestACongestedNodeStartsOnlySmallResults(t *testing.T) {
	const large = `SELECT repeat('x', 200000) FROM notes`
	h := newNotes(t, time.Hour)
	c, refreshing := h.connect(user(1)), h.connect(user(2))
	refreshing.subscribe(large)
	h.congested.Store(true)
	c.want(c.subscribe(large), "53000")
	c.want(c.subscribe(myNotes), "initial 1")
	refreshing.session.Reidentify(user(3))
	h.eventually("the client that is due a large reset is sent away", refreshing.refused)
	h.makesRoom.Store(true)
	c.want(c.subscribe(large), "initial "+strings.Repeat("x", 200000))
}
