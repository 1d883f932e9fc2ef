package gateway

import (
	"time"

	"github.com/fanlight/fanlight/internal/base/memory"
)

// fullRetry is when to try again what the node had no memory for.
const fullRetry = 2 * time.Second

// Budget is one use of the node's memory by many holders. Each may have free bytes that do not count.
type Budget struct {
	node *memory.Node
	use  memory.Use
	free int
}

// NewBudget also sets the use's bound.
func NewBudget(node *memory.Node, use memory.Use, bound, free int) *Budget {
	node.SetBound(use, int64(max(bound, 1)))
	return &Budget{node, use, free}
}

// Resize moves a holder from the bytes that it has to another number, and reports whether there was room.
func (b *Budget) Resize(held *int, bytes int) bool {
	growth := int64(max(bytes-b.free, 0) - max(*held-b.free, 0))
	if growth != 0 && !b.node.TryAdd(b.use, 0, growth) {
		return false
	}
	*held = bytes
	return true
}

// backlogBytes is the memory that all sockets and spools hold.
func (g *Gateway) backlogBytes() int64 { return g.config.Memory.Used(memory.Output) }

func (g *Gateway) countBacklog(bytes int64) { g.config.Memory.Add(memory.Output, 0, bytes) }

func (g *Gateway) congested() bool {
	return g.backlogBytes() > int64(g.config.Limits.NodeBacklogBytes)/4*3
}
