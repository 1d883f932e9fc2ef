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
	isSure atomic.Pointer[func() bool]
}

var empty List

// List gives the current list. A nil Register has the empty one.
func (r *Register) List() *List {
	if r == nil || r.list.Load() == nil {
		return &empty
	}
	return r.list.Load()
}

// DoubtUnless gives the test of whether the list is current. It must not block.
func (r *Register) DoubtUnless(isSure func() bool) { r.isSure.Store(&isSure) }

// InDoubt reports whether the list may lack an undo, so that nobody should be refused for good.
func (r *Register) InDoubt() bool {
	isSure := r.isSure.Load()
	return isSure != nil && !(*isSure)()
}

// Narrow replaces the list with a part of it, and gives the former.
func (r *Register) Narrow(part *List) *List {
	r.mu.Lock()
	defer r.mu.Unlock()
	former := r.List()
	r.list.Store(part)
	return former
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
