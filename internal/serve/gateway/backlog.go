package gateway

import "github.com/fanlight/fanlight/internal/live/delivery"

var errNoOutputMemory = &delivery.Refusal{Message: "this node has too much unsent output to print a large row", RetryAfter: fullRetry}

// Backlog implements delivery.Sink.
func (c *connection) Backlog() int { return int(c.socket.backlog.Load() + c.spooledBytes.Load()) }

// congested is delivery.Options.Congested. Until half of the node's backlog is taken, a step of any size may start.
func (c *connection) congested() (room int, congested bool) {
	if output := c.gateway.outputMemory; output.used() <= output.bound()/2 {
		return 0, false
	}
	return c.socket.memory.spare(NewWork) * heldPerFree / (heldPerFree + 1), true
}

// giveWay ends the connection, and drops its unsent output at once.
func (c *connection) giveWay() {
	c.end(errSlow)
	c.socket.reset()
}

func (c *connection) tooFarBehind() bool {
	backlog := c.Backlog()
	return backlog > c.gateway.config.Limits.BacklogBytes ||
		backlog > 0 && !c.socket.trusted.Load() ||
		backlog > smallBacklogBytes && c.socket.memory.spare(LiveWork) < 0
}

// admitOutput is asked about every batch and pong, and ends a connection that may have no more. No step may follow
// too much unsent output, but some replies and progress may, or a large step would not get through. It needs mu.
func (c *connection) admitOutput(bytes int) bool {
	if !c.tooFarBehind() {
		c.lateBytes = 0
	} else if c.lateBytes += bytes; c.lateBytes > maxLateBytes {
		c.endLocked(errSlow)
	}
	return !c.ended
}
