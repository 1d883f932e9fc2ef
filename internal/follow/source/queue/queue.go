// Package queue hands the commits of a stream from one goroutine to the next, in bounded memory.
package queue

import (
	"context"
	"slices"
	"sync"
)

// MaxBytes bounds what is put and not yet taken. When it is reached the socket is left unread, and
// the log waits on the primary. One transaction may be larger.
const MaxBytes = 32 << 20

// Queue is for one goroutine that puts and one that takes, all that is ready at a time.
type Queue[T any] struct {
	filled, drained chan struct{}

	mu    sync.Mutex
	items []T
	bytes int
	err   error
}

// New makes an empty queue.
func New[T any]() *Queue[T] {
	return &Queue[T]{filled: make(chan struct{}, 1), drained: make(chan struct{}, 1)}
}

// Signal wakes whoever waits on a channel with room for one, now or later.
func Signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Put adds items, and then waits until there is room for more.
func (q *Queue[T]) Put(ctx context.Context, bytes int, items ...T) error {
	defer q.Announce()
	return q.Add(ctx, bytes, items...)
}

// Announce wakes the taker if there are items.
func (q *Queue[T]) Announce() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.items) > 0 {
		Signal(q.filled)
	}
}

// Add is Put for items that more will follow at once. It leaves the taker asleep until Announce, or
// until the queue is full.
func (q *Queue[T]) Add(ctx context.Context, bytes int, items ...T) error {
	q.Push(bytes, items...)
	return q.AwaitRoom(ctx)
}

// Push is the first half of Add, and never waits. Any goroutine may call it.
func (q *Queue[T]) Push(bytes int, items ...T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items, q.bytes = append(q.items, items...), q.bytes+bytes
}

// AwaitRoom is the second half.
func (q *Queue[T]) AwaitRoom(ctx context.Context) error {
	for q.Bytes() >= MaxBytes {
		Signal(q.filled)
		select {
		case <-q.drained:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// End makes Poll and Take return err once the items are used up.
func (q *Queue[T]) End(err error) {
	q.mu.Lock()
	q.err = err
	q.mu.Unlock()
	Signal(q.filled)
}

// Bytes is the size of what waits.
func (q *Queue[T]) Bytes() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// Filled is signalled when Poll may have something new.
func (q *Queue[T]) Filled() <-chan struct{} { return q.filled }

// Peek gives what is ready, and leaves it there.
func (q *Queue[T]) Peek() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(q.items)
}

// Poll takes what is ready, which may be nothing.
func (q *Queue[T]) Poll() ([]T, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	if len(items) == 0 {
		return nil, q.err
	}
	if q.bytes >= MaxBytes {
		Signal(q.drained)
	}
	q.items, q.bytes = nil, 0
	return items, nil
}

// Take waits for at least one item.
func (q *Queue[T]) Take(ctx context.Context) ([]T, error) {
	for {
		if items, err := q.Poll(); len(items) > 0 || err != nil {
			return items, err
		}
		select {
		case <-q.filled:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
