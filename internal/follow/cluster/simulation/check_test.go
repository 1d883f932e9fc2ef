package simulation

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/follow/cluster/member"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The checks judge by the primary's own record. They use none of the hashes that the nodes rely on.

func (w *world) commitAt(history lsn.History, mark chain.Mark) *commit {
	if !mark.IsOrigin() {
		return w.primary.byMicros[mark.CommitMicros]
	}
	return w.origins[history]
}

// checkBatch: a node's log is a path through the primary's commits, with no gap.
func (n *node) checkBatch(batch *chain.Batch) {
	n.w.largestBatch = max(n.w.largestBatch, int64(batch.Bytes()))
	for _, item := range batch.Items {
		c := n.w.primary.byMicros[item.CommitMicros]
		if c.parent != n.held.head {
			n.w.violate("%s put %s after %s, which is not the commit before it", n.machine.address, c.Position, n.held.head.Position)
		}
		n.held.head = c
	}
}

// checkTables: the tables are what the primary's were at that commit.
func (n *node) checkTables() {
	pin, want := n.held.tables.PinHead(), n.held.applied
	defer pin.Release()
	if pin.Position() != want.Position || policyName(pin.Snapshot().Catalog()) != policyName(want.catalog) {
		n.w.violate("%s has the wrong position or catalog at %s", n.machine.address, want.Position)
	}
	want.eachRow(func(table catalog.TableID, row value.Row) {
		if got, _ := pin.Snapshot().Get(table, row.Value(0)); got != row {
			n.w.violate("%s has the wrong row %v of table %d at %s", n.machine.address, row.Value(0), table, want.Position)
		}
	})
}

// checkCatalog: a reader decodes the log with the catalog at its head.
func (n *node) checkCatalog() {
	_, got := n.held.Head()
	if want, _ := n.held.head.catalog.Encode(); !bytes.Equal(got, want) {
		n.w.violate("%s has the wrong catalog at %s", n.machine.address, n.held.head.Position)
	}
}

// checkProof: the node holds a commit at that position which was made after that moment, and so
// comes after everything that had committed by then.
func (n *node) checkProof(proof chain.Proof) {
	c := n.held.head.at(proof.Position)
	if proof.History != n.held.History() || c.Position != proof.Position || c.madeAt < n.bornAt+proof.At {
		n.w.violate("%s believes that %s was fresh at %v, but its commit there is from %v", n.machine.address, proof.Position, n.bornAt+proof.At, c.madeAt)
	}
}

func (n *node) noteSynced() {
	history := n.held.History()
	if n.w.synced[history] == nil {
		n.w.synced[history] = make([]lsn.Position, n.w.primary.place)
	}
	_, durable := n.held.Bounds()
	n.w.synced[history][n.place] = max(n.w.synced[history][n.place], durable)
}

// checkConfirm: the slot lets go only of what a majority of the roster has synced, and
// a reader goes on alone only as checkDesertion allows.
func (n *node) checkConfirm(position lsn.Position) {
	roster, holders := n.member.View().Roster, 0
	for _, address := range roster {
		if n.w.synced[n.held.History()][n.w.machine(address).place] > position {
			holders++
		}
	}
	deserted := len(roster) == 1 && slices.ContainsFunc(n.w.primary.company, func(other string) bool { return other != roster[0] && !n.w.machine(other).excused })
	if 2*holders <= len(roster) || n.w.together && deserted {
		n.w.violate("%s confirmed %s, which only %d of %v had synced", n.machine.address, position, holders, roster)
	}
}

// noteExcuse lets an excuse last a little beyond the news that ends it, for a decision that waits for the database.
func (n *node) noteExcuse(peer string, excused bool) {
	if n.excusedUntil == nil {
		n.excusedUntil = map[string]time.Duration{}
	}
	if excused {
		n.excusedUntil[peer] = math.MaxInt64
	} else {
		n.excusedUntil[peer] = min(n.excusedUntil[peer], n.w.now+second)
	}
}

// noteDurable notes when the last commit that a peer has synced was made.
func (n *node) noteDurable(status member.Status) {
	if h := n.held; h != nil && status.History == h.History() && h.head.at(status.Disk.Durable) != nil {
		n.usefulAt[status.From] = h.head.at(status.Disk.Durable).madeAt
	}
}

// checkDesertion: a reader makes itself the whole roster only on its own latest news of each other member. That
// says that the member is of no use, or is seconds old, in which the database has let nobody else take the lease.
func (n *node) checkDesertion(call member.Call) {
	if !n.w.together || len(rosterIn(call.Document)) != 1 || len(rosterIn(call.Old.Document)) == 1 {
		return
	}
	for _, other := range rosterIn(call.Old.Document) {
		if other == n.machine.address || n.excusedUntil[other] >= n.w.now {
			continue
		}
		if n.w.now-n.usefulAt[other] < 4*second || n.w.now-n.w.primary.beatingSince < 4*second {
			n.w.violate("%s goes on alone, though %s may be of use", n.machine.address, other)
		}
		n.w.machine(other).excused = true
	}
}

// checkLogSize allows for what was in memory when the bound was reached, and for the segment that holds
// the checkpoint's position. Each of those may end with one batch past its limit, and one huge batch does not count.
func (n *node) checkLogSize() {
	bound := n.w.logBytes
	if size := n.held.LogBytes(); size > bound+bound/2+bound/16+3*n.w.largestBatch {
		n.w.violate("%s keeps %d bytes of log", n.machine.address, size)
	}
}

// settled reports that all is well: every node is fresh, on one history and on the primary's line of
// commits, and there is one slot, which holds little.
func (w *world) settled() bool {
	p := w.primary
	for _, m := range w.machines {
		n := m.node
		if !n.fresh() || n.held.History() != w.machines[0].node.held.History() || p.head().at(n.held.head.Position) != n.held.head {
			return false
		}
	}
	reader := w.reader()
	if reader == nil || len(reader.node.member.View().Roster) != len(w.machines) || len(p.slots) != 1 {
		return false
	}
	return w.slotAge() < second
}
