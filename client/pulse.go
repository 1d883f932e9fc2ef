package client

import (
	"io"
	"sync"
	"time"
)

// Go keeps each timer on one processor. The garbage collector may take that one for a whole collection, and in a
// busy program no other runs its timers meanwhile. So a timer of the kernel's looks for marks that are overdue.

const pulseEvery = 50 * time.Millisecond

// programStart is the zero of Client.markDue.
var programStart = time.Now()

// pulse is shared by all of a program's clients, and runs while there are any.
var pulse struct {
	sync.Mutex
	clients map[*Client]bool
	ticks   io.ReadCloser
}

// joinPulse does nothing where the kernel gives no timer, or on a test's fake clock, which is in the past.
func (c *Client) joinPulse() {
	if time.Since(programStart) < 0 {
		return
	}
	pulse.Lock()
	defer pulse.Unlock()
	if pulse.ticks == nil {
		ticks, err := kernelTicks(pulseEvery)
		if err != nil {
			return
		}
		pulse.ticks, pulse.clients = ticks, map[*Client]bool{}
		go wakeOverdue(ticks)
	}
	pulse.clients[c], c.pulsed = true, true
}

func (c *Client) leavePulse() {
	pulse.Lock()
	defer pulse.Unlock()
	if pulse.clients[c] && len(pulse.clients) == 1 {
		pulse.ticks.Close()
		pulse.ticks = nil
	}
	delete(pulse.clients, c)
}

func wakeOverdue(ticks io.Reader) {
	count := make([]byte, 8)
	for {
		if _, err := ticks.Read(count); err != nil {
			return
		}
		pulse.Lock()
		now := int64(time.Since(programStart))
		for c := range pulse.clients {
			if due := c.markDue.Load(); due != 0 && due < now {
				c.wakeToMark(due)
			}
		}
		pulse.Unlock()
	}
}

// wakeToMark ends the wait of the client's goroutine, without a timer.
func (c *Client) wakeToMark(due int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	stillDue := c.markDue.CompareAndSwap(due, 0)
	if !stillDue || c.stale {
		return
	}
	if c.link != nil {
		_ = c.link.conn.SetReadDeadline(programStart)
	}
	c.wakeUp()
}
