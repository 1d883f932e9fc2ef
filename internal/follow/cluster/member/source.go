package member

import (
	"cmp"
	"math"
	"slices"
)

const (
	// slowFetch, in bytes a second since its start, is the rate below which another peer is tried for a checkpoint or a large batch.
	// So little has then arrived that starting again costs little.
	slowFetch = 2 << 20
	// muchFaster is how many times faster a peer must have been for a fetch to go back to it.
	muchFaster = 2
)

// Fetched reports how many bytes a Receiving was for.
func (m *Member) Fetched(id uint64, bytes int) {
	if f := &m.feed; id == f.ID {
		if f.fetched == 0 {
			f.fetchedFrom = m.awake
		}
		f.fetched += int64(bytes)
	}
}

// sources gives the peers whose checkpoint would help.
func (m *Member) sources() []*peer {
	return m.livePeers(func(p *peer) bool {
		return m.hasHistory(p) && (p.History != m.history || p.Head > m.head.Position) && m.retold.isWithin(p.History, p.Head)
	})
}

// rateOf hopes for the best of a peer that has not been found slow, unless it has just failed.
func (m *Member) rateOf(p *peer) float64 {
	if m.awake < p.shunUntil {
		return 0
	}
	return cmp.Or(m.relay.rates[p.address], math.Inf(1))
}

func (m *Member) fastest(peers []*peer) []*peer {
	var best float64
	for _, p := range peers {
		best = max(best, m.rateOf(p))
	}
	return slices.DeleteFunc(peers, func(p *peer) bool { return m.rateOf(p) < best })
}

// leavesSlowSource reports whether to try another of some peers, and notes this one's rate if so. It leaves each at most once.
// So where all links are slow, the node settles on the best.
func (m *Member) leavesSlowSource(sources []*peer) bool {
	f, r := &m.feed, &m.relay
	lasted := f.activeAt - f.fetchedFrom
	if _, left := r.rates[f.Peer]; left || f.fetched == 0 || lasted < transferFor {
		return false
	}
	rate := float64(f.fetched) / lasted.Seconds()
	better := func(p *peer) bool { return p.address != f.Peer && m.rateOf(p) > muchFaster*rate }
	if rate >= slowFetch || !slices.ContainsFunc(sources, better) {
		return false
	}
	m.logger.Info("a peer sends slowly, so another is tried", "peer", f.Peer, "bytes_per_s", int64(rate))
	if r.rates == nil {
		r.rates = map[string]float64{}
	}
	r.rates[f.Peer] = rate
	return true
}
