package partition

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// leaf is a stored table as a part of one of its ancestors. Their columns may be numbered differently: a partition
// lacks those that were dropped before it was made.
type leaf struct {
	id      catalog.TableID
	whole   *catalog.Table
	queried bool
	// number is its place among the whole's leaves.
	number int
	// columns has its own for each of the whole's, or -1 for a dropped one. It is nil if their rows are alike.
	columns []int
	width   int
	// extent holds all its values in the column that the whole is partitioned by, unless it is nil.
	extent *access.Span
}

func newLeaf(whole, stored *catalog.Table, number int) *leaf {
	l := &leaf{id: stored.ID, whole: whole, queried: stored.Queried(), number: number, columns: whole.ColumnsIn(stored), width: len(stored.Columns)}
	alike := l.width == len(l.columns)
	for i, own := range l.columns {
		alike = alike && (own == i || own < 0 && stored.Columns[i].Dropped)
	}
	if alike {
		l.columns = nil
	}
	return l
}

// wholeRow gives the first columns of the whole for a row of the leaf, and then the row's derived ones.
func (l *leaf) wholeRow(row value.Row, width int) value.Row {
	if row == "" {
		return row
	}
	cells := make([]string, 0, 32)
	for _, own := range l.columns[:width] {
		if own < 0 {
			cells = append(cells, "")
		} else {
			cells = append(cells, row.Cell(own))
		}
	}
	for derived := l.width; derived < row.Len(); derived++ {
		cells = append(cells, row.Cell(derived))
	}
	return value.JoinCells(cells)
}

// appendChange appends what a change to the leaf is for the whole.
func (l *leaf) appendChange(dst []entry.TableChange, c entry.TableChange) []entry.TableChange {
	c.Table = l.whole.ID
	update := c.Old != "" && c.New != ""
	if l.columns != nil {
		c.Old, c.New = l.wholeRow(c.Old, len(l.columns)), l.wholeRow(c.New, len(l.columns))
		if update {
			c.Same = entry.SameColumns(c.Old, c.New)
		}
	}
	if update && len(l.whole.Key) == 0 {
		return append(dst, entry.TableChange{Table: c.Table, Change: entry.Change{Old: c.Old}}, entry.TableChange{Table: c.Table, Change: entry.Change{New: c.New}})
	}
	return append(dst, c)
}

// read answers a request for the whole from this leaf alone.
func (p part) read(stored access.Reader, request access.Request, yield func(value.Row) bool) error {
	l := p.leaf
	request.Table, request.Ranges = l.id, p.ranges
	if l.columns == nil {
		return stored.Read(&request, yield)
	}
	width := len(l.columns)
	if request.Derived != nil {
		width = request.Derived.Width
	}
	l.renumber(&request, width)
	return stored.Read(&request, func(row value.Row) bool { return yield(l.wholeRow(row, width)) })
}

// renumber has a request name the leaf's columns. Its derived ones start at width. It changes nothing that the request points to.
func (l *leaf) renumber(request *access.Request, width int) {
	own := func(column *int) {
		if *column < width {
			*column = l.columns[*column]
		} else {
			*column += l.width - width
		}
	}
	request.Order, request.Ranges = slices.Clone(request.Order), slices.Clone(request.Ranges)
	for i := range request.Order {
		own(&request.Order[i].Column)
	}
	for i := range request.Ranges {
		r := &request.Ranges[i]
		r.Equal = slices.Clone(r.Equal)
		for j := range r.Equal {
			own(&r.Equal[j].Column)
		}
		slices.SortFunc(r.Equal, func(a, b access.Equal) int { return cmp.Compare(a.Column, b.Column) })
		if r.Span != nil {
			r.Span = new(*r.Span)
			own(&r.Span.Column)
		}
	}
	if request.Derived != nil {
		var formulas []*access.Formula
		for _, f := range request.Derived.Formulas {
			formulas = append(formulas, l.ownFormula(f))
		}
		request.Derived = access.Derive(l.width, formulas)
	}
	if search := request.Search; search != nil {
		request.Search = func() *access.Search {
			s := search()
			if s == nil {
				return nil
			}
			return &access.Search{Sketch: l.ownFormula(s.Sketch), Need: s.Need, Spared: s.Spared}
		}
	}
}

// ownFormula computes from the leaf's rows what a formula does from the whole's.
func (l *leaf) ownFormula(f *access.Formula) *access.Formula {
	reads, width := make([]int, len(f.Reads)), 0
	for i, column := range f.Reads {
		reads[i], width = l.columns[column], max(width, column+1)
	}
	if slices.Equal(reads, f.Reads) {
		return f
	}
	compute := func(row value.Row) value.Value {
		cells := make([]string, width)
		for i, column := range f.Reads {
			cells[column] = row.Cell(reads[i])
		}
		return f.Value(value.JoinCells(cells))
	}
	return &access.Formula{ID: access.FormulaID(fmt.Sprint(f.ID, " of ", reads)), Reads: reads, Value: compute, IsSketch: f.IsSketch}
}
