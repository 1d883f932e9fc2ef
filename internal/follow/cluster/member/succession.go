package member

import (
	"slices"
	"time"
)

const (
	// restartedSince is how much later a node must have started than another to count as restarted after it.
	restartedSince = 3 * time.Second
	// benchFor keeps a standby whose troubles come and go from being named again each time.
	benchFor = 5 * time.Second
	weakCut  = 0.2
)

// serves reports whether a peer is ready for clients and means to stay so, as far as it has said.
func serves(p *peer) bool { return !p.Load.Known || p.Load.Ready && !p.Load.Stopping }

// hasCores reports whether a peer carries most of an equal share of the clients. All nodes wait for a reader that lacks cores.
func hasCores(p *peer) bool { return p.Load.Cut < weakCut }

// nameSuccessors names the standby and the second. The standby keeps its place until another is better, and has warmed up as its understudy.
func (m *Member) nameSuccessors(peers []*peer) {
	r := m.reader
	sound := slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return !m.sound(p) })
	able := func(p *peer) bool { return !p.Unfit && !p.Disk.Backlogged }

	// While nobody serves, as when the reader is stuck, a standby is needed most.
	candidates := prefer(slices.DeleteFunc(slices.Clone(sound), func(p *peer) bool { return !able(p) }), serves)
	candidates = prefer(candidates, func(p *peer) bool { return m.awake >= p.benchedUntil || p.address == r.standby })
	before := m.peer(r.standby)
	best := lastStarted(prefer(elsewhere(nearest(candidates), m.zone), hasCores))
	next := keepOrPick(r.standby, prefer(best, func(p *peer) bool { return p.address == r.standby || p.address == r.understudy }))
	r.understudy, r.second = "", ""
	switch {
	case next == r.standby:
	case slices.Contains(sound, before) && able(before) && m.peer(next).Cold:
		r.understudy = next
	default:
		r.standby = next
		if before != nil {
			before.benchedUntil = m.awake + benchFor
		}
	}
	if standby := m.peer(r.standby); standby != nil {
		// The second is for the loss of a zone, so there distance counts less.
		others := prefer(prefer(slices.DeleteFunc(sound, func(p *peer) bool { return p == standby }), able), serves)
		r.second = keepOrPick("", nearest(elsewhere(elsewhere(others, m.zone), standby.Zone)))
	}
	if r.standby != "" || len(peers) == 0 {
		r.backedAt = m.awake
	}
}

// cold reports whether a takeover by this node might reset those who depend on the roles, for want of a session that has watched them.
func (m *Member) cold() bool { return !m.polling() || m.candidacy.watchedFrom >= m.head.Position }

// AwaitsSuccessor reports whether this node is the reader, and the node that is to follow it is still warming up.
func (m *Member) AwaitsSuccessor() bool {
	r := m.reader
	if r == nil {
		return false
	}
	standby := m.peer(r.standby)
	return r.understudy != "" || standby != nil && standby.Cold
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
