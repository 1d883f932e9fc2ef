package store

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	// A row in memory takes about rowOverheadBytes for its header, slot and version, and indexedBytes in each index.
	rowOverheadBytes, indexedBytes = 38, 20
	// A table of less than one part in smallShare of the budget always stays whole.
	smallShare = 256
	// However many rows change, queries may bring in one part in readShare of the room for each length of the history.
	readShare = 4
	// A save is due once it would free one part in unsavedShare of the budget, and at least minUnsavedBytes.
	unsavedShare, minUnsavedBytes = 16, 1 << 20
)

// residence keeps what the tables hold in memory within Options.MaxBytes. The smallest tables are whole, in up to three
// quarters of it. Partial ones share half of the rest, or a quarter, since rows that come and go leave holes in slabs and
// leaves. They evict from three quarters of that on, because an evicted row's memory
// returns only when the horizon has passed.
type residence struct {
	maxBytes int64
	// spareBytes is what reads may still bring in.
	spareBytes atomic.Int64
	// choosy is set once half the room is taken. Queries then bring in only what is read again.
	choosy atomic.Bool

	// overfull is set while the tables take more than the budget, and more than one commit may bring in.
	overfull atomic.Bool

	// The others belong to the writer. crowded is set if the whole tables have more than their share.
	crowded bool
	// outgrownKeyless lists the tables that the next commit is to make partial. No Save can, since their rows need serials.
	outgrownKeyless []catalog.TableID
	// The next commit has the hands look at steps rows, of partialRows in all.
	steps, partialRows int
	leaving            queue[endedKeys]
	leavingBytes       int64
	// arrivedBytes is what the commit has brought in, of rows that may leave once the history has passed them.
	arrivedBytes int64
	// deletes is room for the hand's list.
	deletes []change
	// readBytes is what queries have brought in during this length of the history.
	period, readBytes int64
}

func threeQuarters(bytes int64) int64 { return bytes - bytes/4 }

func (t *table) memoryFor(rows, rowBytes int) int64 {
	return int64(rowBytes + rows*(rowOverheadBytes+indexedBytes*len(t.indexList())))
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
	r.partialRows = 0
	for _, v := range current.views {
		bytes := v.memory()
		v.memoryBytes.Store(bytes)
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
		r.leavingBytes -= left.bytes
	}
	room := max((r.maxBytes-whole)/2, r.maxBytes/4)
	if period := s.history.elapsed / max(s.history.retainMicros, time.Second.Microseconds()); period != r.period {
		r.period, r.readBytes = period, 0
	}
	r.spareBytes.Store(max(room-divided-r.leavingBytes, room/readShare-r.readBytes))
	r.choosy.Store(divided > room/2)
	r.overfull.Store(r.maxBytes > 0 && whole+divided+r.leavingBytes > max(r.maxBytes, s.minCommitBytes))
	r.crowded = r.maxBytes > 0 && whole > threeQuarters(r.maxBytes)
	r.outgrownKeyless = nil
	for _, v := range s.crowding(current) {
		if v.primary.keyless && v.memory() > s.minCommitBytes {
			r.outgrownKeyless = append(r.outgrownKeyless, v.definition.ID)
		}
	}
	if excess := divided - threeQuarters(room); excess > 0 {
		// The hands reach full speed only as the room fills. A large commit's rows would otherwise be made up for at once, while the log waits.
		urgency, needed := float64(excess)/float64(1+room/4), 2*float64(r.partialRows)*float64(excess)/float64(divided)
		r.steps = min(roundMargin*ops, 16+int(min(needed, urgency*float64(roundMargin*ops))))
	}
}

// oversized picks the tables that must be partial, by what each would take whole.
func oversized(views []*view, maxBytes int64, memory func(*view) int64) (picked []*view) {
	if maxBytes == 0 {
		return nil
	}
	left := threeQuarters(maxBytes)
	for _, v := range views {
		if v.divisible() && memory(v) > maxBytes/smallShare {
			picked = append(picked, v)
		} else {
			left -= memory(v)
		}
	}
	slices.SortStableFunc(picked, func(a, b *view) int { return cmp.Compare(memory(a), memory(b)) })
	for len(picked) > 0 && memory(picked[0]) <= left {
		left, picked = left-memory(picked[0]), picked[1:]
	}
	return picked
}

// crowding lists the whole tables that must become partial.
func (s *Store) crowding(current *schema) []*view {
	if !s.residence.crowded {
		return nil
	}
	whole := slices.DeleteFunc(current.ordered(), func(v *view) bool { return v.partial.Load() != nil })
	return oversized(whole, s.residence.maxBytes, func(v *view) int64 { return v.memory() })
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

// Overfull reports whether rows have come into memory faster than they could leave. A Save should then not rest.
func (s *Store) Overfull() bool { return s.residence.overfull.Load() }

// WantsSave reports whether memory waits for a Save at Oldest.
func (s *Store) WantsSave() bool {
	s.writer.Lock()
	defer s.writer.Unlock()
	if len(s.outgrown(s.schema.Load().at(s.oldest))) > 0 {
		return true
	}
	r, savedAt := &s.residence, s.savedAt()
	if savedAt >= s.oldest {
		return false
	}
	held := s.history.at(s.oldest).bytes - s.history.at(savedAt).bytes
	if _, found := r.leaving.last(func(rows endedKeys) bool { return rows.at <= s.oldest }); found && r.spareBytes.Load() <= 0 {
		return s.history.at(s.oldest).elapsed-s.history.at(savedAt).elapsed >= s.history.retainMicros/unsavedShare
	}
	return held >= max(r.maxBytes/unsavedShare, minUnsavedBytes)
}
