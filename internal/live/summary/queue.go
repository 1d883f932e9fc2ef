package summary

import (
	"slices"
	"sync"
	"unsafe"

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
	// last is where the last change that was offered lay. That tells its repeats from equal changes of its commit.
	last uintptr
}

// queued has either a change or a stretch. It may wait for a minute, so the change is a copy: the original lies among
// those of a thousand commits, which the collector would have to go through.
type queued struct {
	position lsn.Position
	change   entry.TableChange
	stretch  *match.Stretch
}

// Offer implements match.Target.
func (q *queue) Offer(position lsn.Position, c *entry.TableChange) {
	if c.Same.Covers(q.reads) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	at := uintptr(unsafe.Pointer(c))
	if n := len(q.items); n == 0 || q.items[n-1].position != position || q.last != at {
		q.items, q.last = append(q.items, queued{position: position, change: *c}), at
	}
}

// OfferMany implements match.Target.
func (q *queue) OfferMany(position lsn.Position, s match.Stretch) {
	if s.Same().Covers(q.reads) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, queued{position: position, stretch: &s})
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
