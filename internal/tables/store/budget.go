package store

import (
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// Any user can bring an automatic index about, and its keys hold whole values. So each is weighed as it
// is built and as it grows, and is given up when it passes the budget. Reads are right without it.
const (
	// Automatic indexes may take budgetBytes, or less on a node with little memory, and half of the rows' bytes. As each one slows writes,
	// a table has at most maxAutomatic.
	budgetBytes  = 256 << 20
	maxAutomatic = 12
	// An entry takes entryBytes more than its key.
	entryBytes = 10
	// What a key has beyond longKeyBytes counts longKeyCopies times, for the copies that sorting and
	// writing it make.
	longKeyBytes  = 256
	longKeyCopies = 8
	// The budget is looked at again when an index has grown by one part in budgetSteps of budgetBytes.
	budgetSteps = 256
)

func keyWeight(bytes int) int64 {
	return int64(entryBytes + bytes + (longKeyCopies-1)*max(bytes-longKeyBytes, 0))
}

// weight is what an index counts for in the budget. It belongs to the writer once the index is published.
type weight struct {
	bytes, checkedBytes int64
	// ended has the long keys that only the history needs. They count until it lets go of them.
	ended queue[endedKeys]
}

type endedKeys struct {
	at    lsn.Position
	bytes int64
}

func (w *weight) count(edits []tree.Entry, at, horizon lsn.Position) {
	var ended int64
	for i := range edits {
		switch e := &edits[i]; {
		case e.End == tree.Live:
			w.bytes += keyWeight(len(e.Key))
		case e.Begin < e.End: // A build has found it in the history.
			w.bytes, ended = w.bytes+keyWeight(len(e.Key)), ended+keyWeight(len(e.Key))
		case len(e.Key) > longKeyBytes:
			ended += keyWeight(len(e.Key))
		default:
			w.bytes -= keyWeight(len(e.Key))
		}
	}
	if ended > 0 {
		w.ended.push(endedKeys{at, ended})
	}
	for {
		keys, found := w.ended.popIf(func(keys endedKeys) bool { return keys.at <= horizon })
		if !found {
			return
		}
		w.bytes -= keys.bytes
	}
}

// room is what the automatic indexes leave of the budget. The writer's lock is held.
func (s *Store) room() int64 {
	room := s.indexBytes
	for _, v := range s.schema.Load().views {
		room += min(v.rowBytes.Load(), int64(v.slabs.currentBytes)) / 2
		for _, ix := range v.automatic() {
			room -= ix.weight.bytes
		}
	}
	return room
}

// hasRoom reports whether a new automatic index may fit, by a sample of its keys. The writer's lock is held.
func (s *Store) hasRoom(v *view, ix *index) bool {
	return keyWeight(int(ix.rowBytes)-entryBytes)*int64(v.residentRows) <= s.room() && len(v.automatic()) < maxAutomatic && v.allowsDerived(ix)
}

// outgrows counts edits to an index, and reports whether it must go in place of taking them.
func (s *Store) outgrows(v *view, ix *index, edits []tree.Entry) bool {
	w := &ix.weight
	if !ix.budgeted {
		return false
	}
	w.count(edits, s.tx.position, s.horizon)
	if w.checkedBytes = min(w.checkedBytes, w.bytes); w.bytes-w.checkedBytes < s.indexBytes/budgetSteps {
		return false
	}
	w.checkedBytes = w.bytes
	return !v.declares(ix.columns) && s.room() < 0
}

// allowance is what the long keys of a build may weigh. Short ones are in proportion to the rows, and
// are weighed when they are all there.
type allowance struct{ bytes atomic.Int64 }

func newAllowance(bytes int64) *allowance {
	a := new(allowance)
	a.bytes.Store(bytes)
	return a
}

func (a *allowance) spend(entries []tree.Entry) {
	for i := range entries {
		if bytes := len(entries[i].Key); bytes > longKeyBytes {
			a.bytes.Add(-keyWeight(bytes))
		}
	}
}

func (a *allowance) spent() bool { return a.bytes.Load() < 0 }
