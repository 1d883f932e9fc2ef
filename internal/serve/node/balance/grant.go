package balance

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// The receiver decides whether clients move, and how fast, whatever the state of the others. It does not know what a resume
// costs. So it grants somewhat more than has lately arrived, and nothing while arrivals wait. See journal/grants.md.

const (
	// It grants nothing once arrivals wait for grantWait. Those who are on their way for followTime still find room, until they would wait for swampedWait.
	grantWait, swampedWait = 75 * time.Millisecond, 300 * time.Millisecond
	// followTime is how long a client may take to follow advice.
	followTime = time.Second
	// A first grant would fill the node in grantTime, and is leastGrant more.
	grantTime, leastGrant = 20 * time.Second, 10
	// To that it adds the rate at which it grew within about growthTime, times grantGain, or strainedGain.
	growthTime              = 500 * time.Millisecond
	grantGain, strainedGain = 1.1, 0.5

	// A node asks for clients once it has been short of its share for shortAfter, and until it is within a part in stopShort.
	shortAfter, stopShort = 2 * time.Second, 50
	// It is crowded with a part in crowdShare more than the mean, unless it spares roomySpare of its cores.
	crowdShare, roomySpare = 5, 0.4
)

// intake is a node's state as a receiver of clients.
type intake struct {
	asking bool
	// filledAt is when it was last not short of clients, and invitedUntil is followTime after it last had room.
	filledAt, invitedUntil time.Duration
	// growth is in clients a second.
	connections int
	growth      float64
}

// judge says in a verdict what the node grants, and whether it has room. It has a surplus if it could carry more than its weight says.
func (in *intake) judge(r Reading, elapsed time.Duration, all shares, surplus bool, v *Verdict) {
	own := &v.Load
	in.judgeShortage(r.Now, *own, all)
	in.growth += (float64(r.Connections-in.connections) - in.growth*elapsed.Seconds()) / growthTime.Seconds()
	in.connections, own.KnowsGrant = r.Connections, true
	// A collection costs by the clients, and needs the spare cores.
	if own.Calm && r.Wait < grantWait && !r.Full && !r.Collecting {
		gain := grantGain
		if own.Strained {
			gain = strainedGain
		}
		own.Grant = all.firstGrant(*own) + gain*max(in.growth, 0)
	}

	wants := all.wantsMore(*own, r.Peers, in.asking, surplus)
	own.Room = wants && own.Grant > 0
	if anyStopping(r.Peers) { // Its clients must go somewhere.
		wants = own.Ready && !r.Full
		own.Room = wants && (own.Grant > 0 || !slices.ContainsFunc(r.Peers, func(peer member.Load) bool { return peer.Room && all.grant(peer) > 0 }))
	}
	if own.Room {
		in.invitedUntil = r.Now + followTime
	}
	if own.Room || wants && r.Now < in.invitedUntil && own.Ready && !r.Full && max(r.Wait, r.Lag) < swampedWait {
		v.Standing |= protocol.Room
	}
}

func (in *intake) judgeShortage(now time.Duration, own member.Load, all shares) {
	short := all.isShort(own)
	if in.asking {
		short = all.short(own) > all.of(own)/stopShort+1
	}
	if !own.Ready || !short {
		in.filledAt = now
	}
	in.asking = now-in.filledAt >= shortAfter
}

func (s shares) firstGrant(load member.Load) float64 {
	return s.of(load)/grantTime.Seconds() + leastGrant
}

// wantsMore reports whether a node should take clients, if it can.
func (s shares) wantsMore(own member.Load, peers []member.Load, asking, surplus bool) bool {
	short := s.short(own)
	if slices.ContainsFunc(peers, isUrgent) {
		if !own.KnowsSpare {
			return short > 0 || own.Cut == 0 && short > -s.slack(own)
		}
		return short > 0 || surplus || own.Cut == 0 && own.Spare > ampleSpare-cutGap
	}
	crowded := float64(own.Connections) > s.mean+s.mean/crowdShare+leastShort && own.KnowsSpare && own.Spare < roomySpare
	// Dealt out among many, the clients that a peer sheds leave none short enough to ask.
	return !crowded && (asking || short > 0 && slices.ContainsFunc(peers, s.isShedding))
}
