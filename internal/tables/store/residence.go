package store

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// A row in memory takes about rowOverheadBytes for its header, slot and version, and in each index its
	// key, or indexedBytes if that is more.
	rowOverheadBytes, indexedBytes = 38, 20
	// The smallest tables have one part in smallShare of the budget, whatever those take that must be whole.
	smallShare = 16
	// However many rows change, queries may bring in one part in readShare of the room for each length of the history.
	readShare = 4
	// A save is due once it would free one part in unsavedShare of the budget, and at least minUnsavedBytes.
	unsavedShare, minUnsavedBytes = 16, 1 << 20
	// While memory is short, the log waits for it once that is one part in overdueShare, and at least minOverdueBytes.
	overdueShare, minOverdueBytes = 4, 16 << 20
	// A row that the log brings into a partial table stays for two lengths of the history: one until it may be evicted, and
	// one until its memory is free. It counts double that, since the wait for each of those saves is in no other count.
	// One that stays bare counts bareWeight times what it takes itself.
	arrivalWeight, bareWeight = 4, 3
	// transitBytes is about what listing and saving such a row take beside itself.
	transitBytes = 128
)

// residence keeps what the tables hold in memory within Options.MaxBytes. The smallest tables are whole, in up to three
// quarters of it. Partial ones share half of the rest, or a quarter, since rows that come and go leave holes in slabs and
// leaves. They evict from three quarters of that on, because an evicted row's memory
// returns only when the horizon has passed.
type residence struct {
	maxBytes int64
	// spareBytes is what reads may still bring in.
	spareBytes atomic.Int64
	// fetchableBytes is what may still be brought in ahead of the commits that need it.
	fetchableBytes atomic.Int64
	// leavingBytes is what evicted rows still take.
	leavingBytes atomic.Int64

	// The others belong to the writer. crowded is set if the whole tables have more than their share.
	crowded bool
	// The next commit has the hands look at steps rows, of partialRows in all.
	steps, partialRows int
	leaving            queue[endedKeys]
	// overdue is set while much waits for a Save.
	overdue bool
	// wholeBytes is what the whole tables take, and widestRowBytes the most that any table's rows take on average.
	wholeBytes     int64
	widestRowBytes int
	// outgrownKeyless lists the tables that the next commit is to make partial. No Save can, since their rows need serials.
	outgrownKeyless []catalog.TableID
	// deletes is room for the hand's list.
	deletes []change
	// readBytes is what queries have brought in during this length of the history.
	period, readBytes int64
	// fetched is what the log has brought in, and no commit has yet changed or been counted for.
	fetched int64
}

func threeQuarters(bytes int64) int64 { return bytes - bytes/4 }

// memoryFor is about what some rows take, if their keys are like those of the rows in memory.
func (t *table) memoryFor(rows, rowBytes int) int64 {
	each := rowOverheadBytes
	for _, ix := range t.indexList() {
		each += t.entryBytes(ix)
	}
	return int64(rowBytes + rows*each)
}

func (t *table) entryBytes(ix *index) int {
	return max(indexedBytes, (ix.tree.KeyBytes()+ix.expectedKeyBytes)/max(t.residentRows, 1))
}

// memory is about what a table's current rows take. The writer's lock is held.
func (t *table) memory() int64 {
	bytes := t.memoryFor(t.residentRows, t.slabs.currentBytes-headerBytes*t.residentRows)
	for _, ix := range t.indexList() {
		bytes += ix.disk.covers.bytes
	}
	return bytes
}

// weigh is part of a round of vacuum, which answers for some ops.
func (s *Store) weigh(current *schema, ops int) {
	r := &s.residence
	var whole, divided int64
	r.partialRows, r.widestRowBytes = 0, 0
	for _, v := range current.views {
		bytes := v.memory()
		v.memoryBytes.Store(bytes)
		r.widestRowBytes = max(r.widestRowBytes, v.fittedRowBytes())
		if v.partial.Load() == nil {
			whole += bytes
		} else {
			divided, r.partialRows = divided+bytes, r.partialRows+v.residentRows
		}
	}
	for {
		left, found := r.leaving.popIf(func(rows endedKeys) bool { return rows.at <= s.horizon })
		if !found {
			break
		}
		r.leavingBytes.Add(-left.bytes)
	}
	room := max((r.maxBytes-whole)/2, r.maxBytes/4)
	if period := s.history.elapsed / max(s.history.retainMicros, time.Second.Microseconds()); period != r.period {
		r.period, r.readBytes = period, 0
	}
	r.spareBytes.Store(max(room-divided-r.leavingBytes.Load(), room/readShare-r.readBytes))
	r.fetchableBytes.Store(max(room, minOverdueBytes) - max(divided-s.history.maxBytes/bareWeight-room, 0))
	overdueBytes := max(max(r.maxBytes, s.history.maxBytes)/overdueShare, minOverdueBytes)
	savable := s.oldest
	if s.disk.saving.Load() { // Its own pin holds that back.
		savable = s.Retained()
	}
	pastBound := s.history.bytesBetween(s.nextHorizon, s.Head()) > s.history.maxBytes
	r.overdue = pastBound && s.history.bytesBetween(s.nextHorizon, savable) > overdueBytes ||
		whole > threeQuarters(r.maxBytes)+overdueBytes && len(s.outgrown(current.at(s.oldest))) > 0
	r.crowded = r.maxBytes > 0 && whole > threeQuarters(r.maxBytes)
	r.wholeBytes, r.outgrownKeyless = whole, s.outgrownKeyless(current)
	if excess := divided - threeQuarters(room); excess > 0 {
		r.steps = min(roundMargin*ops, 16+int(2*float64(r.partialRows)*float64(excess)/float64(divided)))
	}
}

// wholeShare hands out the part of the budget that is for whole tables.
type wholeShare struct{ maxBytes, indivisible, divisible int64 }

// left is what the next table that could be partial may take.
func (s *wholeShare) left() int64 {
	return max(threeQuarters(s.maxBytes)-s.indivisible, s.maxBytes/smallShare) - s.divisible
}

func (s *wholeShare) take(bytes int64, divisible bool) {
	if divisible {
		s.divisible += bytes
	} else {
		s.indivisible += bytes
	}
}

// inOrderOfClaim sorts tables for a wholeShare: first those that must be whole, and then the smallest.
func inOrderOfClaim(views []*view, divisible func(*view) bool, memory func(*view) int64) []*view {
	claim := func(v *view) int64 {
		if divisible(v) {
			return memory(v)
		}
		return -1
	}
	slices.SortStableFunc(views, func(a, b *view) int { return cmp.Compare(claim(a), claim(b)) })
	return views
}

// oversized picks the whole tables that must become partial.
func oversized(whole []*view, maxBytes int64) (picked []*view) {
	if maxBytes == 0 {
		return nil
	}
	share := wholeShare{maxBytes: maxBytes}
	for _, v := range inOrderOfClaim(whole, (*view).divisible, func(v *view) int64 { return v.memory() }) {
		if v.divisible() && v.memory() > share.left() {
			picked = append(picked, v)
		} else {
			share.take(v.memory(), v.divisible())
		}
	}
	return picked
}

// crowding lists the whole tables that must become partial.
func (s *Store) crowding(current *schema) []*view {
	if !s.residence.crowded {
		return nil
	}
	return oversized(slices.DeleteFunc(current.ordered(), func(v *view) bool { return v.partial.Load() != nil }), s.residence.maxBytes)
}

// outgrown lists those of the head that a Save can divide, as far as an earlier schema has them. The writer's lock is held.
func (s *Store) outgrown(earlier *schema) (tables []catalog.TableID) {
	for _, v := range s.crowding(s.schema.Load()) {
		if old := earlier.views[v.definition.ID]; old != nil && old.table == v.table && !v.primary.keyless {
			tables = append(tables, v.definition.ID)
		}
	}
	return tables
}

// outgrownKeyless lists the others, once they take more memory than their rewrite would.
func (s *Store) outgrownKeyless(current *schema) (tables []catalog.TableID) {
	var bytes int64
	for _, v := range s.crowding(current) {
		if v.primary.keyless {
			tables, bytes = append(tables, v.definition.ID), bytes+v.memory()
		}
	}
	if bytes <= min(s.commitBytes, rewriteBytes) {
		return nil
	}
	return tables
}

// WantsSave reports whether memory or disk waits for a Save at Oldest. It must not overlap with Save or Tend.
func (s *Store) WantsSave() bool {
	s.writer.Lock()
	defer s.writer.Unlock()
	if len(s.outgrown(s.schema.Load().at(s.oldest))) > 0 {
		return true
	}
	if slices.ContainsFunc(s.disk.unrecorded, func(r rewritten) bool { return r.at <= s.oldest }) {
		return true
	}
	r, savedAt := &s.residence, s.savedAt()
	if savedAt >= s.oldest {
		return false
	}
	enough := max(r.maxBytes/unsavedShare, minUnsavedBytes)
	if s.history.bytesBetween(savedAt, s.oldest) >= enough {
		return true
	}
	// An evicted row is freed only by a Save past its eviction, even if no row has changed.
	_, evicted := r.leaving.last(func(rows endedKeys) bool { return rows.at <= s.oldest })
	return evicted && (r.spareBytes.Load() <= 0 || r.leavingBytes.Load() >= enough) &&
		s.history.at(s.oldest).elapsed-s.history.at(savedAt).elapsed >= s.history.lengthMicros()/unsavedShare
}

// Strain says whether commits bring rows into memory faster than they can leave.
type Strain struct {
	// Unsaved is set if much waits for a Save. That frees nothing by itself: only later commits do.
	Unsaved bool
	// Pinned is set if much waits for a reader that is before the history.
	Pinned bool
	// Bytes adds up about what all commits so far have left for the history.
	Bytes int64
}

// Strain is for whoever applies commits, who should slow down while there is any.
func (s *Store) Strain() Strain {
	s.writer.Lock()
	defer s.writer.Unlock()
	s.pinning.Lock()
	defer s.pinning.Unlock()
	h := &s.history
	strain := Strain{Unsaved: s.residence.overdue, Bytes: h.bytes}
	if h.floor > s.horizon {
		pinned := h.floor
		for pin := range s.pins {
			pinned = min(pinned, pin.Position())
		}
		const trailingBytes = 64 << 20 // A log of commits lets go of many at a time.
		strain.Pinned = h.bytesBetween(pinned, h.floor) > min(h.maxBytes/2+trailingBytes, h.maxBytes)
	}
	return strain
}
