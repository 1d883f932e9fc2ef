package balance

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/cores"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// Shares are equal until a node has few cores to spare, and fewer than the others. It then cuts its own, a step at a time, and
// looks again once those clients have gone. It never learns why: a slow host, a neighbour and the reader's work all look the
// same. See journal/shares-by-spare-cores.md.

// MeasureEvery is how often a Reading has Cores.
const MeasureEvery = time.Second

// These are parts of a node's cores.
const (
	// A node aims to spare as much as the mean of all, or ampleSpare. It cuts its share if it is short of that by
	// cutGap, and raises it again if it is over by raiseGap.
	ampleSpare, cutGap, raiseGap = 0.4, 0.06, 0.04
	// With less than starvedSpare it is about to be late.
	starvedSpare = 0.08
	// With less than leastOwn in use, it is not the clients that take its cores.
	leastOwn = 0.1
)

const (
	// It judges by so many measures, of which all but outliers must agree, so that a collection moves nobody.
	// Fewer do if it is starved, and further behind at each.
	measures, outliers, starvedMeasures = 12, 2, 3
	// A step changes the clients by at most a part in stepShare, beyond those that it cannot carry at all, and the weight stays above leastWeight.
	stepShare   = 4
	leastWeight = 0.15
	// A node that leaves more than maxUndone of its work undone has stalled, which says little of what it can carry.
	maxUndone = 0.4
	// A node is crowded with a part in crowdShare more than the mean.
	crowdShare = 5
	// No raise follows a cut for firstHold. That doubles, up to maxHold, each time that a cut soon follows a raise.
	firstHold, maxHold = 30 * time.Second, 10 * time.Minute
	// A node that cannot measure its cores raises its share by this much at each of its turns.
	blindRaise = 0.1
)

// weight is a node's claim to clients, beside the 1 of an ordinary node.
type weight struct {
	// cut is 1 less the weight.
	cut float64
	// last is the latest measure, and lacks has how far each one since the last step was short of the aim.
	last  cores.Use
	lacks []float64
	// sinking has the backlog at each of the latest measures that were starved, and further behind than the one before.
	sinking                   []time.Duration
	hold, holdUntil, raisedAt time.Duration
}

// judge takes a Reading that has Cores, and the node's share at its present weight.
func (w *weight) judge(r Reading, pressed bool, ready []member.Load, share float64) {
	w.last = *r.Cores
	if !w.last.Known {
		if r.Now >= w.holdUntil {
			w.cut = max(w.cut-blindRaise, 0)
		}
		return
	}
	sum, count := w.last.Spare, 1.0
	for _, peer := range ready {
		if peer.KnowsSpare {
			sum, count = sum+peer.Spare, count+1
		}
	}
	// What takes every node's cores at once cancels out here.
	lack := min(sum/count, ampleSpare) - w.last.Spare
	if w.lacks = append(w.lacks, lack); len(w.lacks) > measures {
		w.lacks = w.lacks[1:]
	}
	behind := r.MeanLag + r.Staleness
	if len(w.sinking) > 0 && behind <= w.sinking[len(w.sinking)-1] || len(w.sinking) == starvedMeasures {
		w.sinking = nil
	}
	w.sinking = append(w.sinking, behind)
	if w.last.Spare >= starvedSpare || lack < cutGap || !pressed {
		w.sinking = nil
	}
	connections, mayCut := float64(r.Connections), w.last.Own >= leastOwn && r.Connections > leastShort
	// This is what the clients would cost if they took all that is in use, so a step falls short and never overshoots.
	lacks := slices.Sorted(slices.Values(w.lacks))
	usual := lacks[len(lacks)/2]
	step := min(max(usual/max(1-w.last.Spare, leastOwn), -1.0/stepShare), 1.0/stepShare)
	switch {
	case mayCut && len(w.sinking) == starvedMeasures:
		undone := (behind - w.sinking[0]).Seconds() / ((starvedMeasures - 1) * MeasureEvery).Seconds()
		w.lower(r.Now, connections*(1-min(undone, maxUndone))*(1-1.0/stepShare)/share)
	case len(w.lacks) < measures:
	case mayCut && lacks[outliers] > cutGap:
		w.lower(r.Now, connections*(1-step)/share)
	case w.cut > 0 && usual < -raiseGap && r.Now >= w.holdUntil && connections >= share-shortOf(share):
		// The step is large enough for the node to ask for clients.
		w.cut, w.raisedAt = max(1-(1-w.cut)*(1+max(-step, 2.0/startShort)), 0), r.Now
		w.forget()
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
	w.forget()
}

// forget drops the measures so far, which say nothing of the node as it will be.
func (w *weight) forget() { w.lacks, w.sinking = nil, nil }

// shares is the clients that fall to a weight of 1.
type shares float64

// sharesOf deals the clients of some nodes out among those that are ready.
func sharesOf(loads []member.Load) shares {
	total, weights := 0, 0.0
	for _, load := range loads {
		total += load.Connections
		if load.Ready {
			weights += 1 - load.Cut
		}
	}
	if weights == 0 {
		return 0
	}
	return shares(float64(total) / weights)
}

func (s shares) of(load member.Load) float64 { return float64(s) * (1 - load.Cut) }

// short is negative for a node with more than its share.
func (s shares) short(load member.Load) float64 { return s.of(load) - float64(load.Connections) }

// isShedding reports whether a node has cut its share, and has more than that.
func (s shares) isShedding(load member.Load) bool {
	return load.Ready && load.Cut > 0 && -s.short(load) > s.of(load)/shedShare+leastShort
}

// relieves reports whether a node should take clients that a peer cannot carry. Dealt out among many, those leave none short enough to ask.
func (s shares) relieves(own member.Load, peers []member.Load) bool {
	return slices.ContainsFunc(peers, func(peer member.Load) bool {
		return s.short(own) > 0 && s.isShedding(peer) || s.short(own) > -shortOf(s.of(own)) && peer.Overloaded
	})
}

// mayGrow reports whether a node could take more clients, whatever its share. A collection costs by the clients and needs
// the spare cores, so only a node with ample ones goes far past the mean, and none grows during one.
func mayGrow(r Reading, own member.Load, ready []member.Load) bool {
	total := own.Connections
	for _, peer := range ready {
		total += peer.Connections
	}
	mean := float64(total) / float64(1+len(ready))
	crowded := float64(own.Connections) > mean+mean/crowdShare+leastShort && own.KnowsSpare && own.Spare < ampleSpare
	return !r.Full && !r.Collecting && !crowded
}

// shortOf is how far a node must be short of a share before it asks for clients.
func shortOf(share float64) float64 { return share/startShort + leastShort }
