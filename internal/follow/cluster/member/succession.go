package member

import (
	"slices"
	"time"
)

// restartedSince is how much later a node must have started than another to count as restarted after it.
const restartedSince = 3 * time.Second

// serves reports whether a peer is ready for clients and means to stay so, as far as it has said.
func serves(p *peer) bool { return !p.Load.Known || p.Load.Ready && !p.Load.Stopping }

// nameSuccessors names the standby and the second. The standby keeps its place until another is better, since a new one needs time to warm up.
func (m *Member) nameSuccessors(peers []*peer) {
	r := m.reader
	able := slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return !m.sound(p) || p.Unfit || p.Disk.Backlogged })
	able = prefer(able, serves) // While nobody does, as when the reader is stuck, a standby is needed most.

	r.standby = keepOrPick(r.standby, lastStarted(elsewhere(nearest(able), m.zone)))
	able = slices.DeleteFunc(able, func(p *peer) bool { return p.address == r.standby })
	r.second = ""
	if r.standby != "" {
		// The second is for the loss of a zone, so there distance counts less.
		r.second = keepOrPick("", nearest(elsewhere(elsewhere(able, m.zone), m.peer(r.standby).Zone)))
	}
	if r.standby != "" || len(peers) == 0 {
		r.backedAt = m.awake
	}
}

// prefer gives the peers that pass a test, or all if none does.
func prefer(peers []*peer, test func(*peer) bool) []*peer {
	if !slices.ContainsFunc(peers, test) {
		return peers
	}
	return slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return !test(p) })
}

// unbeaten gives the peers that no other beats.
func unbeaten(peers []*peer, beats func(a, b *peer) bool) []*peer {
	return prefer(peers, func(b *peer) bool { return !slices.ContainsFunc(peers, func(a *peer) bool { return beats(a, b) }) })
}

func nearest(peers []*peer) []*peer {
	return unbeaten(peers, func(a, b *peer) bool { return muchNearer(a.Distance, b.Distance) })
}

// lastStarted gives those whose turn in a rolling restart is over, so that the lease moves once.
func lastStarted(peers []*peer) []*peer {
	return unbeaten(peers, func(a, b *peer) bool { return a.Stamp+restartedSince < b.Stamp })
}

func elsewhere(peers []*peer, zone string) []*peer {
	return prefer(peers, func(p *peer) bool { return p.Zone != zone })
}

func keepOrPick(current string, peers []*peer) string {
	if len(peers) == 0 {
		return ""
	}
	return prefer(peers, func(p *peer) bool { return p.address == current })[0].address
}
