package balance

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/cores"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// Shares are equal until a node has few cores to spare and fewer than the others, or is late far more than they are. It then
// cuts its own, a step at a time, and looks again once those clients have gone. It never learns why: a slow host, a neighbour
// and the reader's work all look the same. Thousands of clients free only a few tenths of a core, so levelling small
// differences would move them without end. See journal/shares-by-spare-cores.md and journal/grants.md.

// MeasureEvery is how often a Reading has Cores.
const MeasureEvery = time.Second

// These are parts of a node's cores.
const (
	// A node aims to spare as much as the mean of all, or ampleSpare. It cuts its share if it is short of that by
	// cutGap, and raises it again if it is over by raiseGap.
	ampleSpare, cutGap, raiseGap = 0.3, 0.06, 0.05
	// With less than starvedSpare it is about to be late.
	starvedSpare = 0.08
	// With less than leastOwn in use, it is not the clients that take its cores.
	leastOwn = 0.1
)

const (
	// It judges by so many measures, of which all but outliers must agree, so that a collection moves nobody.
	// Fewer do if it is starved, and further behind at each.
	measures, outliers, starvedMeasures = 12, 2, 3
	// One does if it is also robbed: it has under robbedReach of the cores that it had within about reachMeasures. Its own collection takes none away.
	robbedReach, reachMeasures = 0.7, 20
	// A step changes the clients by at most a part in stepShare, beyond those that it cannot carry at all, and the weight stays above leastWeight.
	stepShare   = 4
	leastWeight = 0.15
	// A node that leaves more than maxUndone of its work undone has stalled, which says little of what it can carry.
	maxUndone = 0.4
	// No raise follows a cut for firstHold. That doubles, up to maxHold, each time that a cut soon follows a raise.
	firstHold, maxHold = 3 * time.Minute, 20 * time.Minute
	// For settleTime after a cut it does not even keep more than its share.
	settleTime = 30 * time.Second
	// After an overload that its peers did not share, it is at least waryFor.
	waryFor = 5 * time.Minute
	// A node that cannot measure its cores raises its share by this much at each of its turns.
	blindRaise = 0.1
)

// A node's delay adds up how late its deliveries were in each second, from noticedLag to fullLag, and fades over delayMemory.
// It cuts a part in delayShare once that is maxDelay more than delayRatio times that of the middle peer.
const (
	noticedLag, fullLag    = 100 * time.Millisecond, time.Second
	delayMemory, maxDelay  = time.Minute, 2500 * time.Millisecond
	delayRatio, delayShare = 3, 6
)

// weight is a node's claim to clients, beside the 1 of an ordinary node.
type weight struct {
	// cut is 1 less the weight.
	cut float64
	// last is the latest measure, and lacks has how far each one since the last step was short of the aim.
	last  cores.Use
	lacks []float64
	// sinking has the backlog at each of the latest measures that were starved, and further behind than the one before.
	sinking                          []time.Duration
	hold, holdUntil, cutAt, raisedAt time.Duration
	// hasSurplus says that it has cut its share, and could now carry more.
	hasSurplus bool
	// reach is the part of the cores that it usually uses or could.
	reach float64
	// delay is as of the last measure, when the mean user was so far behind, and newDelay has come since.
	delay, newDelay, behind time.Duration
}

func (w *weight) noteLag(lag, elapsed time.Duration) {
	if lag > noticedLag {
		w.newDelay += time.Duration(float64(min(lag, fullLag)) * elapsed.Seconds())
	}
}

// judge takes a Reading that has Cores, and the node and the shares at its present weight.
func (w *weight) judge(r Reading, own member.Load, pressed bool, all shares) {
	w.last = *r.Cores
	lost := r.MeanLag - w.behind
	w.noteDelay(r, all.isShedding(own))
	// This is the part of its share that the node has.
	filled := float64(r.Connections) / max(all.of(own), 1)
	if r.Connections > leastShort && w.delay > maxDelay+delayRatio*middleDelay(r.Peers) && haveSpare(r.Peers) {
		w.lower(r.Now, filled*(1-1.0/delayShare))
	}
	timely := w.delay < maxDelay/2+middleDelay(r.Peers)
	w.hasSurplus = false
	if !w.last.Known {
		if timely && r.Now >= w.holdUntil {
			w.cut = max(w.cut-blindRaise, 0)
		}
		return
	}
	w.noteLack(r, pressed, all)
	reach := w.last.Own + w.last.Spare
	robbed := reach < robbedReach*w.reach
	w.reach += (reach - w.reach) / reachMeasures
	mayCut := w.last.Own >= leastOwn && r.Connections > leastShort
	lacks := slices.Sorted(slices.Values(w.lacks))
	usual := lacks[len(lacks)/2]
	// This is what the clients would cost if they took all that is in use, so a step falls short and never overshoots.
	step := min(max(usual/max(1-w.last.Spare, leastOwn), -1.0/stepShare), 1.0/stepShare)
	switch {
	case mayCut && len(w.sinking) == starvedMeasures:
		w.lower(r.Now, filled*bearable(w.sinking[starvedMeasures-1]-w.sinking[0], starvedMeasures-1))
	case mayCut && len(w.sinking) > 0 && robbed && lost > noticedLag && !all.isShedding(own):
		w.lower(r.Now, filled*bearable(lost, 1))
	case len(w.lacks) < measures:
	case mayCut && lacks[outliers] > cutGap:
		w.lower(r.Now, filled*(1-step))
	case w.cut == 0 || !timely || usual > -raiseGap || r.Now < w.cutAt+settleTime:
	case r.Now < w.holdUntil || all.isShort(own):
		// It asks for nobody yet. But it keeps those who come by themselves or from a node in trouble, which takes no move.
		w.cut, w.hasSurplus = max(1-(1-w.cut)*max(filled, 1), 0), true
	default:
		// The step is large enough for the node to ask for clients.
		w.cut, w.raisedAt = max(1-(1-w.cut)*(1+max(-step, 2.0/startShort)), 0), r.Now
		w.forget()
	}
}

// bearable is the part of its clients that a node keeps, if it has lost some ground in so many measures.
func bearable(lost time.Duration, count float64) float64 {
	return (1 - min(lost.Seconds()/(count*MeasureEvery.Seconds()), maxUndone)) * (1 - 1.0/stepShare)
}

// noteDelay leaves out the seconds in which the node was already on the mend.
func (w *weight) noteDelay(r Reading, shedding bool) {
	if w.delay -= w.delay / (delayMemory / MeasureEvery); r.Fresh && !shedding && r.MeanLag > w.behind-noticedLag {
		w.delay += w.newDelay
	}
	w.newDelay, w.behind = 0, r.MeanLag
}

func middleDelay(peers []member.Load) time.Duration {
	var delays []time.Duration
	for _, peer := range peers {
		if carries(peer) {
			delays = append(delays, peer.Delay)
		}
	}
	if slices.Sort(delays); len(delays) == 0 {
		return 0
	}
	return delays[len(delays)/2]
}

// noteLack compares the last measure with the peers', so what takes every node's cores at once cancels out.
func (w *weight) noteLack(r Reading, pressed bool, all shares) {
	sum, count := w.last.Spare, 1.0
	for _, peer := range r.Peers {
		if carries(peer) && peer.KnowsSpare && !all.isShort(peer) { // One that is filling will use what it spares.
			sum, count = sum+peer.Spare, count+1
		}
	}
	lack := min(sum/count, ampleSpare) - w.last.Spare
	if !r.Collecting || len(w.lacks) == 0 { // A cycle can last for most of the measures.
		w.lacks = append(w.lacks, lack)
		w.lacks = w.lacks[max(len(w.lacks)-measures, 0):]
	}
	behind := r.MeanLag + r.Staleness
	if len(w.sinking) > 0 && behind <= w.sinking[len(w.sinking)-1] || len(w.sinking) == starvedMeasures {
		w.sinking = nil
	}
	w.sinking = append(w.sinking, behind)
	if w.last.Spare >= starvedSpare || lack < cutGap || !pressed {
		w.sinking = nil
	}
}

// lower takes the part of its share that the node wants to keep.
func (w *weight) lower(now time.Duration, keep float64) {
	if w.raisedAt > 0 {
		w.hold = min(2*w.hold, maxHold)
		if now-w.raisedAt > maxHold {
			w.hold = 0
		}
	}
	w.cut, w.hold, w.raisedAt = 1-max((1-w.cut)*min(keep, 1), leastWeight), max(w.hold, firstHold), 0
	w.holdUntil = max(w.holdUntil, now+w.hold)
	w.delay, w.cutAt, w.hasSurplus = 0, now, false
	w.forget()
}

// forget drops the measures so far, which say nothing of the node as it will be.
func (w *weight) forget() { w.lacks, w.sinking = nil, nil }
