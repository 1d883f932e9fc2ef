package store

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// Most rows that the log brings from the disk are changed once, in no indexed column, and read by nobody. To enter
// each in every index and take it out again was most of their cost. So such a row is bare: only the primary index has it.
//
// The invariant: if an index lacks a row that memory has, then the row has one key in it at all readable positions,
// the image has that entry, and no cover has it. So a page finds it. An index takes the row in before that key changes or
// is covered. See journal/cold-writes.md.

// bareSlots has a bit for each slot whose row some index may lack. It belongs to the writer.
type bareSlots []uint64

func (b bareSlots) has(slot uint32) bool {
	return int(slot/64) < len(b) && b[slot/64]>>(slot%64)&1 != 0
}

func (b *bareSlots) add(slot uint32) {
	for int(slot/64) >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[slot/64] |= 1 << (slot % 64)
}

func (b bareSlots) remove(slot uint32) {
	if b.has(slot) {
		b[slot/64] &^= 1 << (slot % 64)
	}
}

// takeIn gives an index an entry for each stored row that it lacks. They are the new ones of changes.
// An entry begins where the row's last stay in this index ended, if a reader can still see that one.
func (ix *index) takeIn(changes []change, horizon lsn.Position) {
	b := batch{entries: make([]tree.Entry, 0, len(changes))}
	for _, c := range changes {
		key := ix.keyOf(&b, c.new)
		if _, end, _ := ix.tree.Newest(key); end != tree.Live {
			b.entries = append(b.entries, tree.Entry{Key: key, Slot: c.slot, Begin: end, End: tree.Live})
		}
		b.keepRoom()
	}
	if tree.Sort(b.entries); ix.budgeted {
		ix.weight.count(b.entries, 0, horizon)
	}
	ix.tree.Apply(b.entries, horizon)
}

// takeInMoving precedes the edits that changes make to the indexes.
func (s *Store) takeInMoving(v *view, changes []change) {
	p := v.partial.Load()
	if p == nil || len(p.bare) == 0 {
		return
	}
	for _, ix := range v.indexList()[1:] {
		var moving []change
		for i, used := 0, ix.uses(); i < len(changes); i++ {
			if c := &changes[i]; c.old != "" && !c.same.Covers(used) && p.bare.has(c.slot) {
				moving = append(moving, change{new: c.old, slot: c.slot})
			}
		}
		ix.takeIn(moving, s.horizon)
	}
}

// takeInPage precedes a page's cover.
func (s *Store) takeInPage(p *page) {
	t, bare := p.view.table, p.view.partial.Load().bare
	var rows []change
	for i := 0; i < len(p.entries) && len(bare) > 0 && p.index != t.primary; i++ {
		if slot, found := t.primary.tree.FindLive(p.entries[i].key); found && bare.has(slot) {
			rows = append(rows, change{new: t.stored(t.version(slot, uncommitted-1)), slot: slot})
		}
	}
	p.index.takeIn(rows, s.horizon)
}

// inIndex gives those of some evictions whose rows an index has.
func (v *view) inIndex(ix *index, leaving []change, scratch *batch) []change {
	bare := v.partial.Load().bare
	if ix == v.primary || len(bare) == 0 {
		return leaving
	}
	var present []change
	for _, c := range leaving {
		found := !bare.has(c.slot)
		if !found {
			scratch.text = scratch.text[:0]
			_, found = ix.tree.FindLive(ix.keyOf(scratch, c.old))
		}
		if found {
			present = append(present, c)
		}
	}
	return present
}

// staysBare reports whether a change is to such a row, and moves it in no index.
func (v *view) staysBare(c *change) bool {
	p := v.partial.Load()
	return p != nil && c.old != "" && p.bare.has(c.slot) && !slices.ContainsFunc(v.indexList(), func(ix *index) bool { return !ix.ignores(c) })
}
