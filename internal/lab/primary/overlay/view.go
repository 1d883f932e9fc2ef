package overlay

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// View is the committed tables with the operations that a transaction had made when it was taken.
type View struct {
	writes    *Writes
	upTo      int
	base      access.Reader
	committed *catalog.Catalog
}

// View lays the operations so far over base, whose catalog is committed.
func (w *Writes) View(base access.Reader, committed *catalog.Catalog) View {
	return View{writes: w, upTo: len(w.ops), base: base, committed: committed}
}

// Read implements access.Reader.
func (v *View) Read(request *access.Request, yield func(value.Row) bool) error {
	t := v.writes.table(request.Table)
	if v.upTo == 0 || t == nil && v.writes.catalog == nil {
		return v.base.Read(request, yield)
	}
	def := cmp.Or(v.writes.catalog, v.committed).Table(request.Table)
	if t == nil {
		t = &table{}
	} else if err := t.catchUp(v.writes, def, v.upTo); err != nil {
		return err
	}
	own := v.added(t, request)
	stopped := false
	merge := func(row value.Row) bool {
		for ; !stopped && len(own) > 0 && value.CompareRows(request.Order, own[0], row) < 0; own = own[1:] {
			stopped = !yield(own[0])
		}
		stopped = stopped || !yield(row)
		return !stopped
	}
	if old := v.committed.Table(request.Table); old != nil && !t.truncated {
		if err := v.readCommitted(old, def, request, v.unlessRemoved(t, merge)); err != nil {
			return err
		}
	}
	for ; !stopped && len(own) > 0; own = own[1:] {
		stopped = !yield(own[0])
	}
	return nil
}

// added is the transaction's own rows that a request wants, in its order.
func (v *View) added(t *table, request *access.Request) (rows []value.Row) {
	for i := range request.Ranges {
		for p := range t.candidates(request.Ranges[i].Equal) {
			if p.born < v.upTo && p.died >= v.upTo && firstRange(request, p.row) == i {
				rows = append(rows, p.row)
			}
		}
	}
	sortRows(request, rows)
	return rows
}

// firstRange is the index of the first range that wants a row, or -1.
func firstRange(request *access.Request, row value.Row) int {
	if request.After != nil && value.CompareToKey(request.Order, row, request.After) <= 0 {
		return -1
	}
	return slices.IndexFunc(request.Ranges, func(r access.Range) bool { return r.Contains(row) })
}

func sortRows(request *access.Request, rows []value.Row) {
	if len(request.Order) > 0 {
		slices.SortFunc(rows, func(a, b value.Row) int { return value.CompareRows(request.Order, a, b) })
	}
}

// unlessRemoved keeps from yield as many copies of each row as the transaction removed.
func (v *View) unlessRemoved(t *table, yield func(value.Row) bool) func(value.Row) bool {
	if len(t.removed) == 0 {
		return yield
	}
	skipped := map[value.Row]int{}
	return func(row value.Row) bool {
		if ops := t.removed[row]; len(ops) > 0 && skipped[row] < len(ops) && ops[skipped[row]] < v.upTo {
			skipped[row]++
			return true
		}
		return yield(row)
	}
}

// readCommitted reads the rows of table old as rows of def, its form inside the transaction.
func (v *View) readCommitted(old, def *catalog.Table, request *access.Request, yield func(value.Row) bool) error {
	if v.writes.catalog == nil {
		return v.base.Read(request, yield)
	}
	fit, err := fitter(def)
	if err != nil {
		return err
	}
	if lastColumn(request) < len(old.Columns) {
		return v.base.Read(request, func(row value.Row) bool { return yield(fit(row)) })
	}
	var rows Rows
	all := &access.Request{Table: request.Table, Ranges: []access.Range{{}}, Examined: request.Examined}
	if err := v.base.Read(all, func(row value.Row) bool { rows = append(rows, fit(row)); return true }); err != nil {
		return err
	}
	return rows.Read(request, yield)
}

// lastColumn is the highest column that a request names.
func lastColumn(request *access.Request) int {
	last := -1
	for _, order := range request.Order {
		last = max(last, order.Column)
	}
	for _, r := range request.Ranges {
		for _, equal := range r.Equal {
			last = max(last, equal.Column)
		}
		if r.Span != nil {
			last = max(last, r.Span.Column)
		}
	}
	return last
}

// Rows is an access.Reader over rows in memory.
type Rows []value.Row

// Read implements access.Reader.
func (all Rows) Read(request *access.Request, yield func(value.Row) bool) error {
	rows := slices.DeleteFunc(slices.Clone(all), func(row value.Row) bool { return firstRange(request, row) < 0 })
	sortRows(request, rows)
	slices.Values(rows)(yield)
	return nil
}
