package engine

import (
	"sync"
	"time"
)

// priority is the order in which waiting runners get a turn.
type priority int

const (
	priorityLive   priority = iota // keeping results current
	priorityResume                 // bringing a connection back
	priorityBegun                  // going on with new subscriptions, while the user's others wait for that
	priorityNew                    // starting a subscription
	priorityLong                   // anything that has used up a time slice
	priorities
)

// One turn in so many goes to long work, and one to new subscriptions. They would otherwise starve in a storm.
const longShare, newShare = 8, 16

// heldBackGap keeps other work from starving what is held back.
const heldBackGap = 10 * time.Millisecond

// turns limits how many runners work at once. A scope has one runner at most, so the queues are
// bounded by the connections.
type turns struct {
	mu        sync.Mutex
	all, free int
	// heldBack marks the priorities whose work must leave cores to others. takenAt is their last turn.
	heldBack [priorities]bool
	takenAt  [priorities]time.Duration
	// crewed holds back new subscriptions and long work while the crew is at work.
	crewed  bool
	granted int
	waiting [priorities][]chan struct{}
}

func newTurns(n int) *turns { return &turns{all: n, free: n} }

func (t *turns) acquire(p priority) (waited bool) {
	t.mu.Lock()
	if t.take(p) {
		t.mu.Unlock()
		return false
	}
	granted := make(chan struct{})
	t.waiting[p] = append(t.waiting[p], granted)
	t.mu.Unlock()
	<-granted
	return true
}

func (t *turns) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	if t.granted++; t.granted%longShare == 0 {
		t.grant(priorityLong)
	} else if t.granted%newShare == 1 && len(t.waiting[priorityLive])+len(t.waiting[priorityResume]) == 0 {
		t.grant(priorityNew)
	}
	t.grantAll()
}

func (t *turns) holdBack(p priority, hold bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heldBack[p] = hold
	t.grantAll()
}

func (t *turns) setCrewed(crewed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.crewed = crewed
	t.grantAll()
}

// take takes a turn if there is one for the priority. One that is held back gets it while less than
// a third of them are in use, or after heldBackGap.
func (t *turns) take(p priority) bool {
	if t.free == 0 {
		return false
	}
	if t.heldBack[p] || t.crewed && p >= priorityNew {
		if t.all-t.free >= max(1, t.all/3) && clock()-t.takenAt[p] < heldBackGap {
			return false
		}
		t.takenAt[p] = clock()
	}
	t.free--
	return true
}

func (t *turns) grantAll() {
	for p := range priorities {
		for granted := true; granted; {
			granted = t.grant(p)
		}
	}
}

func (t *turns) grant(p priority) bool {
	if len(t.waiting[p]) == 0 || !t.take(p) {
		return false
	}
	close(t.waiting[p][0])
	t.waiting[p] = t.waiting[p][1:]
	return true
}

func (t *turns) queuedAt(p priority) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting[p])
}

func (t *turns) queued() (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, queue := range t.waiting {
		n += len(queue)
	}
	return n
}
