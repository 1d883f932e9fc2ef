package engine

import "sync"

// priority is the order in which waiting runners get a turn.
type priority int

const (
	priorityLive   priority = iota // keeping results current
	priorityResume                 // bringing a connection back
	priorityNew                    // starting a subscription
	priorityLong                   // anything that has used up a time slice
	priorities
)

// longShare gives one turn in so many to long work, which would otherwise starve in a storm.
const longShare = 8

// turns limits how many runners work at once. A scope has one runner at most, so the queues are
// bounded by the connections.
type turns struct {
	mu      sync.Mutex
	free    int
	granted int
	waiting [priorities][]chan struct{}
}

func newTurns(n int) *turns { return &turns{free: n} }

func (t *turns) acquire(p priority) {
	t.mu.Lock()
	if t.free > 0 {
		t.free--
		t.mu.Unlock()
		return
	}
	granted := make(chan struct{})
	t.waiting[p] = append(t.waiting[p], granted)
	t.mu.Unlock()
	<-granted
}

func (t *turns) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.granted++; t.granted%longShare == 0 && t.grant(priorityLong) {
		return
	}
	for p := range priorities {
		if t.grant(p) {
			return
		}
	}
	t.free++
}

func (t *turns) grant(p priority) bool {
	if len(t.waiting[p]) == 0 {
		return false
	}
	close(t.waiting[p][0])
	t.waiting[p] = t.waiting[p][1:]
	return true
}

func (t *turns) queued() (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, queue := range t.waiting {
		n += len(queue)
	}
	return n
}
