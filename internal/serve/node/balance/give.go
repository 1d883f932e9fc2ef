package balance

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

const (
	// A calm node gives clients at the rate that would fill a peer in fillTime, and near its share, that of a fillEnd.
	// One that is not calm goes by the grant, and by hastyEnd.
	fillTime, fillEnd, hastyEnd = 30 * time.Second, 2 * time.Second, time.Second
	// An overloaded node sheds its clients at the rate that would take shedTime for all, so that it stops at about as many as it can carry.
	shedTime = 10 * time.Second
)

// flow is the rate at which a node advises clients to go to a peer.
type flow struct {
	to        member.Load
	perSecond float64
}

// give finds the peers that ask for clients, and this node's part of the rate at which they get them.
// Nodes give in proportion to what they have beyond their shares.
func (s shares) give(own member.Load, peers []member.Load) (flows []flow) {
	excess := -s.short(own)
	if excess <= 0 {
		return nil
	}
	allExcess := excess
	for _, peer := range peers {
		if carries(peer) {
			allExcess += max(-s.short(peer), 0)
		}
	}
	for _, peer := range peers {
		if short := s.short(peer); peer.Room && short > 0 {
			wanted := short / hastyEnd.Seconds()
			if own.Calm {
				wanted = min(s.of(peer)/fillTime.Seconds(), short/fillEnd.Seconds())
			}
			flows = append(flows, flow{peer, min(wanted, s.grant(peer)) * excess / allExcess})
		}
	}
	return flows
}

// shed is give for a node in trouble, which cannot wait until peers are short of their shares.
// Clients that are stale go to any node that is ready.
func (s shares) shed(own member.Load, r Reading) []flow {
	peers, stale := r.Peers, max(r.Lag, r.TailLag) > protocol.StaleAfter
	perSecond := -s.short(own) / hastyEnd.Seconds()
	if own.Overloaded {
		perSecond = max(perSecond, float64(own.Connections)/shedTime.Seconds(), 1)
	}
	takers := slices.DeleteFunc(slices.Clone(peers), func(peer member.Load) bool { return s.grant(peer) == 0 || !peer.Room && !stale })
	if perSecond <= 0 || len(takers) == 0 {
		return nil
	}
	sharing := 1.0
	for _, peer := range peers {
		if isUrgent(peer) {
			sharing++
		}
	}
	return s.spread(min(perSecond, s.granted(takers)/sharing), takers, hastyEnd.Seconds())
}

func (s shares) granted(peers []member.Load) (perSecond float64) {
	for _, peer := range peers {
		perSecond += s.grant(peer)
	}
	return perSecond
}

// spread deals a rate out among some peers. Those that would reach their shares within so many seconds come first, as far as
// their grants go. What they cannot take goes to all, by what is left of their grants.
func (s shares) spread(perSecond float64, peers []member.Load, seconds float64) []flow {
	var first, unused float64
	flows := make([]flow, len(peers))
	for i, peer := range peers {
		flows[i] = flow{peer, min(s.grant(peer), max(s.short(peer), 0)/seconds)}
		first, unused = first+flows[i].perSecond, unused+s.grant(peer)-flows[i].perSecond
	}
	for i := range flows {
		switch f := &flows[i]; {
		case first >= perSecond:
			f.perSecond *= perSecond / first
		case first+unused >= perSecond:
			f.perSecond += (perSecond - first) * (s.grant(f.to) - f.perSecond) / unused
		default: // A stopping node cannot wait, so all take the same beyond their grants.
			f.perSecond = s.grant(f.to) + (perSecond-first-unused)/float64(len(flows))
		}
	}
	return flows
}

// advise gives the advice that is due after some time.
func (b *Balancer) advise(r Reading, flows []flow, elapsed time.Duration) (advice []protocol.Advice) {
	if len(flows) == 0 {
		return nil
	}
	if b.owed == nil {
		b.owed = map[uint32]float64{}
	}
	looks := 1 + len(r.Peers)/len(flows)
	if r.Stopping {
		looks = 2 * len(r.Peers)
	}
	for _, f := range flows {
		owed := b.owed[f.to.Name] + f.perSecond*elapsed.Seconds()
		for ; owed >= 1; owed-- {
			advice = append(advice, protocol.Advice{From: b.Name, To: protocol.Name(f.to.Name), Looks: looks})
		}
		b.owed[f.to.Name] = owed
	}
	return advice
}
