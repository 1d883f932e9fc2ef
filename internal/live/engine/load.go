package engine

import "time"

// Lag is how far deliveries are behind the tables: those of the slowest shard, or of a good part of the
// users who are away from theirs. A few users' own costly work is left out.
func (e *Engine) Lag() time.Duration {
	ep, attached := e.current.Load(), 0
	if ep == nil {
		return 0
	}
	for _, s := range ep.shards {
		attached += int(s.occupants.Load())
	}
	return max(e.shardLag(), ep.absent.lag(ep.log.Head(), attached))
}

// WaitingResumes counts the resumes that wait for a core.
func (e *Engine) WaitingResumes() int { return e.turns.queuedAt(priorityResume) }

// HoldBackNew keeps new subscriptions to about a quarter of the cores, or ends that.
func (e *Engine) HoldBackNew(hold bool) { e.turns.holdBack(priorityNew, hold) }

// HoldBackResumes does the same for resumes.
func (e *Engine) HoldBackResumes(hold bool) { e.turns.holdBack(priorityResume, hold) }
