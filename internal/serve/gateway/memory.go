package gateway

import (
	"sync/atomic"
	"time"
)

// fullRetry is when to try again what the node had no memory for.
const fullRetry = 2 * time.Second

// Budget bounds the memory of many holders. Each may have Free bytes that do not count.
type Budget struct {
	Limit, Free int
	used        atomic.Int64
}

// Resize moves a holder from the bytes that it has to another number, and reports whether there was room.
func (b *Budget) Resize(held *int, bytes int) bool {
	growth := int64(max(bytes-b.Free, 0) - max(*held-b.Free, 0))
	if growth != 0 && b.used.Add(growth) > int64(b.Limit) && growth > 0 {
		b.used.Add(-growth)
		return false
	}
	*held = bytes
	return true
}

func (g *Gateway) congested() bool {
	return g.backlogBytes.Load() > int64(g.config.Limits.NodeBacklogBytes)/4*3
}
