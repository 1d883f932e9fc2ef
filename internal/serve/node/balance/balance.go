// Package balance decides whether a node is overloaded, whether it wants more clients, and how many of
// its own it should advise to move. It is pure: readings go in, and a Verdict comes out.
//
// A node's weight says what part of the clients it can carry, and its grant how fast it can take more. Both are its own
// to judge, and every wait counts in them. A node with more than its share advises clients within its peers' grants.
//
// Nothing here can flap, for three reasons. Each state has a gap between where it starts and where it
// ends. Clients move only to a node that is asking for them, and it stops asking at its share. And a
// node that has cut its share does not raise it for a long time.
package balance

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/cores"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/format/protocol"
)

// Every is how often a node takes a Reading.
const Every = 50 * time.Millisecond

const (
	// A node is pressed while its deliveries or its tables are this far behind. Tables are known to be
	// fresh only as of a heartbeat, so they get longer.
	pressedLag       = 50 * time.Millisecond
	pressedStaleness = 400 * time.Millisecond
	// A node is overloaded once its deliveries have been stale for overloadAfter, and until they are
	// within recoveredLag. One commit after a quiet time looks late for a moment.
	overloadAfter = 500 * time.Millisecond
	recoveredLag  = 500 * time.Millisecond
	// It sends clients away once that has lasted for fleeAfter, unless it gains at a pace that would end it within mendTime.
	fleeAfter, mendTime = 3 * time.Second, 10 * time.Second
	// It is overloaded too once its latest users are behind by lateTail, and until they are live again.
	lateTail = 10 * time.Second
	// With deliveries so late, idle clients are about to ask whether it lives.
	busyLag = 300 * time.Millisecond
	// A node whose tables turn stale while it hears its peers asks its clients to stay for this long. It is
	// usually only slow for a moment, and all its clients leaving at once would make the next nodes stale.
	patience = 8 * time.Second
	// A node is strained while it is pressed or has under strainedSpare of its cores to spare, and for strainFor after.
	strainedSpare = 0.15
	strainFor     = 2 * time.Second
)

// Reading is what a node knows at one moment.
type Reading struct {
	// Now is on any monotonic clock.
	Now time.Duration
	// Fresh says that the tables are, and that the node is not stopping. Staleness is their age.
	Fresh     bool
	Staleness time.Duration
	// Lag is how far deliveries are behind the tables, TailLag the same for the latest users, and MeanLag the mean over all.
	Lag, TailLag, MeanLag time.Duration
	// Owed is the bytes of the log that the mean user has yet to get. It may be left out while that user is live.
	Owed int64
	// Wait is how long clients that arrive have been waiting, for their handshakes or their resumes.
	Wait time.Duration
	// Advisable counts those of Connections that take advice.
	Connections, Advisable int
	// Full says that it has hardly a file left for more, and Collecting that it is marking its heap.
	Full, Collecting, Stopping bool
	// Cores is set once in MeasureEvery.
	Cores *cores.Use
	// Keyless says that it can sign nobody in.
	Keyless bool
	// Peers are those that the node hears, and Majority says that with it they are most that it knows.
	Peers    []member.Load
	Majority bool
}

// Verdict is what a node does until the next Reading.
type Verdict struct {
	// Load is for its peers.
	Load member.Load
	// Pressed says that the log and the connected users need the cores.
	Pressed    bool
	Overloaded bool
	// TurnAway says that newcomers are better off at another node.
	TurnAway bool
	// Hold says that a client which no other node could resume is better off here.
	Hold bool
	// Standing has a pong's flags besides protocol.Ready.
	Standing protocol.Standing
	// Advice has one for each client that should get some now.
	Advice []protocol.Advice
	// ShutsOut says that some node has lately had no files for clients, so they may be on their way for long.
	ShutsOut bool
	// HandedOver says that a stopping node should now send away the clients that it still has.
	HandedOver bool
}

// Balancer is one node's state. Only its exported fields must be set.
type Balancer struct {
	Name protocol.Name
	// History is how far back a client can resume.
	History time.Duration
	// DrainTime is how long a stopping node may take to be rid of its clients.
	DrainTime time.Duration

	handOver   *handOver
	weight     weight
	intake     intake
	trend      trend
	last       time.Duration
	overloaded bool
	// timelyAt is when the node's deliveries were last not stale, and lateAt when they were last noticeably late.
	timelyAt, lateAt time.Duration
	// soundAt is when it was last not overloaded, and worst its longest lag since.
	soundAt time.Duration
	worst   backlog
	// patientUntil is patience after the tables were last fresh, and strainedUntil is strainFor after it was last strained.
	patientUntil, strainedUntil time.Duration
	// shutUntil is patience after a node was last full.
	shutUntil time.Duration
	// owed is the clients that it should have advised to go to each peer, which is less than one.
	owed map[uint32]float64
}

// Judge takes the next Reading.
func (b *Balancer) Judge(r Reading) Verdict {
	elapsed := min(r.Now-b.last, 4*Every)
	b.last = r.Now
	b.judgeLateness(r)
	v := Verdict{Pressed: r.Lag > pressedLag || r.Staleness > pressedStaleness, Overloaded: b.overloaded}
	v.Load = member.Load{Known: true, Name: uint32(b.Name), Connections: r.Connections, Ready: r.Fresh && !b.overloaded && !r.Keyless, Stopping: r.Stopping, Overloaded: b.overloaded, Full: r.Full}
	v.Load.Calm = v.Load.Ready && !v.Pressed && r.TailLag < protocol.StaleAfter && r.Wait < swampedWait
	v.Hold = b.trend.isWorthWaiting(r, b.History) || v.Load.Ready

	// Only a calm node is worth leaving for. When the log itself is late, all hover around being ready.
	spare := haveSpare(r.Peers)
	v.TurnAway = b.overloaded && spare
	if r.Fresh {
		b.patientUntil = r.Now + patience
	}
	if r.Full || slices.ContainsFunc(r.Peers, func(peer member.Load) bool { return peer.Full }) {
		b.shutUntil = r.Now + patience
	}
	v.ShutsOut = r.Now < b.shutUntil
	allKnown := !slices.ContainsFunc(r.Peers, func(peer member.Load) bool { return !peer.Known })
	if r.Majority && allKnown && (!spare || r.Now < b.patientUntil) {
		v.Standing |= protocol.Stay
	}
	if v.Standing&protocol.Stay != 0 && max(r.Lag, r.TailLag) > busyLag && !r.Stopping {
		v.Standing |= protocol.Busy
	}

	flees := v.TurnAway && b.isOverloadLasting(r)
	b.judgeWeight(r, elapsed, flees, &v)
	all := sharesOf(v.Load, r.Peers)
	v.Load.Urgent = flees || all.isShedding(v.Load) && r.Now < min(b.weight.cutAt+settleTime, b.lateAt+strainFor)
	b.intake.judge(r, elapsed, all, b.weight.hasSurplus, &v)
	switch {
	case r.Stopping:
		b.judgeStop(r, elapsed, all, &v)
	case v.Load.Urgent:
		v.Advice = b.advise(r, all.shed(v.Load, r), elapsed)
	case !anyStopping(r.Peers):
		v.Advice = b.advise(r, all.give(v.Load, r.Peers), elapsed)
	}
	return v
}

// judgeWeight says in a verdict how the node stands for cores, and what it makes of that.
func (b *Balancer) judgeWeight(r Reading, elapsed time.Duration, flees bool, v *Verdict) {
	w := &b.weight
	v.Load.Cut = w.cut
	all := sharesOf(v.Load, r.Peers)
	w.noteLag(r.Lag, elapsed)
	if r.Cores != nil {
		w.judge(r, v.Load, all)
	}
	switch {
	case flees && r.Connections > leastShort:
		w.lower(r.Now, float64(r.Connections)/all.of(v.Load))
	case !r.Fresh || b.intake.asking && r.Now >= b.strainedUntil:
		w.forget() // Catching up and filling up take cores too, but only for a while.
	}
	if v.Pressed || w.last.Known && w.last.Spare < strainedSpare {
		b.strainedUntil = r.Now + strainFor
	}
	v.Load.Cut, v.Load.KnowsSpare, v.Load.Spare, v.Load.Delay, v.Load.Strained = w.cut, w.last.Known, w.last.Spare, w.delay, r.Now < b.strainedUntil
}

func (b *Balancer) judgeLateness(r Reading) {
	if r.Lag < protocol.StaleAfter && r.TailLag < lateTail || !r.Fresh { // Catching up with the log is not the clients' doing.
		b.timelyAt = r.Now
	}
	b.overloaded = r.Now-b.timelyAt >= overloadAfter || b.overloaded && (r.Lag > recoveredLag || r.TailLag > protocol.StaleAfter)
	if r.Lag > noticedLag || r.Staleness > pressedStaleness {
		b.lateAt = r.Now
	}
	if !b.overloaded {
		b.soundAt = r.Now
	}
	if lag := max(r.Lag, r.TailLag); !b.overloaded || lag >= b.worst.lag {
		b.worst = backlog{at: r.Now, lag: lag}
	}
}

// isOverloadLasting reports whether an overload will not soon end by itself, as one does that a collection has caused.
func (b *Balancer) isOverloadLasting(r Reading) bool {
	mended := (r.Now - b.worst.at).Seconds() / mendTime.Seconds()
	return r.Now-b.soundAt >= fleeAfter && max(r.Lag, r.TailLag).Seconds() >= b.worst.lag.Seconds()*(1-mended)
}

// haveSpare reports whether at least half of some peers are calm.
func haveSpare(peers []member.Load) bool {
	calm := 0
	for _, peer := range peers {
		if peer.Calm {
			calm++
		}
	}
	return calm > 0 && 2*calm >= len(peers)
}
