package engine

import (
	"slices"
	"time"
)

// Lag is how far deliveries are behind the tables: those of the slowest lane, or of a good part of the
// users who are away from theirs. A few users' own costly work is left out.
func (e *Engine) Lag() time.Duration {
	ep, attached := e.current.Load(), 0
	if ep == nil {
		return 0
	}
	for _, s := range ep.shards {
		for l := range s.lanes {
			attached += int(l.occupants.Load())
		}
	}
	return max(e.shardLag(), ep.absent.lag(ep.log.Head(), attached))
}

// MeanLag is the mean of all scopes' lags. Late users catch up one after another, so it falls long before Lag does.
func (e *Engine) MeanLag() time.Duration {
	ep := e.current.Load()
	if ep == nil {
		return 0
	}
	sum, scopes := ep.absent.sumLags(ep.log.Head())
	for _, s := range ep.shards {
		for _, l := range slices.Collect(s.lanes) {
			occupants := time.Duration(l.occupants.Load())
			sum, scopes = sum+occupants*l.lag(), scopes+int(occupants)
		}
	}
	return sum / time.Duration(max(scopes, 1))
}

// HeadMicros is the commit time of the log's head, or zero.
func (e *Engine) HeadMicros() int64 {
	if ep := e.current.Load(); ep != nil {
		return ep.log.Head().CommitMicros
	}
	return 0
}

// WaitingResumes counts the resumes that wait for a core.
func (e *Engine) WaitingResumes() int { return e.turns.queuedAt(priorityResume) }

// HoldBackNew keeps new subscriptions to about a quarter of the cores, or ends that.
func (e *Engine) HoldBackNew(hold bool) { e.turns.holdBack(priorityNew, hold) }

// HoldBackResumes does the same for resumes.
func (e *Engine) HoldBackResumes(hold bool) { e.turns.holdBack(priorityResume, hold) }
