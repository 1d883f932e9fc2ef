package gate

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
)

const (
	// maxHistory bounds a History's changes.
	maxHistory = 256
	// maxAge keeps a History's IDs comparable with recent ones.
	maxAge = 1 << 24
)

// History has the latest changes that the present witness has listed, whether or not rounds have answered for them. It never changes,
// so any goroutine may read it. A nil History knows nothing.
type History struct {
	// It has each change that ends after from, as far as the witness has read.
	from    lsn.Position
	changes []physical.Change
	// The transactions from young on have changed no catalog unless they are listed. It is zero until the witness is joined.
	young uint32
}

// History gives that, and the position up to which it is complete.
func (g *Gate) History() (*History, lsn.Position) { return g.witness.history, g.witness.to }

// OnlyChangeAfter reports whether no other transaction than one has a change that ends after from, and by to.
func (h *History) OnlyChangeAfter(from, to lsn.Position, transaction uint32) bool {
	return h != nil && h.from <= from && !slices.ContainsFunc(h.changes, func(c physical.Change) bool {
		return from < c.End && c.End <= to && c.Transaction != transaction
	})
}

// EndOf gives the position of a transaction's change, or zero if none is listed.
func (h *History) EndOf(transaction uint32) lsn.Position {
	for i := 0; h != nil && i < len(h.changes); i++ {
		if h.changes[i].Transaction == transaction {
			return h.changes[i].End
		}
	}
	return 0
}

// Harmless reports whether a transaction that has ended within the history has changed no catalog.
func (h *History) Harmless(transaction uint32) bool {
	return h.sawWhole(transaction) && !slices.ContainsFunc(h.changes, func(c physical.Change) bool { return c.Transaction == transaction })
}

// SawAllOf reports whether the witness has seen the whole of each of some transactions.
func (h *History) SawAllOf(transactions ...uint32) bool {
	return h != nil && !slices.ContainsFunc(transactions, func(id uint32) bool { return !h.sawWhole(id) })
}

// Between lists the changes that one snapshot does not see and a later one does, in order.
func (h *History) Between(earlier, later Activity) []physical.Change {
	return slices.DeleteFunc(slices.Clone(h.changes), func(c physical.Change) bool { return !earlier.Runs(c.Transaction) || later.Runs(c.Transaction) })
}

func (h *History) sawWhole(transaction uint32) bool {
	return h != nil && h.young != 0 && int32(transaction-h.young) >= 0
}

// after gives the history with the next testimony.
func (h *History) after(t physical.Testimony) *History {
	if h == nil && t.From != 0 {
		h = &History{from: t.From}
	}
	for _, c := range t.Changes {
		if c.Inert && h.sawWhole(c.Transaction) {
			continue
		}
		h = &History{h.from, append(slices.Clip(h.changes), c), h.young}
		if oldest := h.changes[0]; len(h.changes) > maxHistory {
			h.from, h.changes = oldest.End, h.changes[1:]
			if h.sawWhole(oldest.Transaction) {
				h.young = oldest.Transaction + 1
			}
		}
	}
	return h
}

// seeing takes a tick that comes after the witness's start. Later transactions log all that they do after that.
func (h *History) seeing(t *Tick) *History {
	switch {
	case h == nil || t.Written < h.from:
		return h
	case h.young == 0:
		return &History{h.from, h.changes, t.Next}
	case int32(t.Next-h.young) > maxAge:
		return &History{h.from, h.changes, t.Next - maxAge/2}
	}
	return h
}
