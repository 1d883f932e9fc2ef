package revocation

import (
	"sync"
	"sync/atomic"
)

// Register holds a node's current list. It may be used from any goroutine, and the zero value is empty.
type Register struct {
	list atomic.Pointer[List]
	// mu orders the changes.
	mu     sync.Mutex
	onNews func([]Entry)
}

var empty List

// List gives the current list. A nil Register has the empty one.
func (r *Register) List() *List {
	if r == nil || r.list.Load() == nil {
		return &empty
	}
	return r.list.Load()
}

// OnNews has a function called with the entries of each later change, once List has them.
func (r *Register) OnNews(notify func([]Entry)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.onNews = notify
}

// Merge adds entries, and returns once any news among them has been acted on.
func (r *Register) Merge(entries []Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	merged, news := r.List().With(entries)
	r.list.Store(merged)
	if news != nil && r.onNews != nil {
		r.onNews(news)
	}
}
