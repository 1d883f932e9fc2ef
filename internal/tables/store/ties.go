package store

import (
	"cmp"
	"slices"
	"strings"
	"unsafe"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// Without an index for its order, a read may have to sort all of a table. It does that in bounded memory: a pass over the tied
// rows keeps the first that fit, and of those only what sorts and names them. They are read again as their turns come. If
// the caller wants more than that, another pass goes on after the last.

const (
	// sortBytes is what the tied rows of one result may take at first, in equal shares.
	sortBytes = 16 << 20
	// Those may be far from fair. So a stream that needs another pass gets passGrowth times as much, while
	// all together have borrowed less than borrowedTimes sortBytes.
	passGrowth, borrowedTimes = 16, 2
)

// ties is a stream's place among rows that its index leaves tied.
type ties struct {
	order []value.Order
	// first is any one of them.
	first value.Row
	// kept is what the last pass found and the heap has yet to get. It is sorted at that pass's end.
	kept            []tiedRow
	bytes, maxBytes int
	borrowedBytes   int
	// The pass has passed over the rows before from, and left those from cutoff on for the next. Either may be nil.
	from, cutoff *tiedRow
	// batchRows is how many the heap gets next.
	batchRows int
}

// tiedRow has only the cells that the order names, unless it is the table's own memory.
type tiedRow struct {
	cells  value.Row
	key    string
	slot   uint32
	copied bool
}

func (row *tiedRow) bytes() int {
	bytes := int(unsafe.Sizeof(*row))
	if row.copied {
		bytes += len(row.cells) + len(row.key)
	}
	return bytes
}

func (t *ties) compare(a, b tiedRow) int {
	if c := value.CompareRows(t.order, a.cells, b.cells); c != 0 {
		return c
	}
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.slot, b.slot))
}

// startSorting takes over the tied rows that a stream has found so far, and finishes their pass.
func (r *reading) startSorting(s *stream, found []candidate) {
	store := r.snapshot.store
	s.ties = &ties{order: r.request.Order, first: found[0].row, maxBytes: r.share(store.sortBytes), batchRows: store.firstPageRows}
	for i, c := range found {
		r.offerTie(s, c)
		found[i] = candidate{}
	}
	r.finishPass(s)
}

func (r *reading) finishPass(s *stream) {
	for r.nextTie(s, s.ties.first) {
		r.offerTie(s, s.ahead)
	}
	slices.SortFunc(s.ties.kept, s.ties.compare)
}

// passAgain goes through the tied rows once more, for those that the last pass has left.
func (r *reading) passAgain(s *stream) {
	t, plan := s.ties, *r.plan
	t.from, t.cutoff, t.kept, t.bytes = t.cutoff, nil, nil, 0
	more := min((passGrowth-1)*max(t.maxBytes, candidateBytes), borrowedTimes*r.snapshot.store.sortBytes-*r.loans())
	t.maxBytes, t.borrowedBytes = t.maxBytes+more, t.borrowedBytes+more
	*r.loans() += more
	plan.After = make([]value.Value, len(t.order))
	for i, key := range t.order {
		plan.After[i] = t.first.Value(key.Column)
	}
	s.bounds.cover(&s.path, s.wanted)
	s.bounds.resume(&s.path, s.wanted, &plan)
	r.start(s)
	r.finishPass(s)
}

func (r *reading) loans() *int { return cmp.Or(r.request.Borrowed, &r.borrowed) }

func (r *reading) offerTie(s *stream, c candidate) {
	t, name := s.ties, r.nameOf(c)
	row := tiedRow{cells: c.row, key: name.key, slot: name.slot, copied: r.copiesRows()}
	if t.cutoff != nil && t.compare(row, *t.cutoff) >= 0 || t.from != nil && t.compare(row, *t.from) < 0 {
		return
	}
	if row.copied {
		row.cells, row.key = sortedCells(t.order, c.row), strings.Clone(row.key)
	}
	t.kept, t.bytes = append(t.kept, row), t.bytes+row.bytes()
	if r.hold(&s.tiedBytes, t.bytes); t.bytes > t.maxBytes {
		t.shrink()
	}
}

// sortedCells copies the cells of a row that an order names, and leaves the others NULL.
func sortedCells(order []value.Order, row value.Row) value.Row {
	cells := make([]string, 0, 32)
	for _, key := range order {
		for len(cells) <= key.Column {
			cells = append(cells, "")
		}
		cells[key.Column] = row.Cell(key.Column)
	}
	return value.JoinCells(cells)
}

// shrink leaves the later half of the kept rows for another pass. One always stays.
func (t *ties) shrink() {
	slices.SortFunc(t.kept, t.compare)
	count := len(t.kept)
	for ; count > 1 && t.bytes > t.maxBytes/2; count-- {
		t.bytes -= t.kept[count-1].bytes()
	}
	if count < len(t.kept) {
		t.cutoff = new(t.kept[count])
		t.kept = slices.Delete(t.kept, count, len(t.kept))
	}
}

// queueSorted appends the next few of a stream's tied rows to the heap. That is at least one, unless the read has failed.
func (r *reading) queueSorted(s *stream) {
	t := s.ties
	if len(t.kept) == 0 {
		r.passAgain(s)
	}
	if r.err != nil {
		return
	}
	next := t.kept[:min(len(t.kept), t.batchRows)]
	var fetched *page
	if r.partial != nil {
		fetched = &page{index: r.view.primary, byKey: true, entries: make([]pageEntry, len(next))}
		for i := range next {
			fetched.entries[i].key = next[i].key
		}
		if !r.await(s, fetched) {
			return
		}
		next = next[:len(fetched.entries)]
	}
	count := 0
	for bytes := 0; count < len(next) && bytes < r.pageShare(); count++ {
		var stored value.Row
		if fetched == nil {
			stored = r.view.stored(r.view.version(next[count].slot, r.snapshot.position))
		} else {
			stored = fetched.entries[count].row
		}
		c := r.candidate(s, stored, next[count].slot)
		r.heap.items, bytes = append(r.heap.items, c), bytes+len(c.row)
	}
	t.kept, t.batchRows = t.kept[count:], min(2*count, maxPageRows)
	if len(t.kept) == 0 && t.cutoff == nil {
		s.ties = nil
		*r.loans() -= t.borrowedBytes
	}
}
