package engine

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/match"
)

const (
	// mergeInterval is the least time between merged steps.
	mergeInterval = 100 * time.Millisecond
	// maxBacklogBytes is the backlog above which a connection gets no more that can wait.
	maxBacklogBytes = 1 << 20
	// maxPromptMerge is how many cells a merged step may compare without a pause, as in the pool.
	maxPromptMerge = 16 << 10
	// maxKeptEdits is the most edits of one commit that a merging subscription keeps, to spare a diff.
	maxKeptEdits = 64
)

// update adds a commit's edits to the step in the making.
func (s *session) update(sub *subscription, c *entry.Commit, output []int, edits []delivery.Edit) {
	switch {
	case len(edits) == 0:
	case !s.merge:
		s.step.Updates = append(s.step.Updates, delivery.Update{ID: sub.ID, Output: output, Edits: edits})
	default:
		// The edits of several commits are never joined: they could show a row that is forbidden by the last.
		if !sub.behind {
			s.mergeWork += len(sub.sent.Rows)
		}
		if !sub.behind && len(edits) <= maxKeptEdits {
			sub.only = delivery.Update{Output: output, Edits: slices.Clone(edits)}
		} else if !sub.behind || sub.only.Edits != nil {
			sub.only = delivery.Update{}
			s.mergeWork += len(sub.sent.Rows) * len(output)
		}
		s.mergeWork += len(edits) * len(output)
		sub.behind = true
		if s.mergeFrom == 0 {
			s.mergeFrom = c.Position
		}
		s.unflushed = true
	}
}

func (s *session) hasStep() bool {
	step := &s.step
	return len(step.Updates)+len(step.Resets)+len(step.Ends)+len(step.Stale)+len(step.Kept)+step.Refreshes > 0
}

// prepare does the part of send that may take long.
func (s *session) prepare(pause func()) {
	if s.hasStep() {
		s.addMerged(pause)
	}
}

// send queues a session's step at the scope's position.
func (r *runner) send(s *session) {
	s.prepare(r.pause)
	s.send(r.scope.epoch.history, r.scope.at)
}

// sendAll is send, with all that a merging session has held back.
func (r *runner) sendAll(s *session) {
	s.addMerged(r.pause)
	r.send(s)
}

// send queues the step in the making, if it has anything.
//
// A merged span that ends here must end for the client too, or the next one would start after changes that
// no position has covered. The step cannot be relied on for that: its changes may have cancelled out, and a
// sink drops a step that has nothing left to show.
func (s *session) send(history lsn.History, at match.Mark) {
	if s.queueStep(history, at); s.spanEnded {
		s.tell(history, at)
	}
}

// tell sends all that is queued, and the position.
func (s *session) tell(history lsn.History, at match.Mark) {
	if !s.muted {
		s.addStale()
		s.queueStep(history, at)
	}
	s.spanEnded = false
	if !s.muted {
		s.sink.Flush(history, at.Position, at.CommitMicros)
	}
}

func (s *session) queueStep(history lsn.History, at match.Mark) {
	step := &s.step
	if !s.hasStep() {
		return
	}
	// A session that is ending fails its work, and that is no verdict on the query.
	if len(step.Ends) > 0 && s.ctx.Err() != nil {
		s.muted = true
	}
	if !s.muted {
		s.addStale()
		s.addMerged(nil) // The connection has one position, so what was held back goes too.
		step.History, step.Position, step.CommitMicros = history, at.Position, at.CommitMicros
		step.Replayed = at.Position <= s.replayTo && len(step.Updates) > 0
		s.sink.Step(step)
	}
	clear(step.Updates)
	*step = delivery.Step{Updates: step.Updates[:0]}
	s.unflushed = true
}

// addMerged adds one update for each result that has changed since a merging session was sent it.
// It calls pause between them, unless that is nil.
func (s *session) addMerged(pause func()) {
	if s.mergeFrom == 0 {
		return
	}
	for _, sub := range s.subscriptions {
		if !sub.behind {
			continue
		}
		result, output, edits := sub.view.snapshot(), sub.only.Output, sub.only.Edits
		if edits == nil {
			output, edits = sub.sent.diff(result)
		}
		if len(edits) > 0 {
			s.step.Updates = append(s.step.Updates, delivery.Update{ID: sub.ID, Output: output, Edits: edits})
		}
		sub.sent, sub.behind, sub.only = result, false, delivery.Update{}
		if pause != nil {
			pause()
		}
	}
	if s.hasStep() { // It covers the span, even if the changes in that have cancelled out.
		s.step.First = s.mergeFrom
	}
	s.mergeFrom, s.mergeWork, s.spanEnded = 0, 0, true
}

// flush flushes the sink if there is a reason to, and returns when to ask again.
func (s *session) flush(history lsn.History, at match.Mark, now time.Duration) (due time.Duration) {
	if s.mergeFrom != 0 {
		if now < s.flushedAt+mergeInterval || s.sink.Backlog() > maxBacklogBytes {
			return max(s.flushedAt+mergeInterval, now)
		}
		if s.mergeWork > maxPromptMerge {
			s.mergeLater()
			return now + mergeInterval
		}
		s.addMerged(nil)
		s.queueStep(history, at)
	}
	if !s.muted && (s.unflushed || now >= s.flushedAt+protocol.ProgressEvery) {
		s.tell(history, at)
		s.unflushed, s.flushedAt = false, now
	}
	return s.flushedAt + protocol.ProgressEvery
}

// mergeLater leaves a costly merged step to the scope's runner, which can pause amid it.
func (s *session) mergeLater() {
	if s.mergeQueued {
		return
	}
	s.mergeQueued = true
	s.enqueue(priorityLive, func(r *runner) {
		s.mergeQueued = false
		r.sendAll(s)
		r.scope.flush(r.scope.at, clock())
	})
}
