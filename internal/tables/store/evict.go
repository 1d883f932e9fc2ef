package store

import (
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// maxSparedRows is how many rows a cover may keep in memory. One at the growing end of an index would have no bound.
// The next read covers again what it needs.
const maxSparedRows = 2 * maxPageRows

// maxLaps bounds the laps in one length of the history. If changed rows alone pass the budget, the hand
// would race round in vain, and take every cover for idle.
const maxLaps = 4

// stepWork is how many used or young rows the hand passes for the cost of judging one by its covers.
const stepWork = 8

// evict ends a commit, before any reader has its position. Each table's hand takes about as long for a lap.
func (s *Store) evict() {
	r := &s.residence
	for _, definition := range s.tx.schema.catalog.Tables {
		v := s.tx.schema.views[definition.ID]
		p := v.partial.Load()
		if p != nil { // The history may have been cut short meanwhile.
			p.restUntil = min(p.restUntil, s.history.elapsed+s.history.lengthMicros()/maxLaps)
		}
		// A build could not tell the order of an eviction and an install at one position.
		if p != nil && v.building == nil && s.history.elapsed >= p.restUntil {
			s.evictFrom(v, 1+r.steps*min(v.residentRows, r.partialRows)/max(r.partialRows, 1))
		}
	}
	r.steps = 0
}

// evictFrom moves a table's hand, at most to the end of its lap. It goes in pieces, since memory is short already.
func (s *Store) evictFrom(v *view, steps int) {
	const pieceSteps = 16 << 10
	p := v.partial.Load()
	for lap := p.lap.Load(); steps > 0 && p.lap.Load() == lap; steps -= pieceSteps {
		leaving := s.moveHand(v, min(steps, pieceSteps))
		s.evictRows(v, leaving)
		s.residence.deletes = recycle(leaving)
	}
}

// moveHand looks at some rows, and gives a delete for each that may go. It has removed their covers.
func (s *Store) moveHand(v *view, steps int) (leaving []change) {
	p := v.partial.Load()
	leaving = s.residence.deletes
	var cursor tree.Cursor
	defer cursor.Close()
	cursor.Seek(v.primary.tree, p.hand, string([]byte{pastAll}), s.tx.position, false)
	for work := steps * stepWork; work > 0; work-- {
		slot, found := cursor.Next()
		if !found {
			p.endLap(v)
			p.restUntil = max(s.history.elapsed, p.restUntil+s.history.lengthMicros()/maxLaps)
			return leaving
		}
		number := v.slots.at(slot).Load()
		newest := v.versions.at(number)
		if p.marks.at(slot).Swap(unused) == used || newest.begin() > s.horizon {
			continue
		}
		work -= stepWork
		c := change{old: v.stored(newest), slot: slot, oldVersion: number, oldPlace: place(newest.place.Load())}
		if p.uncover(v, &c, &s.tx.scratch) {
			leaving = append(leaving, c)
		}
	}
	p.hand = string(append(cursor.AppendKey(nil), 0))
	return leaving
}

func (p *partial) isIdle(c *cover) bool { return p.lap.Load()-c.usedLap.Load() > 1 }

// endLap removes the idle covers that no eviction has, because they have no rows.
func (p *partial) endLap(v *view) {
	for _, ix := range v.indexList() {
		ix.disk.covers.removeAll(p.isIdle)
	}
	p.hand = ""
	p.lap.Add(1)
}

// uncover removes the covers that have a row, unless one of them keeps it.
func (p *partial) uncover(v *view, c *change, scratch *batch) (removed bool) {
	indexes, lap := v.indexList(), p.lap.Load()
	holders := make([]*cover, 0, 16)
	for _, ix := range indexes {
		var holder *cover
		if ix.disk.covers.bytes > 0 {
			scratch.text = scratch.text[:0]
			holder = ix.disk.covers.at(ix.keyOf(scratch, c.old))
		}
		if holder != nil && !p.isIdle(holder) && holder.spares(lap) {
			return false
		}
		holders = append(holders, holder)
	}
	for i, holder := range holders {
		if holder != nil {
			indexes[i].disk.covers.remove(holder)
		}
	}
	return true
}

func (c *cover) spares(lap uint32) bool {
	if c.sparedLap != lap {
		c.spared, c.sparedLap = 0, lap
	}
	c.spared++
	return c.spared <= maxSparedRows
}

func (s *Store) evictRows(v *view, leaving []change) {
	if len(leaving) == 0 {
		return
	}
	for i := range leaving {
		v.partial.Load().marks.at(leaving[i].slot).Store(evicted)
	}
	rows, bytes, _ := v.placeVersions(leaving, s.tx.position, s.horizon)
	for _, ix := range v.indexList() {
		s.editIndex(v, ix, ix.edits(v, v.inIndex(ix, leaving, &s.tx.scratch), s.tx.position, &s.tx.scratch), s.horizon)
	}
	freed := v.memoryFor(-rows, -bytes)
	s.residence.leaving.push(endedKeys{s.tx.position, freed})
	s.residence.leavingBytes.Add(freed)
}
