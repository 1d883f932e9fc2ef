package replica

import (
	"slices"

	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// maxAheadBytes bounds the parts that are offered. If a transaction is cut off, its parts stay here
// and on the followers until the next large one is appended.
const maxAheadBytes = 8 << 20

// ahead holds the parts that have arrived of transactions that are not in the chain yet.
type ahead struct {
	parts []*entry.Part
	bytes int
	// first is the number of parts[0], among all that were offered.
	first int
}

// weight allows for the memory of a part that compresses well, since the tables unpack what is offered.
func weight(part *entry.Part) int { return max(part.Size(), part.PlainBytes()/4) }

// Offer lets cursors pass on a part before its batch is appended. It does nothing if there is no room.
func (r *Replica) Offer(part *entry.Part) {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := &r.ahead
	if part.Shelved() || a.bytes+weight(part) > maxAheadBytes {
		return
	}
	a.parts, a.bytes = append(a.parts, part), a.bytes+weight(part)
	r.wake()
}

// drop removes a batch's parts and all before them. If it has others, all are left over.
func (a *ahead) drop(batch *chain.Batch) {
	if len(batch.Parts) == 0 {
		return
	}
	own := make(map[*entry.Part]bool, len(batch.Parts))
	for _, part := range batch.Parts {
		own[part] = true
	}
	end := len(a.parts)
	for i, part := range slices.Backward(a.parts) {
		if own[part] {
			end = i + 1
			break
		}
	}
	for _, part := range a.parts[:end] {
		a.bytes -= weight(part)
	}
	a.parts, a.first = slices.Clone(a.parts[end:]), a.first+end
}

// takeOffered gives the parts that were offered since the last call, once the cursor has read every batch.
// One that is past the head has their commits already, and its node would wait for those to end.
func (c *Cursor) takeOffered() []*entry.Part {
	r := c.replica
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.after != r.head.Position {
		return nil
	}
	parts := r.ahead.parts[max(c.offered-r.ahead.first, 0):]
	c.offered = r.ahead.first + len(r.ahead.parts)
	return parts
}
