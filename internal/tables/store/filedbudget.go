package store

import (
	"fmt"
	"slices"
)

// Any user can have an index of a partial table filed, and its keys hold whole values. So the long keys of the automatic ones
// may take only as much of the disk as the rows of those tables, and filedSpareBytes more. Reads are right without them.

const (
	filedSpareBytes = 64 << 20
	// Keys of up to shortKeyBytes are what joins need, however narrow the rows. Only maxAutomatic bounds those.
	shortKeyBytes = 64
	// About weighedRows of a run stand for all.
	weighedRows = 4096
)

// filedWeight is what an entry counts for. Its key ends with the primary key, which is also what it leads to, but
// a delete does not tell that.
func filedWeight(key string) int64 { return max(keyWeight(len(key))-keyWeight(shortKeyBytes), 0) }

// filedRoom is what the automatic indexes leave of that budget. It belongs to Save and Tend.
func (s *Store) filedRoom() int64 {
	room := s.filedSpareBytes
	for _, v := range s.schema.Load().views {
		if v.partial.Load() == nil {
			continue
		}
		room += max(v.rowBytes.Load(), 0)
		for _, ix := range v.automatic() {
			room -= ix.disk.bytes.Load()
		}
	}
	return room
}

// shedFiled gives up the largest automatic index, if they have outgrown the budget. The next Save takes it off the disk.
func (s *Store) shedFiled() {
	if s.filedRoom() >= 0 {
		return
	}
	var owner *view
	var largest *index
	for _, v := range s.schema.Load().ordered() {
		for _, ix := range v.automatic() {
			if largest == nil || ix.disk.bytes.Load() > largest.disk.bytes.Load() {
				owner, largest = v, ix
			}
		}
	}
	if largest != nil {
		s.refuse(owner, largest)
	}
}

// refuseUnfitting gives up the automatic indexes of a pass that will not fit, if the rows that are left are like the next.
func (s *Store) refuseUnfitting(v *view, p *pass, next []*run) {
	var rows int64
	for _, r := range next {
		rows += int64(len(r.rows))
	}
	room, left := s.filedRoom(), max(v.rows.Load()-p.rows, rows)
	var keys batch
	p.indexes = slices.DeleteFunc(p.indexes, func(ix *index) bool {
		if ix == v.primary || v.declares(ix.columns) {
			return false
		}
		var bytes int64
		weighed := 0
		for _, r := range next {
			for i := 0; i < len(r.rows); i += 1 + len(r.rows)/weighedRows {
				keys.text = keys.text[:0]
				bytes, weighed = bytes+filedWeight(ix.keyOf(&keys, r.rows[i].row)), weighed+1
			}
		}
		if bytes = bytes / int64(max(weighed, 1)) * left; bytes <= max(room, 0) {
			room -= bytes
			return false
		}
		refused := s.refuse(v, ix)
		if refused {
			for _, number := range ix.disk.numbers() {
				s.disk.lingering[number] = 0
			}
		}
		return refused
	})
}

// refuse drops an automatic index, and keeps reads from asking for it for a while. It fails if the catalog has come to declare it.
func (s *Store) refuse(v *view, ix *index) bool {
	s.writer.Lock()
	defer s.writer.Unlock()
	if s.isCurrent(v) && s.schema.Load().views[v.definition.ID].declares(ix.columns) {
		return false
	}
	v.advising.Lock()
	defer v.advising.Unlock()
	if v.refused == nil || len(v.refused) > trackedShapes {
		v.refused = map[string]int64{}
	}
	v.refused[fmt.Sprint(ix.columns)] = s.seconds.Load() + crowdedSeconds
	v.dropIndexes(func(other *index) bool { return other == ix })
	s.dropIdleIndexes(unusedSeconds, crowdedSeconds) // The next attempt may then fit.
	return true
}
