package source

import (
	"context"
	"sync"

	"github.com/fanlight/fanlight/internal/follow/entry"
)

// maxQueuedBytes bounds the messages that are decoded and not yet taken. When it is reached the
// socket is left unread, and the log waits on the primary. One transaction may be larger.
const maxQueuedBytes = 32 << 20

// queue hands entries from one goroutine to one other, all that are ready at a time.
type queue struct {
	filled, drained chan struct{}

	mu      sync.Mutex
	entries []*entry.Entry
	bytes   int
	err     error
}

func newQueue() *queue {
	return &queue{filled: make(chan struct{}, 1), drained: make(chan struct{}, 1)}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// put adds an entry, and then waits until there is room for more.
func (q *queue) put(ctx context.Context, e *entry.Entry, bytes int) error {
	q.mu.Lock()
	q.entries = append(q.entries, e)
	q.bytes += bytes
	full := q.bytes >= maxQueuedBytes
	q.mu.Unlock()
	signal(q.filled)
	if !full {
		return nil
	}
	select {
	case <-q.drained:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// end makes take return err once the entries are used up.
func (q *queue) end(err error) {
	q.mu.Lock()
	q.err = err
	q.mu.Unlock()
	signal(q.filled)
}

// poll takes what is ready, which may be nothing.
func (q *queue) poll() ([]*entry.Entry, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	entries := q.entries
	if len(entries) == 0 {
		return nil, q.err
	}
	if q.bytes >= maxQueuedBytes {
		signal(q.drained)
	}
	q.entries, q.bytes = nil, 0
	return entries, nil
}

// take waits for at least one entry.
func (q *queue) take(ctx context.Context) ([]*entry.Entry, error) {
	for {
		if entries, err := q.poll(); len(entries) > 0 || err != nil {
			return entries, err
		}
		select {
		case <-q.filled:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
