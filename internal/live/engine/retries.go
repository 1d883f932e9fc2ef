package engine

import (
	"sync"
	"time"
)

const (
	// retryWhenFull is when to try again a query that the node had no memory or time for. Each try may be costly.
	retryWhenFull = 2 * time.Second
	// So the time grows, up to maxRetryWhenFull, until the tries take one part in wasteShare of a core.
	maxRetryWhenFull, wasteShare = 10 * time.Second, 1000
	// Even a try that is refused at once takes about 100 µs. So those of all clients are kept retryGap apart.
	retryGap = time.Millisecond
)

// retries says when refused subscriptions should come again, so that a crowd's tries do not take the cores from those who are served.
type retries struct {
	mu sync.Mutex
	// last is when the line of them ends.
	last time.Duration
}

// after takes the work that a refusal has lost.
func (r *retries) after(wasted, now time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = min(max(r.last, now)+retryGap, now+maxRetryWhenFull)
	return min(max(retryWhenFull, wasteShare*wasted, r.last-now), maxRetryWhenFull)
}
