package summary

import (
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
)

// queue is the changes that a summary has been offered and has yet to count. It has a lock of its
// own, so that matching never waits for counting.
type queue struct {
	// reads is the columns whose changes matter.
	reads entry.ColumnSet

	mu    sync.Mutex
	items []queued
}

// queued has either a change or a stretch.
type queued struct {
	position lsn.Position
	change   *entry.TableChange
	stretch  *match.Stretch
}

// Offer implements match.Target.
func (q *queue) Offer(position lsn.Position, c *entry.TableChange) {
	if !c.Same.Covers(q.reads) {
		q.add(queued{position: position, change: c})
	}
}

// OfferMany implements match.Target.
func (q *queue) OfferMany(position lsn.Position, s match.Stretch) {
	if !s.Same().Covers(q.reads) {
		q.add(queued{position: position, stretch: &s})
	}
}

func (q *queue) add(item queued) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if last := len(q.items) - 1; last < 0 || q.items[last] != item {
		q.items = append(q.items, item)
	}
}

// takeCommit takes the changes of the first commit, unless that is after a position.
func (q *queue) takeCommit(upTo lsn.Position) []queued {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := 0
	for n < len(q.items) && q.items[n].position == q.items[0].position && q.items[n].position <= upTo {
		n++
	}
	commit := slices.Clip(q.items[:n])
	if q.items = q.items[n:]; len(q.items) == 0 {
		q.items = nil
	}
	return commit
}

func (q *queue) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.items)
}

func (q *queue) first() (_ lsn.Position, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.items) == 0 {
		return 0, false
	}
	return q.items[0].position, true
}
