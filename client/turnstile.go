package client

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A bulk update can make thousands of a program's clients runnable at once, each with a large batch to decode. One whose
// mark fell due would wait in the scheduler's queue behind them all. So they line up where they can be woken to mark.

// yieldEvery is how often the line stands still until all other goroutines have run.
const yieldEvery = 10 * time.Millisecond

// turnstile is held only in passing. Each client makes the next one runnable, so the line moves as fast as cores are free.
var turnstile = make(chan struct{}, 1)

// lastYield counts from programStart.
var lastYield atomic.Int64

// passTurnstile allocates nothing while the pulse runs, since that would have each client help the collector first.
func (c *Client) passTurnstile() {
	for !c.enterTurnstile() {
		c.markStaleness(time.Now())
	}
	// No line would form while each client runs to its end, and one that has formed would keep its core.
	if time.Since(programStart)-time.Duration(lastYield.Load()) > yieldEvery {
		runtime.Gosched()
		lastYield.Store(int64(time.Since(programStart)))
	}
	<-turnstile
}

// enterTurnstile gives false if the client is woken first.
func (c *Client) enterTurnstile() bool {
	var due <-chan time.Time
	if !c.pulsed && !c.stale && c.history != 0 {
		due = time.After(c.freshness.left(time.Now()))
	}
	select {
	case turnstile <- struct{}{}:
		return true
	case <-c.wake:
	case <-due:
	}
	return false
}
