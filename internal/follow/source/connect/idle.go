package connect

import (
	"context"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/hosts"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
)

const (
	// idleRevisitEvery takes the place of hosts.RevisitEvery while no client could be misled.
	idleRevisitEvery = time.Minute
	// idleLoginDelay spares the logins of chores that happen to coincide.
	idleLoginDelay = 100 * time.Millisecond
	// checkWithin is how long a heartbeat waits for the login that follows an idle time.
	checkWithin = 50 * time.Millisecond
)

// idleness spaces out the logins of WatchAddress.
type idleness struct {
	mu   sync.Mutex
	idle bool
	// ended is signalled at the end of an idle time. It is nil until the address is first watched.
	ended chan struct{}
	// unchecked is new at the end of each, and is closed by a good login that began after that. It is then nil.
	unchecked chan struct{}
}

// SetIdle says whether the cluster is idle.
func (c *Connections) SetIdle(idle bool) {
	r := &c.idle
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle && !idle && r.ended != nil {
		r.unchecked = make(chan struct{})
		queue.Signal(r.ended)
	}
	r.idle = idle
	if idle {
		c.Pool.DelayLogins(idleLoginDelay)
	} else {
		c.Pool.DelayLogins(0)
	}
}

// AddressChecked is false from the end of an idle time until a login has shown that the address still leads to the pinned
// server. It waits a moment for that.
func (c *Connections) AddressChecked(ctx context.Context) bool {
	_, unchecked := c.idle.state()
	if unchecked == nil {
		return true
	}
	select {
	case <-unchecked:
		return true
	case <-time.After(checkWithin):
	case <-ctx.Done():
	}
	return false
}

func (r *idleness) state() (idle bool, unchecked chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.idle, r.unchecked
}

// watch follows the login of a new stream.
func (r *idleness) watch() (ended <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended, r.unchecked = make(chan struct{}, 1), nil
	return r.ended
}

// awaitRevisit returns when the next login is due, or with false when ctx has ended. One that is urgent is never put off.
func (r *idleness) awaitRevisit(ctx context.Context, ended <-chan struct{}, urgent bool) bool {
	for began := time.Now(); ; {
		select {
		case <-ctx.Done():
			return false
		case <-ended:
			return true
		case <-time.After(hosts.RevisitEvery):
		}
		if idle, unchecked := r.state(); urgent || !idle || unchecked != nil || time.Since(began) >= idleRevisitEvery {
			return true
		}
	}
}

// checked takes what was unchecked when a good login began.
func (r *idleness) checked(unchecked chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if unchecked != nil && unchecked == r.unchecked {
		close(unchecked)
		r.unchecked = nil
	}
}
