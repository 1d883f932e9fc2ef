package balance

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/cores"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// MeasureEvery is how often a Reading has Cores.
const MeasureEvery = time.Second

// These are parts of a node's cores.
const (
	// A node aims to spare as much as the mean of all, or ampleSpare. It cuts its share if it is short of that by
	// cutGap, and raises it again if it is over by raiseGap.
	ampleSpare, cutGap, raiseGap = 0.3, 0.08, 0.03
	// With less than starvedSpare it is about to be late.
	starvedSpare = 0.12
	// With less than leastOwn in use, it is not the clients that take its cores.
	leastOwn = 0.1
)

const (
	// It judges by so many measures, of which all but outliers must agree, so that a collection moves nobody.
	measures, outliers = 30, 6
	// Fewer do if it is starved and late, and gains no ground. At the peak, 96% of such times ended sooner by themselves.
	starvedMeasures = 5
	// One does if it is also robbed, or robbedMeasures while it sheds. It then has under robbedReach of the cores that it had within
	// about reachMeasures. Its own collection takes none away.
	robbedMeasures             = 3
	robbedReach, reachMeasures = 0.62, 20
	// After it has grown by a part in growthShare within a measure, their resumes may take its cores for digestTime.
	growthShare, digestTime = 25, 10 * time.Second
)

// A node's delay adds up how late its deliveries were in each second, from noticedLag to fullLag, and fades over delayMemory.
// It is often late once that is maxDelay more than delayRatio times that of the middle peer.
const (
	noticedLag, fullLag   = 100 * time.Millisecond, time.Second
	delayMemory, maxDelay = time.Minute, 4 * time.Second
	delayRatio            = 3
)

// evidence is what a node has seen of its own strength, beside its peers'.
type evidence struct {
	// last is the latest measure, and lacks has how far each one since the last step was short of the aim.
	last  cores.Use
	lacks []float64
	// sinking has the backlog before the latest measures that were starved and late, and at each of them.
	sinking []time.Duration
	// reach is the part of the cores that it usually uses or could.
	reach  float64
	robbed bool
	// delay, behind and connections are as of the last measure, and newDelay has come since.
	delay, newDelay, behind time.Duration
	connections             int
	digestedAt              time.Duration
}

// noteLag takes every Reading.
func (e *evidence) noteLag(lag, elapsed time.Duration) {
	if lag > noticedLag {
		e.newDelay += time.Duration(float64(min(lag, fullLag)) * elapsed.Seconds())
	}
}

// note takes one that has Cores.
func (e *evidence) note(r Reading, shedding bool, all shares) {
	if e.connections > 0 && r.Connections > e.connections+e.connections/growthShare+leastShort {
		e.digestedAt = r.Now + digestTime
	}
	before, digests := e.behind, r.Now < e.digestedAt
	e.last, e.behind, e.connections = *r.Cores, r.MeanLag+r.Staleness, r.Connections
	// A node that is on the mend needs no further step.
	e.delay -= e.delay / (delayMemory / MeasureEvery)
	if r.Fresh && !shedding && !digests && e.behind > before-noticedLag {
		e.delay += e.newDelay
	}
	e.newDelay = 0
	if !e.last.Known {
		e.forget()
		return
	}
	reach := e.last.Own + e.last.Spare
	e.robbed = reach < robbedReach*e.reach
	e.reach += (reach - e.reach) / reachMeasures

	lack := aim(e.last.Spare, r.Peers, all) - e.last.Spare
	if !r.Collecting && !digests { // A cycle can last for most of the measures.
		e.lacks = append(e.lacks[max(len(e.lacks)+1-measures, 0):], lack)
	}
	switch late := r.Lag > noticedLag || r.Staleness > pressedStaleness; {
	case !late || e.last.Spare >= starvedSpare || lack < cutGap || digests && !e.robbed:
		e.sinking = nil
	case len(e.sinking) == 0:
		e.sinking = []time.Duration{before, e.behind}
	default:
		e.sinking = append(e.sinking[max(len(e.sinking)-starvedMeasures, 0):], e.behind)
	}
}

// aim is what a node should spare. What takes every node's cores at once cancels out here.
func aim(own float64, peers []member.Load, all shares) float64 {
	sum, count := own, 1.0
	for _, peer := range peers {
		if carries(peer) && peer.KnowsSpare && !all.isShort(peer) { // One that is filling will use what it spares.
			sum, count = sum+peer.Spare, count+1
		}
	}
	return min(sum/count, ampleSpare)
}

// sinks reports whether the node is losing ground for want of cores, and what part of its work it leaves undone.
func (e *evidence) sinks(shedding bool) (undone float64, sinks bool) {
	needed := starvedMeasures
	if e.robbed {
		needed = 1
		if shedding {
			needed = robbedMeasures
		}
	}
	last := len(e.sinking) - 1
	if last < needed || e.last.Own < leastOwn {
		return 0, false
	}
	undone = (e.sinking[last] - e.sinking[last-needed]).Seconds() / (float64(needed) * MeasureEvery.Seconds())
	return undone, undone > 0 && e.sinking[last] > e.sinking[last-1]
}

// lacksCores is false if the outliers are the latest measures, since the cores are then back.
func (e *evidence) lacksCores() bool {
	return len(e.lacks) == measures && e.last.Own >= leastOwn && min(e.lacks[measures-1], slices.Sorted(slices.Values(e.lacks))[outliers]) > cutGap
}

// usualLack is zero until there are enough measures.
func (e *evidence) usualLack() float64 {
	if len(e.lacks) < measures {
		return 0
	}
	return slices.Sorted(slices.Values(e.lacks))[measures/2]
}

// isLateBy reports whether the node's delay is so much more than its peers' would explain.
func (e *evidence) isLateBy(delay time.Duration, peers []member.Load) bool {
	var delays []time.Duration
	for _, peer := range peers {
		if carries(peer) {
			delays = append(delays, peer.Delay)
		}
	}
	slices.Sort(delays)
	return len(delays) > 0 && e.delay > delay+delayRatio*delays[len(delays)/2]
}

// forget drops the measures so far, which say nothing of the node as it will be.
func (e *evidence) forget() { e.lacks, e.sinking = nil, nil }
