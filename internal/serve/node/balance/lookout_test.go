package balance

import (
	"slices"
	"testing"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// neighbours gives a healthy node in each zone. The first has the id and the name 1.
func neighbours(zones ...string) (nodes []member.Neighbour) {
	for i, zone := range zones {
		load := member.Load{Known: true, Name: uint32(i + 1), Connections: 1000, Ready: true, Calm: true, TakesSpares: true}
		nodes = append(nodes, member.Neighbour{ID: uint32(i + 1), Zone: zone, Load: load})
	}
	return nodes
}

func TestSparesGoToAnotherZoneThatHasRoom(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(nodes []member.Neighbour)
		backups []protocol.Name
		keep    bool
	}{
		"all is well":            {func([]member.Neighbour) {}, []protocol.Name{3, 4}, true},
		"one is short of files":  {func(n []member.Neighbour) { n[2].Load.TakesSpares = false }, []protocol.Name{4}, true},
		"the others are pressed": {func(n []member.Neighbour) { n[2].Load.Calm, n[3].Load.Calm = false, false }, []protocol.Name{3, 4}, false},
		"this one is pressed":    {func(n []member.Neighbour) { n[0].Load.Calm = false }, []protocol.Name{3, 4}, false},
		"the other zone is lost": {func(n []member.Neighbour) { n[2].Gone, n[3].Silence = true, time.Second }, []protocol.Name{2}, true},
	} {
		nodes := neighbours("a", "a", "b", "b")
		test.change(nodes)
		if got := new(Lookout).Judge(0, nodes[0], nodes[1:]); !slices.Equal(got.Backups, test.backups) || got.Offer.Keep != test.keep {
			t.Errorf("%s: got %+v", name, got)
		}
	}
	nodes := neighbours("a", "a", "b", "c", "c")
	if got := new(Lookout).Judge(0, nodes[0], nodes[1:]).Watched; got[2].Most != 0 || got[3].Most != 516 {
		t.Errorf("it grants %+v, want none to its own zone, and twice its share to another", got)
	}
}

func TestAPeerIsSilentSoonerIfItWasSteady(t *testing.T) {
	const ms = time.Millisecond
	nodes, lookout := neighbours("", "", "", "", ""), new(Lookout)
	expect := func(now, silence time.Duration, want bool) {
		t.Helper()
		nodes[1].Silence = silence
		if got := lookout.Judge(now, nodes[0], nodes[1:]).Watched[2].Silent; got != want {
			t.Errorf("at %v, after a silence of %v: silent is %t", now, silence, got)
		}
	}
	expect(0, 250*ms, false)
	expect(0, 300*ms, true)
	expect(time.Second, 0, false)
	expect(2*time.Second, 400*ms, false) // It has stalled before.
	expect(2*time.Second, 450*ms, true)
	expect(3*time.Second, 0, false)
	expect(time.Minute, 300*ms, true)
	nodes[1].Load.Calm = false
	expect(time.Minute, 600*ms, false)
	nodes[2].Silence, nodes[3].Silence = time.Second, time.Second
	expect(time.Minute, 2*time.Second, false) // It is this node that is cut off.
}
