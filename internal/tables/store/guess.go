package store

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/base/prefetch"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// guess is the effect of one update or delete. It holds until the old row's header is disowned, which
// is when the row is changed, deleted or moved.
type guess struct {
	op    *entry.Op
	table *stagedTable
	// header is nil unless the guess was made, and has not been seen to fail.
	header *header
	// slot is the one that it has claimed, and number its place in the table's changes. Either may be none.
	slot, number uint32
}

// checkGuesses withdraws those that no longer hold.
func checkGuesses(guesses []guess) {
	const ahead = 2 * lookAhead
	for i := -ahead; i < len(guesses); i++ {
		if i+ahead < len(guesses) {
			prefetch.Of(guesses[i+ahead].header).Fetch()
		}
		if i >= 0 && guesses[i].header != nil && guesses[i].header.version() == none {
			guesses[i].header = nil
		}
	}
}

// stagedTable is the draft that the guesses on one view of a table would make, if all were committed together.
type stagedTable struct {
	id      catalog.TableID
	view    *view // nil if the catalog has no such table
	changes []change
	// keys has one for each change, unless gaps is set. Then a change has been emptied since.
	keys    unsaved
	gaps    bool
	loose   looseRows
	guesses int

	// At a commit, committed counts its guesses, failed has those that do not hold, and drafted is set if all were mended.
	committed int
	failed    []*guess
	drafted   bool
}

// guessing is the memory that guesses are made in.
type guessing struct {
	view    *view
	guesses []*guess
	keys    batch
	probes  []tree.Probe
	changes []change
}

func (v *view) canGuess(op *entry.Op) bool {
	return v != nil && !v.primary.keyless && (op.Kind == entry.Delete || op.Kind == entry.Update && op.Old == "") && v.check(op) == nil
}

// guess makes guesses that the view can, for the first time or again.
func (t *stagedTable) guess(w *guessing, guesses []*guess) {
	v, count := t.view, len(guesses)
	w.view, w.guesses = v, guesses
	w.keys.entries = gather(count, w, &w.keys, func(w *guessing, b *batch, i int) {
		op := w.guesses[i].op
		b.entries = append(b.entries, tree.Entry{Key: w.view.primary.key(b, w.view, cmp.Or(op.Old, op.New), none)})
	})
	w.probes, w.changes = slices.Grow(w.probes[:0], count)[:count], slices.Grow(recycle(w.changes), count)[:count]
	inPieces(count, w, (*guessing).replay)
	for i, g := range guesses {
		if g.header != nil {
			t.accept(g, &w.changes[i], &w.keys.entries[i])
		}
	}
}

// replay gives each op that fits its row a change, a header, and the slot beside its key.
func (w *guessing) replay(start, end int) {
	v, keys := w.view, w.keys.entries
	for i := start; i < end; i++ {
		w.probes[i] = tree.Probe{Tree: v.primary.tree, Key: keys[i].Key}
	}
	for from := start; from < end; from += prefetchOps {
		to := min(from+prefetchOps, end)
		tree.Prefetch(w.probes[from:to])
		for i := from; i < to; i++ {
			w.changes[i].slot = none
			if slot, found := w.probes[i].FindLive(); found {
				w.changes[i].slot = slot
			}
		}
		v.findInSlots(w.changes[from:to])
		for i := from; i < to; i++ {
			c, g := &w.changes[i], w.guesses[i]
			if v.replay(g.op, g.op.New == "" || v.isWhole(g.op.New), &c.new, &c.new) == nil {
				g.header, keys[i].Slot = v.slabs.header(c.oldPlace), c.slot
				c.compare()
			}
		}
	}
}

// accept lists a guess's change in place of any that it had. A second op on one row gets no guess.
func (t *stagedTable) accept(g *guess, c *change, key *tree.Entry) {
	if g.slot != key.Slot && !t.view.guessedSlots.add(key.Slot) {
		g.header = nil
		return
	}
	g.slot = key.Slot
	t.loose.put(c)
	switch {
	case c.old != "" && g.number == none:
		g.number, t.changes = uint32(len(t.changes)), append(t.changes, *c)
		t.keys.add(0, key.Key)
	case c.old != "":
		t.changes[g.number] = *c
	case g.number != none:
		g.number, t.gaps = none, true
	}
}

// mend makes the failed guesses again, and reports whether all then hold.
func (t *stagedTable) mend(w *guessing) bool {
	if slices.ContainsFunc(t.failed, func(g *guess) bool { return !t.view.canGuess(g.op) }) {
		return false
	}
	t.guess(w, t.failed)
	return !slices.ContainsFunc(t.failed, func(g *guess) bool { return g.header == nil })
}

// exact reports whether the table has the changes and keys of the commit, and no others.
func (t *stagedTable) exact() bool { return t.committed == t.guesses && !t.gaps }

// slotSet has a bit for each slot.
type slotSet []uint64

// add reports whether the slot is new to the set.
func (s *slotSet) add(slot uint32) bool {
	word, bit := int(slot/64), uint64(1)<<(slot%64)
	if word >= len(*s) {
		*s = append(*s, make([]uint64, word+1-len(*s))...)
	}
	isNew := (*s)[word]&bit == 0
	(*s)[word] |= bit
	return isNew
}
