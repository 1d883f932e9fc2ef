package member

import (
	"sort"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// TickEvery is how often the Host calls Tick.
const TickEvery = 25 * time.Millisecond

// No answer depends on these. One that is too short for the moment only costs time.
const (
	beatEvery = 100 * time.Millisecond
	// idleBeatEvery fits twice into leaseFor. See journal/idle-cluster.md.
	idleBeatEvery = 400 * time.Millisecond
	// unquietFor is how long anything but a client keeps the cluster from being idle.
	unquietFor = 5 * time.Second
	// announceEvery is for when no heartbeats arrive. Otherwise each one prompts a status.
	announceEvery = 150 * time.Millisecond
	vouchEvery    = beatEvery - TickEvery
	gossipEvery   = time.Second
	silentAfter   = 700 * time.Millisecond
	redialAfter   = 2 * time.Second
	forgetAfter   = time.Minute
	// settleFor lets statuses arrive before a node acts on the lack of one.
	settleFor = 300 * time.Millisecond

	// A lease is free when its heartbeat has stood still for leaseFor, or for goneLeaseFor if the
	// holder's process is known to have ended or has stopped. See leaseTimeout for longWorkFor.
	leaseFor     = 900 * time.Millisecond
	goneLeaseFor = 150 * time.Millisecond
	longWorkFor  = 10 * time.Second
	// applyingFor is how long after a large transaction the reader may still stall on its rows.
	applyingFor = 1800 * time.Millisecond
	// A reader has stopped when it has been silent for stoppedAfter, and for twice as long as it has been
	// lately. A silence is forgotten in forgetSilence times its length.
	stoppedAfter  = 300 * time.Millisecond
	forgetSilence = 100
	// turnFor spaces out the nodes that cannot hear each other, and so may each think itself first.
	turnFor      = 250 * time.Millisecond
	lonelyStart  = 4 * time.Second
	slowCall     = time.Second
	unfitFor     = 3 * time.Second
	giveWayAfter = 3 * time.Second
	// openingTrips is about twice the round trips to the database that opening the log takes.
	openingTrips = 100
	// loginTrips is about twice those of a login and its lookout, for which a call may have to wait.
	loginTrips   = 50
	firstContact = 3 * time.Second
	// inheritFor bounds a new reader's wait for the log that its peers have.
	inheritFor = 700 * time.Millisecond
	// keepFor is how long a node keeps its connection after a call.
	keepFor = 500 * time.Millisecond

	// An upstream is silent when others have had more for lagFor and it sends nothing, and slow
	// when that goes on for slowFor although it sends.
	lagFor       = 300 * time.Millisecond
	slowFor      = time.Second
	transferFor  = 5 * time.Second
	shunFor      = 5 * time.Second
	retryAfter   = 50 * time.Millisecond
	recopyAfter  = time.Second
	dropAfter    = 5 * time.Second
	strangersFor = 3 * time.Second
	// majorityFor is how long the cluster waits for absent nodes before it carries on without them.
	majorityFor = 30 * time.Second

	// retiredFor is how long an earlier release's lease must stand still before it is taken.
	retiredFor = 3 * time.Second
	// dialFor is how long a connection to a live upstream may take to open. Another would probably take as long.
	dialFor = 2500 * time.Millisecond

	complainEvery = 5 * time.Second
	// reportAfter is how long a reader may go without a heartbeat or a standby before operators see that.
	reportAfter = 5 * time.Second

	// longAgo stands for a time before the node started.
	longAgo = -time.Hour
)

// patience stretches a timeout each time that it fires without helping, so that a machine which is
// too slow for the timeout still gets the work done.
type patience uint8

func (p patience) stretch(timeout time.Duration) time.Duration { return timeout << p }

func (p *patience) grow() { *p = min(*p+1, 4) }

// trail remembers where a position stood in the last dropAfter.
type trail []sample

type sample struct {
	time     time.Duration
	position lsn.Position
}

func (t *trail) record(now time.Duration, position lsn.Position) {
	*t = append(*t, sample{now, position})
	for len(*t) > 1 && (*t)[1].time <= now-dropAfter {
		*t = (*t)[1:]
	}
}

// at returns zero for a time before the first sample.
func (t trail) at(when time.Duration) lsn.Position {
	after := sort.Search(len(t), func(i int) bool { return t[i].time > when })
	if after == 0 {
		return 0
	}
	return t[after-1].position
}

// before returns the last position in the trail that is less than another, or zero.
func (t trail) before(position lsn.Position) lsn.Position {
	after := sort.Search(len(t), func(i int) bool { return t[i].position >= position })
	if after == 0 {
		return 0
	}
	return t[after-1].position
}
