// Package balance decides whether a node is overloaded, whether it wants more clients, and how many of
// its own it should advise to move. It is pure: readings go in, and a Verdict comes out.
//
// Nothing here can flap, for three reasons. Each state has a gap between where it starts and where it
// ends. Clients move only to a node that is asking for them, and it stops asking at its share. And a
// node that was overloaded, or has cut its share, does not ask for a long time.
package balance

import (
	"math/rand/v2"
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
	// waryFor is how long it then asks for no clients.
	waryFor = 5 * time.Minute
	// It sheds its clients at the rate that would take shedTime for all, so that it stops at about as
	// many as it can carry, and does not sink the next node with them.
	shedTime = 10 * time.Second
	// trendTime is how long it watches its backlog to tell whether it is catching up.
	trendTime = 3 * time.Second

	// A node asks for clients once it has been short of its share for shortAfter, by a part in startShort
	// and leastShort more. It stops within a part in stopShort.
	shortAfter = 2 * time.Second
	startShort = 10
	leastShort = 50
	stopShort  = 50
	// One that has cut its share sheds clients while it is over by a part in shedShare, and leastShort more.
	// It does so lateHaste times as fast while it is pressed.
	shedShare, lateHaste = 30, 2
	// A node gets them at the rate that would fill it in fillTime, and near its share, that of a fillEnd.
	fillTime = 30 * time.Second
	fillEnd  = 2 * time.Second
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
	// Advised is how many clients get Advice now.
	Advised int
	Advice  protocol.Advice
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

	handOver           *handOver
	weight             weight
	last               time.Duration
	overloaded, asking bool
	// timelyAt and filledAt are when the node was last neither late, nor short of clients.
	timelyAt, filledAt, waryUntil time.Duration
	// patientUntil is patience after the tables were last fresh, and strainedUntil is strainFor after it was last strained.
	patientUntil, strainedUntil time.Duration
	// owed is the clients that it should have advised, which is less than one.
	owed float64
	// backlogs has the readings of the last trendTime.
	backlogs []backlog
}

// backlog is how far the mean user was behind the primary at some time.
type backlog struct {
	at, behind time.Duration
}

// Judge takes the next Reading.
func (b *Balancer) Judge(r Reading) Verdict {
	elapsed := min(r.Now-b.last, 4*Every)
	b.last = r.Now
	b.judgeLateness(r)
	v := Verdict{Pressed: r.Lag > pressedLag || r.Staleness > pressedStaleness, Overloaded: b.overloaded}
	v.Load = member.Load{Known: true, Name: uint32(b.Name), Connections: r.Connections, Ready: r.Fresh && !b.overloaded && !r.Keyless, Stopping: r.Stopping, Overloaded: b.overloaded}
	v.Load.Calm = v.Load.Ready && !v.Pressed && r.TailLag < protocol.StaleAfter
	v.Hold = b.catchesUp(r) || v.Load.Ready

	// Only a calm node is worth leaving for. When the log itself is late, all hover around being ready.
	var ready, calm []member.Load
	allKnown := true
	for _, peer := range r.Peers {
		allKnown = allKnown && peer.Known
		if peer.Ready {
			ready = append(ready, peer)
		}
		if peer.Calm {
			calm = append(calm, peer)
		}
	}
	all := b.judgeShare(r, ready, &v)
	if r.Fresh {
		b.patientUntil = r.Now + patience
	}
	// A move costs far more than a second's deliveries. Where most nodes are pressed, moves would sink the rest.
	spare := haveSpare(r.Peers)
	if r.Majority && allKnown && (!spare || r.Now < b.patientUntil) {
		v.Standing |= protocol.Stay
	}
	if v.Standing&protocol.Stay != 0 && max(r.Lag, r.TailLag) > busyLag && !r.Stopping {
		v.Standing |= protocol.Busy
	}
	v.TurnAway = b.overloaded && spare
	if r.Stopping {
		b.judgeStop(r, elapsed, &v)
		return v
	}

	var targets []member.Load
	var perSecond float64
	if v.TurnAway {
		targets, perSecond = calm, max(float64(r.Connections)/shedTime.Seconds(), 1)
	} else if v.Load.Ready && spare && !anyStopping(r.Peers) {
		targets, perSecond = give(v.Load, ready, all)
		if v.Pressed && all.isShedding(v.Load) {
			perSecond *= lateHaste
		}
	}
	if b.owed += perSecond * elapsed.Seconds(); b.owed >= 1 && len(targets) > 0 {
		v.Advised = int(b.owed)
		b.owed -= float64(v.Advised)
		to := targets[rand.IntN(len(targets))]
		v.Advice = protocol.Advice{From: b.Name, To: protocol.Name(to.Name), Looks: 1 + len(r.Peers)/len(targets)}
	}
	return v
}

// judgeShare says in a verdict how the node stands for cores, and whether it has room. It gives the shares of the ready nodes.
func (b *Balancer) judgeShare(r Reading, ready []member.Load, v *Verdict) shares {
	own := member.Load{Ready: true, Connections: r.Connections, Cut: b.weight.cut}
	all := sharesOf(append(slices.Clip(ready), own))
	b.judgeWeight(r, v.Pressed, ready, all.of(own))
	measured := b.weight.last
	if v.Pressed || measured.Known && measured.Spare < strainedSpare {
		b.strainedUntil = r.Now + strainFor
	}
	v.Load.Cut, v.Load.KnowsSpare, v.Load.Spare, v.Load.Strained = b.weight.cut, measured.Known, measured.Spare, r.Now < b.strainedUntil
	b.judgeShortage(r, v.Load.Ready, all.of(v.Load))
	relieves := r.Now >= b.waryUntil && all.relieves(v.Load, r.Peers)
	v.Load.Room = (b.asking || relieves) && v.Load.Calm && mayGrow(r, v.Load, ready) || v.Load.Ready && makesRoom(r, own)
	if v.Load.Room {
		v.Standing |= protocol.Room
	}
	return all
}

func (b *Balancer) judgeLateness(r Reading) {
	if r.Lag < protocol.StaleAfter && r.TailLag < lateTail || !r.Fresh { // Catching up with the log is not the clients' doing.
		b.timelyAt = r.Now
	}
	b.overloaded = r.Now-b.timelyAt >= overloadAfter || b.overloaded && (r.Lag > recoveredLag || r.TailLag > protocol.StaleAfter)
	if b.overloaded && r.Connections > leastShort {
		b.waryUntil = r.Now + waryFor
	}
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

// catchesUp reports whether the backlog, at its recent pace, will be gone within History. Otherwise clients
// must be free to go even at the cost of a reset, or no other node could end the overload.
func (b *Balancer) catchesUp(r Reading) bool {
	now := backlog{r.Now, r.MeanLag + r.Staleness}
	b.backlogs = append(b.backlogs, now)
	for r.Now-b.backlogs[0].at > trendTime {
		b.backlogs = b.backlogs[1:]
	}
	then := b.backlogs[0]
	return (then.behind-now.behind).Seconds()*b.History.Seconds() > now.behind.Seconds()*trendTime.Seconds()
}

func (b *Balancer) judgeShortage(r Reading, ready bool, share float64) {
	enough := shortOf(share)
	if b.asking {
		enough = share/stopShort + 1
	}
	if !ready || r.Now < b.waryUntil || share-float64(r.Connections) <= enough {
		b.filledAt = r.Now
	}
	b.asking = r.Now-b.filledAt >= shortAfter
}

// judgeWeight takes the node's share at its present weight.
func (b *Balancer) judgeWeight(r Reading, pressed bool, ready []member.Load, share float64) {
	if r.Cores != nil {
		b.weight.judge(r, pressed, ready, share)
	}
	switch {
	case b.overloaded && r.Connections > leastShort:
		b.weight.lower(r.Now, float64(r.Connections)/share)
		b.weight.holdUntil = max(b.weight.holdUntil, b.waryUntil)
	case !r.Fresh || b.asking && r.Now >= b.strainedUntil:
		b.weight.forget() // Catching up and filling up take cores too, but only for a while.
	}
}

// give finds the peers that ask for clients, and this node's part of the rate at which they get them.
// Nodes give in proportion to what they have beyond their shares.
func give(own member.Load, ready []member.Load, all shares) (targets []member.Load, perSecond float64) {
	excess := -all.short(own)
	if excess <= 0 {
		return nil, 0
	}
	allExcess := excess
	for _, peer := range ready {
		short := all.short(peer)
		allExcess += max(-short, 0)
		if peer.Room && short > 0 {
			targets = append(targets, peer)
			perSecond += min(all.of(peer)/fillTime.Seconds(), short/fillEnd.Seconds())
		}
	}
	return targets, perSecond * excess / allExcess
}
