package bench

import (
	"testing"

	"github.com/fanlight/fanlight/client"
)

func TestBeingSentAwayByAStoppingNodeIsNoRefusal(t *testing.T) {
	u := &user{crowd: newCrowd(t.Context(), &Assignment{URLs: []string{"ws://node"}}), connected: true}
	tally := &u.crowd.tally
	u.onDisconnect(&client.Error{Code: "57P01"})
	if refused, lost := tally.refused.Load(), tally.disconnects.Load(); refused != 0 || lost != 1 {
		t.Errorf("a drained connection counts as %d refused and %d lost", refused, lost)
	}
	u.onDisconnect(&client.Error{Code: "57P01"}) // The node is still stopping when the client tries it again.
	u.onDisconnect(&client.Error{Code: "57P03"})
	if refused, lost := tally.refused.Load(), tally.disconnects.Load(); refused != 2 || lost != 1 {
		t.Errorf("after two refusals, %d count as refused and %d as lost", refused, lost)
	}
}
