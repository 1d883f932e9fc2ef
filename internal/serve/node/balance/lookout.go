package balance

import (
	"cmp"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/serve/gateway"
)

const (
	// A peer is silent after silentAfter, which is three of its statuses. One that was under pressure gets pressedSilentAfter.
	// One that has lately stalled and come back gets half as long again as that took, or its clients would leave it at each stall.
	silentAfter        = 300 * time.Millisecond
	pressedSilentAfter = 650 * time.Millisecond
	maxSilentAfter     = time.Second
	stallMemory        = 30 * time.Second
	// watchFor is how long a silence lasts before the spares for that peer are ended. Their clients have not come, so they still hear it.
	watchFor = 5 * time.Second
	// spareSlack allows for the clients that a peer has got since its last status.
	spareSlack = 16
)

// Lookout decides where a node's clients keep their spare links, and which of its peers are silent.
type Lookout struct {
	stalls map[protocol.NodeID]stall
}

type stall struct {
	// going is the silence so far, and longest counts until waryUntil.
	going, longest, waryUntil time.Duration
}

// Judge takes the node and its peers as they are now.
func (l *Lookout) Judge(now time.Duration, own member.Neighbour, peers []member.Neighbour) gateway.Spares {
	peers = slices.DeleteFunc(slices.Clone(peers), func(p member.Neighbour) bool { return p.Silence >= watchFor })
	heard := slices.DeleteFunc(slices.Clone(peers), func(p member.Neighbour) bool { return p.Silence >= silentAfter || p.Gone })
	// A node that hears few of its peers is more likely cut off itself.
	inTouch := 2*(1+len(heard)) >= 1+len(peers)
	ready := slices.DeleteFunc(heard, func(p member.Neighbour) bool { return !p.Load.Ready })
	elsewhere := slices.DeleteFunc(slices.Clone(ready), func(p member.Neighbour) bool { return p.Zone == own.Zone })

	spares := gateway.Spares{Offer: protocol.Offer{Node: protocol.NodeID(own.ID), From: protocol.Name(own.Load.Name)}, Watched: map[protocol.NodeID]gateway.Watched{}}
	backups := ready
	if len(elsewhere) > 0 {
		backups = elsewhere
	}
	roomy := slices.DeleteFunc(slices.Clone(backups), func(p member.Neighbour) bool { return !p.Load.Calm || !p.Load.TakesSpares })
	// Where few have room, all spares would go to them, and so would all the clients of a lost node.
	if spares.Offer.Keep = own.Load.Calm && len(roomy) > 0 && 2*len(roomy) >= len(backups); spares.Offer.Keep {
		backups = roomy
	}
	for _, p := range backups {
		spares.Backups = append(spares.Backups, protocol.Name(p.Load.Name))
	}

	withOwn := append(slices.Clone(ready), own)
	stalls := map[protocol.NodeID]stall{}
	for _, p := range peers {
		id := protocol.NodeID(p.ID)
		stalls[id] = l.stalls[id].after(now, p.Silence)
		limit := min(max(silentAfter, stalls[id].longest*3/2), maxSilentAfter)
		if !p.Load.Calm {
			limit = max(limit, pressedSilentAfter)
		}
		watched := gateway.Watched{Silent: p.Gone || inTouch && p.Silence >= limit}
		if own.Load.Ready {
			watched.Most = mostSpares(own, p, withOwn)
		}
		if !own.Load.Stopping {
			spares.Watched[id] = watched
		}
	}
	l.stalls = stalls
	return spares
}

// mostSpares is twice the node's share of a peer's clients, so that it would not get them all after the cluster has grown.
// It is zero if they should go to another zone.
func mostSpares(own, peer member.Neighbour, nodes []member.Neighbour) int {
	others, elsewhere := 0, 0
	for _, p := range nodes {
		if p.ID != peer.ID {
			others++
		}
		if p.Zone != peer.Zone {
			elsewhere++
		}
	}
	if elsewhere > 0 && own.Zone == peer.Zone {
		return 0
	}
	return 2*peer.Load.Connections/cmp.Or(elsewhere, others) + spareSlack
}

func (s stall) after(now, silence time.Duration) stall {
	if now >= s.waryUntil {
		s.longest = 0
	}
	if silence < s.going && s.going >= silentAfter {
		s.longest, s.waryUntil = max(s.longest, s.going), now+stallMemory
	}
	s.going = silence
	return s
}
