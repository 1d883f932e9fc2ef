package balance

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/follow/cluster/member"
)

// Shares are equal until a node has few cores to spare and fewer than the others, or is late far more than they are. It then
// cuts its own, a step at a time, and looks again once those clients have gone. It never learns why: a slow host, a neighbour
// and the reader's work all look the same. Thousands of clients free only a few tenths of a core, and their moves take cores
// from the others. So it cuts only for what lasts, and never for what moves have caused. See journal/grants.md.

const (
	// A step changes the clients by at most a part in stepShare, beyond those that it cannot carry at all, and the weight stays above leastWeight.
	stepShare   = 4
	leastWeight = 0.15
	// A cut below leastCut is none, or the node would go on shedding each client that came by itself.
	leastCut = 0.02
	// A node that leaves more than maxUndone of its work undone has stalled, which says little of what it can carry.
	maxUndone = 0.4
	// A node that is often late cuts a part in delayShare.
	delayShare = 6
	// No raise follows a cut for firstHold. That doubles, up to maxHold, each time that a cut soon follows a raise.
	firstHold, maxHold = 2 * time.Minute, 20 * time.Minute
	// For settleTime after a cut it does not even keep more than its share.
	settleTime = 30 * time.Second
	// A node that cannot measure its cores raises its share by this much at each of its turns.
	blindRaise = 0.1
	// The weights are those beside the best one in referenceShare. If that has cut too, all close a part in liftShare of its cut at each measure.
	referenceShare, liftShare = 4, 8
)

// weight is a node's claim to clients, beside the 1 of an ordinary node.
type weight struct {
	// cut is 1 less the weight.
	cut                              float64
	hold, holdUntil, cutAt, raisedAt time.Duration
	// hasSurplus says that it has cut its share, and could now carry more.
	hasSurplus bool
	evidence
}

// judge takes a Reading that has Cores, and the node and the shares at its present weight.
func (w *weight) judge(r Reading, own member.Load, all shares) {
	w.note(r, all.isShedding(own), all)
	// This is the part of its share that the node has.
	filled := float64(r.Connections) / max(all.of(own), 1)
	mayCut, usual := r.Connections > leastShort, w.usualLack()
	// This is what the clients would cost if they took all that is in use, so a step falls short and never overshoots.
	step := min(max(usual/max(1-w.last.Spare, leastOwn), -1.0/stepShare), 1.0/stepShare)
	undone, sinks := w.sinks(all.isShedding(own))
	w.hasSurplus = false
	switch {
	case mayCut && sinks:
		w.lower(r.Now, filled*(1-min(undone, maxUndone))*(1-1.0/stepShare))
	case mayCut && w.lacksCores():
		w.lower(r.Now, filled*(1-step))
	case mayCut && w.isLateBy(maxDelay, r.Peers) && haveSpare(r.Peers):
		w.lower(r.Now, filled*(1-1.0/delayShare))
	case w.cut == 0 || r.Now < w.cutAt+settleTime || w.isLateBy(maxDelay/2, r.Peers):
	case !w.last.Known:
		if r.Now >= w.holdUntil {
			w.cut = max(w.cut-blindRaise, 0)
		}
	case usual > -raiseGap:
	case r.Now < w.holdUntil || all.isShort(own):
		// It asks for nobody yet. But it keeps those who come by themselves or from a node in trouble, which takes no move.
		w.cut, w.hasSurplus = max(1-(1-w.cut)*max(filled, 1), 0), true
	default:
		// The step is large enough for the node to ask for clients.
		w.cut, w.raisedAt = max(1-(1-w.cut)*(1+max(-step, 2.0/startShort)), 0), r.Now
		w.forget()
	}
	w.lift(r.Peers)
}

// lift raises all weights alike once most nodes have cut theirs, which moves nobody. Otherwise they would all end at the
// least one, and a node that had restarted would claim several shares.
func (w *weight) lift(peers []member.Load) {
	cuts := []float64{w.cut}
	for _, peer := range peers {
		if carries(peer) {
			cuts = append(cuts, peer.Cut)
		}
	}
	slices.Sort(cuts)
	if w.cut = 1 - (1-w.cut)/(1-cuts[(len(cuts)-1)/referenceShare]/liftShare); w.cut < leastCut {
		w.cut = 0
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
