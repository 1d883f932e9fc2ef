package runtime

import "internal/runtime/atomic"

// A gentle cycle has no dedicated or idle workers. It marks in the turns that the program grants, and in assists, which
// still see to it that the cycle ends near the heap's goal. It turns ordinary once anyone waits for it.

const markTurnNanos = 300_000

var (
	// gentleCycle is the number of the cycle that is gentle, or zero.
	gentleCycle atomic.Uint32
	markTurns   atomic.Int32
)

// StartGentleCycle returns once marking has begun. It leaves alone a cycle that is under way.
func StartGentleCycle() {
	if next := work.cycles.Load() + 1; gcphase == _GCoff {
		gentleCycle.Store(next)
		gcStart(gcTrigger{kind: gcTriggerCycle, n: next})
	}
}

// GrantMarkTurns has the next processors that change goroutines each mark for a turn. Unused turns do not add up.
// It reports whether a gentle cycle is still marking.
func GrantMarkTurns(turns int) bool {
	markTurns.Store(int32(turns))
	return cycleIsGentle() && gcphase != _GCoff
}

// HurryCycle makes a gentle cycle an ordinary one.
func HurryCycle() { gentleCycle.Store(0) }

func cycleIsGentle() bool { return gentleCycle.Load() == work.cycles.Load() }

// takeMarkTurn stands in for assignWaitingGCWorker.
func takeMarkTurn(pp *p) bool {
	if markTurns.Load() <= 0 || !gcShouldScheduleWorker(pp) || markTurns.Add(-1) < 0 {
		return false
	}
	node := (*gcBgMarkWorkerNode)(gcBgMarkWorkerPool.pop())
	if node == nil {
		return false
	}
	pp.gcMarkWorkerMode, pp.nextGCMarkWorker = gcMarkWorkerFractionalMode, node
	return true
}

func markTurnIsOver(now int64) bool {
	return now-getg().m.p.ptr().gcMarkWorkerStartTime > markTurnNanos
}
