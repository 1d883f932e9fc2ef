package balance

import "github.com/fanlight/fanlight/internal/follow/cluster/member"

const (
	// A node is short of its share by a part in startShort, and leastShort more.
	startShort, leastShort = 10, 50
	// One that has cut its share sheds clients while it is over by a part in shedShare, and leastShort more.
	shedShare = 30
)

// shares deals all clients out among the nodes that carry some, by their weights.
type shares struct {
	// whole is what falls to a weight of 1, and mean to each node if all weighed the same.
	whole, mean float64
}

// carries reports whether a node has a share. One that is late keeps it, or a node that joins overloaded ones would find no clients.
func carries(load member.Load) bool {
	return load.Ready || load.Connections > 0 && !load.Stopping
}

func sharesOf(own member.Load, peers []member.Load) shares {
	var total, weights, nodes float64
	add := func(load member.Load) {
		total += float64(load.Connections)
		if carries(load) {
			weights, nodes = weights+1-load.Cut, nodes+1
		}
	}
	add(own)
	for _, peer := range peers {
		add(peer)
	}
	if nodes == 0 {
		return shares{}
	}
	return shares{total / weights, total / nodes}
}

func (s shares) of(load member.Load) float64 { return s.whole * (1 - load.Cut) }

// short is negative for a node with more than its share.
func (s shares) short(load member.Load) float64 { return s.of(load) - float64(load.Connections) }

// slack is how far a node may be from its share before that matters.
func (s shares) slack(load member.Load) float64 { return s.of(load)/startShort + leastShort }

func (s shares) isShort(load member.Load) bool { return s.short(load) > s.slack(load) }

// isShedding reports whether a node has cut its share, and has more than that.
func (s shares) isShedding(load member.Load) bool {
	return carries(load) && load.Cut > 0 && -s.short(load) > s.of(load)/shedShare+leastShort
}

// grant is how many clients a second a peer can take. One of an earlier release does not say.
func (s shares) grant(peer member.Load) float64 {
	if peer.KnowsGrant || !peer.Calm {
		return peer.Grant
	}
	return s.firstGrant(peer)
}

// isUrgent reports whether a peer is late, and needs to be rid of clients.
func isUrgent(peer member.Load) bool { return peer.Urgent || peer.Overloaded && !peer.KnowsGrant }
