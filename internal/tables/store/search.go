package store

import (
	"bytes"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// A search is helped by an automatic index whose keys start with the rows' sketches. A read that has proved long goes through
// all those keys once, and from then on passes over the rows that they rule out. It keeps its path, and so its order.
const (
	// sketchesPerRow is about how many sketches can be tested, or entries passed over, for the cost of judging one row.
	sketchesPerRow = 32
	// A limit may end a read soon, so it first goes on for one in searchDelay of the table's rows.
	searchDelay = 1024
	// An index is built for a search that judges minSearchedRows, and enough for it to pay.
	minSearchedRows = 2048
	// maxSketchIndexes of a table are in use at once, which leaves room for other derived indexes.
	maxSketchIndexes = 4
)

// searching is what a read knows of its request's Search.
type searching struct {
	considered bool
	// lacking is the formula of an index that would have helped.
	lacking *access.Formula
	// ruledOut has a bit for each slot.
	ruledOut []uint64
	passed   int
	spared   func(rows int)
}

func (s *searching) rulesOut(slot uint32) bool {
	return int(slot/64) < len(s.ruledOut) && s.ruledOut[slot/64]&(1<<(slot%64)) != 0
}

func (s *searching) ruleOut(slot uint32) {
	if missing := int(slot/64) + 1 - len(s.ruledOut); missing > 0 {
		s.ruledOut = append(s.ruledOut, make([]uint64, missing)...)
	}
	s.ruledOut[slot/64] |= 1 << (slot % 64)
}

// considerSketches is called between two reports.
func (r *reading) considerSketches(s *stream) {
	rows := int(r.view.rows.Load())
	if r.request.Search == nil || r.partial != nil || r.search.considered || r.err != nil || r.examined < rows/searchDelay {
		return
	}
	if max(r.examined, len(r.plan.Ranges)*s.path.estimate(s.wanted, &bounds{})) < rows/sketchesPerRow {
		return
	}
	r.search.considered = true
	search := r.request.Search()
	if search == nil {
		return
	}
	indexes := r.view.indexList()
	if i := slices.IndexFunc(indexes, func(ix *index) bool { return ix.isSketch() && ix.columns[0].Column == search.Sketch.ID }); i >= 0 {
		r.search.spared = search.Spared
		r.testSketches(indexes[i], search)
	} else {
		r.search.lacking = search.Sketch
	}
}

func (r *reading) testSketches(ix *index, search *access.Search) {
	ix.usedAt.Store(r.snapshot.store.seconds.Load())
	var cursor tree.Cursor
	defer cursor.Close()
	cursor.Seek(ix.tree, "", string([]byte{nullLast}), r.snapshot.position, false) // A row without a sketch stays.
	for tested := 1; r.err == nil; tested++ {
		slot, found := cursor.Next()
		if !found {
			return
		}
		// The key of a text has one byte before it, and a zero after it.
		r.key = cursor.AppendKey(r.key[:0])
		if !search.Need.MetBy(r.key[1:bytes.IndexByte(r.key, 0)]) {
			r.search.ruleOut(slot)
		}
		if tested%(sketchesPerRow*reportRows) == 0 {
			r.unreported = reportRows
			r.report()
		}
	}
}

// passesOver reports whether a row is ruled out, and counts its share of the work.
func (r *reading) passesOver(s *stream, slot uint32) bool {
	if !r.search.rulesOut(slot) {
		return false
	}
	r.search.passed++
	if r.search.passed%sketchesPerRow == 0 {
		r.count(s)
	}
	return true
}

func (ix *index) isSketch() bool { return len(ix.formulas) > 0 && ix.formulas[0].IsSketch }

// demandSketches starts to build the index that a read has lacked. No read waits for it.
func (s *Store) demandSketches(v *view, formula *access.Formula, examined int) {
	if examined < max(minSearchedRows, int(v.rows.Load())/sketchesPerRow) {
		return
	}
	v.advising.Lock()
	defer v.advising.Unlock()
	busy := 0
	for _, ix := range v.indexList() {
		if ix.isSketch() && s.seconds.Load()-ix.usedAt.Load() <= crowdedSeconds {
			busy++
		}
	}
	if busy < maxSketchIndexes && !slices.ContainsFunc(v.builds, func(b *build) bool { return b.index.isSketch() }) {
		s.startBuild(v, v.complete([]value.Order{{Column: formula.ID}}), &access.Derived{Formulas: []*access.Formula{formula}})
	}
}
