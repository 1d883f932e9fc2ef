package store

import (
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// partial is the state of a table of which memory has only some rows.
//
// The invariant: a row is in memory with all its versions since the horizon, or it is in the image and
// unchanged since the horizon. So the image needs no versions, and memory always wins. To keep it,
// the horizon never passes the image's position, and a row is installed before it is changed.
//
// To the indexes, an eviction is a delete at some commit, and an install is an insert that began where
// the eviction ended, or at 0. So no row ever vanishes from a position that a reader already has.
type partial struct {
	// number is that of its rows in the image.
	number tableNumber
	// since is the first position at which rows may be missing from memory.
	since lsn.Position
	// first stands in for its part of the record until a Save has it, if its rows went straight to the image.
	first tableRecord
	// savedAt is the position of its rows in the image.
	savedAt atomic.Uint64
	// marks has one for each slot.
	marks pool[atomic.Uint32]
	// lap counts the rounds of the hand, which is the key that eviction looks at next, and belongs to the writer.
	lap  atomic.Uint32
	hand string
	// The hand rests until restUntil, by the history's clock.
	restUntil int64
	bare      bareSlots

	// These belong to Save and Tend.
	pass  *pass
	scrub *scrub
}

// The marks of a slot.
const (
	unused uint32 = iota
	used          // since the hand last passed
	evicted
)

// divisible reports whether a table can be partial.
func (v *view) divisible() bool { return !v.primary.keyless || v.primary.hashed != nil }

// divide makes a table partial. The image has its rows as of savedAt.
func (s *Store) divide(v *view, savedAt, since lsn.Position) {
	s.disk.readable[v.becomePartial(savedAt, since).number] = true
	s.disk.inUse.Store(true)
}

func (v *view) becomePartial(savedAt, since lsn.Position) *partial {
	p := &partial{number: v.filing.number, since: since}
	p.savedAt.Store(uint64(savedAt))
	p.addMarks(v.table)
	v.dropIndexes((*index).isSketch) // They name slots, which rows on disk lack.
	v.partial.Store(p)
	return p
}

func (p *partial) addMarks(t *table) {
	for p.marks.used < t.slots.used {
		p.marks.take()
	}
}

func (p *partial) touch(slot uint32) {
	if mark := p.marks.at(slot); mark.Load() == unused {
		mark.CompareAndSwap(unused, used)
	}
}

// floor is a position that the image has reached, and from which memory has every change. The horizon must be held.
// It passes savedAt only for a table that is gone, which is no longer vacuumed.
func (p *partial) floor(horizon lsn.Position) lsn.Position {
	return min(horizon, lsn.Position(p.savedAt.Load()))
}

// knows reports whether memory speaks for a primary key, which it also does for a deleted one. If it does not,
// the image does, and evictedAt is where the row's last stay in memory ended.
func (t *table) knows(key string, floor lsn.Position) (known bool, evictedAt lsn.Position) {
	slot, end, found := t.primary.tree.Newest(key)
	switch {
	case !found || end <= floor:
		return false, 0
	case end != tree.Live && t.partial.Load().marks.at(slot).Load() == evicted:
		return false, end
	default:
		return true, 0
	}
}

// isCurrent reports whether a view's table is that of the head.
func (s *Store) isCurrent(v *view) bool {
	current := s.schema.Load().views[v.definition.ID]
	return current != nil && current.table == v.table
}

// install brings rows from the image into memory, apart from those that it knows by now. Their keys are different. The
// writer's lock is held, and so has been pinImage, or that lock, since before they were read.
func (s *Store) install(t *table, rows []savedRow) {
	installed := s.installBare(t, rows)
	for _, ix := range t.indexList()[1:] {
		ix.takeIn(installed, s.horizon)
	}
	for i := range installed {
		t.partial.Load().bare.remove(installed[i].slot)
	}
}

// installBare is install for the primary index alone. It gives an insert for each row that was new to memory.
func (s *Store) installBare(t *table, rows []savedRow) (changes []change) {
	var begins []lsn.Position
	for _, saved := range rows {
		if known, evictedAt := t.knows(saved.key, s.horizon); !known && saved.row != "" {
			changes, begins = append(changes, change{new: saved.row}), append(begins, evictedAt)
		}
	}
	if len(changes) == 0 {
		return nil
	}
	// The versions begin at 0. One that began later could be taken for a freed one that another's far still names.
	_, bytes, _ := t.placeVersions(changes, 0, s.horizon)
	taken := t.memoryFor(len(changes), bytes)
	s.residence.spareBytes.Add(-taken)
	s.residence.fetchableBytes.Add(-taken)
	for i := range changes {
		t.partial.Load().touch(changes[i].slot)
		t.partial.Load().bare.add(changes[i].slot)
	}
	entries := func(ix *index) []tree.Entry {
		b := batch{entries: make([]tree.Entry, len(changes))}
		for i, c := range changes {
			b.entries[i] = tree.Entry{Key: ix.keyOf(&b, c.new), Slot: c.slot, Begin: begins[i], End: tree.Live}
			b.keepRoom()
		}
		tree.Sort(b.entries)
		return b.entries
	}
	t.primary.tree.Apply(entries(t.primary), s.horizon)
	if b := t.building; b != nil {
		b.missed = append(b.missed, entries(b.index)...)
		for i := range changes {
			b.installed = append(b.installed, changes[i].slot)
		}
	}
	return changes
}
