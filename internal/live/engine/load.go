package engine

import "time"

// Lag is how far the slowest deliveries are behind the tables. One user's own costly work is left out.
func (e *Engine) Lag() time.Duration { return e.shardLag() }

// WaitingResumes counts the resumes that wait for a core.
func (e *Engine) WaitingResumes() int { return e.turns.queuedAt(priorityResume) }

// HoldBackNew keeps new subscriptions to about a quarter of the cores, or ends that.
func (e *Engine) HoldBackNew(hold bool) { e.turns.holdBack(priorityNew, hold) }

// HoldBackResumes does the same for resumes.
func (e *Engine) HoldBackResumes(hold bool) { e.turns.holdBack(priorityResume, hold) }
