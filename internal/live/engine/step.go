package engine

import (
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/live/delivery"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/live/window"
	"github.com/fanlight/fanlight/internal/serve/protocol"
)

const (
	// mergeInterval is the least time between merged steps.
	mergeInterval = 100 * time.Millisecond
	// maxBacklogBytes is the backlog above which a connection gets no more that can wait.
	maxBacklogBytes = 1 << 20
)

// update adds a commit's edits to the step in the making.
func (s *session) update(sub *subscription, c *entry.Commit, output []int, edits []delivery.Edit) {
	switch {
	case len(edits) == 0:
	case !s.merge:
		s.step.Updates = append(s.step.Updates, delivery.Update{ID: sub.ID, Output: output, Edits: edits})
	default:
		// The edits of several commits are never joined: they could show a row that is forbidden by the last.
		if sub.only = (delivery.Update{}); !sub.behind {
			sub.only = delivery.Update{Output: output, Edits: slices.Clone(edits)}
		}
		if sub.behind = true; s.mergeFrom == 0 {
			s.mergeFrom = c.Position
		}
		s.unflushed = true
	}
}

// send queues the step in the making, if it has anything.
func (s *session) send(history lsn.History, at match.Mark) {
	step := &s.step
	if len(step.Updates)+len(step.Resets)+len(step.Ends)+len(step.Stale) == 0 && step.KeptAs == nil {
		return
	}
	// A session that is ending fails its work, and that is no verdict on the query.
	if len(step.Ends) > 0 && s.ctx.Err() != nil {
		s.muted = true
	}
	if !s.muted {
		s.addStale()
		s.addMerged() // The connection has one position, so what was held back goes too.
		step.History, step.Position, step.CommitMicros = history, at.Position, at.CommitMicros
		step.Replayed = at.Position <= s.replayTo && len(step.Updates) > 0
		s.sink.Step(step)
	}
	clear(step.Updates)
	*step = delivery.Step{Updates: step.Updates[:0]}
	s.unflushed = true
}

// addMerged adds one update for each result that has changed since a merging session was sent it.
func (s *session) addMerged() {
	if s.mergeFrom == 0 {
		return
	}
	for _, sub := range s.subscriptions {
		if !sub.behind {
			continue
		}
		result, output, edits := sub.result(), sub.only.Output, sub.only.Edits
		if edits == nil {
			output, edits = window.Diff(sub.sent, result)
		}
		if len(edits) > 0 {
			s.step.Updates = append(s.step.Updates, delivery.Update{ID: sub.ID, Output: output, Edits: edits})
			s.step.First = s.mergeFrom
		}
		sub.sent, sub.behind, sub.only = result, false, delivery.Update{}
	}
	s.mergeFrom = 0
}

// flush flushes the sink if there is a reason to, and returns when to ask again.
func (s *session) flush(history lsn.History, at match.Mark, now time.Duration) (due time.Duration) {
	if s.mergeFrom != 0 {
		if now < s.flushedAt+mergeInterval || s.sink.Backlog() > maxBacklogBytes {
			return max(s.flushedAt+mergeInterval, now)
		}
		s.addMerged()
		s.send(history, at)
	}
	if !s.muted && (s.unflushed || now >= s.flushedAt+protocol.ProgressEvery) {
		s.addStale()
		s.send(history, at)
		s.sink.Flush(history, at.Position, at.CommitMicros)
		s.unflushed, s.flushedAt = false, now
	}
	return s.flushedAt + protocol.ProgressEvery
}
