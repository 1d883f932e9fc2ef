package fence

import (
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// A migration counts from its place in the log. But one that writes no published row is not in the stream, and stirs no
// probe until it has ended, which may be much later, as beside a synchronous standby. So any transaction that was running
// when a commit was logged may be a migration that lies before it. This file keeps track of those, and does no I/O.

// forerunner is a transaction that may be running.
type forerunner struct {
	// harmless is a position up to which it has logged no change that is neither known nor in doubt.
	harmless lsn.Position
	// heldAt is when it was first found to hold up a commit past that. It is zero until then.
	heldAt time.Time
	// doubted is set if it was last excused with a doubt. Otherwise it has no commit record before harmless, or none that matters.
	doubted bool
}

// forerunners has them by their IDs.
type forerunners struct {
	byID map[uint32]forerunner
	// last is the last tick or glance, and listed the end of the log at the last tick.
	last   endings
	listed lsn.Position
}

// begin adds the transactions that have begun since the last tick or glance.
func (f *forerunners) begin(e *endings) {
	for id := f.last.next; int32(id-e.next) < 0; id++ {
		if _, known := f.byID[id]; !known {
			f.byID[id] = forerunner{harmless: f.last.written}
		}
	}
}

// noteGlance completes a glance. It forgets nobody, since one that is visible may not have ended.
func (f *forerunners) noteGlance(e *endings) {
	f.begin(e)
	e.complete, f.last = f.completeUpTo(e), *e
}

// noteTick completes a tick.
func (f *forerunners) noteTick(e *endings) {
	running := make(map[uint32]forerunner, len(e.running))
	for _, id := range e.running {
		r, known := f.byID[id]
		switch {
		case known:
		case int32(id-f.last.next) >= 0:
			r.harmless = f.last.written
		default: // It had its ID, and not yet its lock.
			r.harmless = f.listed
		}
		running[id] = r
	}
	f.byID, f.listed, e.previous = running, e.written, f.last.written
	e.complete, f.last = f.completeUpTo(e), *e
}

// completeUpTo gives an endings' complete.
func (f *forerunners) completeUpTo(e *endings) lsn.Position {
	complete := min(e.written, f.earliest(e.running))
	for id := e.unseenFrom; e.unseenFrom != 0 && int32(id-e.next) < 0; id++ {
		complete = min(complete, f.byID[id].harmless)
	}
	return complete
}

// excuse takes transactions that hold up no commit up to a position.
func (f *forerunners) excuse(upTo lsn.Position, ids ...uint32) {
	for _, id := range ids {
		f.byID[id] = forerunner{harmless: upTo}
	}
}

// excuseInDoubt is excuse for those whose changes are in doubt.
func (f *forerunners) excuseInDoubt(upTo lsn.Position, ids ...uint32) {
	for _, id := range ids {
		f.byID[id] = forerunner{harmless: upTo, doubted: true}
	}
}

// forgetDoubts is for a new fence, whose head may lie before them.
func (f *forerunners) forgetDoubts() {
	for id, r := range f.byID {
		if r.doubted {
			f.byID[id] = forerunner{}
		}
	}
}

// earliest is the least position up to which all of some transactions are harmless.
func (f *forerunners) earliest(ids []uint32) lsn.Position {
	least := lsn.Position(math.MaxUint64)
	for _, id := range ids {
		least = min(least, f.byID[id].harmless)
	}
	return least
}

// before lists those of some transactions that may have logged a change before a position.
func (f *forerunners) before(position lsn.Position, ids []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool { return f.byID[id].harmless >= position })
}

// hold notes that some transactions hold up a commit. It gives the longest that one has, and whether any is doubted.
func (f *forerunners) hold(ids []uint32, now time.Time) (longest time.Duration, doubted bool) {
	for _, id := range ids {
		r := f.byID[id]
		if r.heldAt.IsZero() {
			r.heldAt = now
		}
		f.byID[id], longest, doubted = r, max(longest, now.Sub(r.heldAt)), doubted || r.doubted
	}
	return longest, doubted
}
