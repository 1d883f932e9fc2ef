package sorted

import "github.com/fanlight/fanlight/internal/sql/value"

// Extent is how far along an order some rows are known. The zero extent covers nothing.
type Extent struct {
	Complete bool
	// Last is a row at the last place that is covered, together with all rows that tie there.
	Last Item
}

// Whole covers every row.
var Whole = Extent{Complete: true}

// UpTo ends at the place with some values of an order's keys.
func UpTo(order []value.Order, keys []value.Value) Extent {
	width := 0
	for _, key := range order {
		width = max(width, key.Column+1)
	}
	values := make([]value.Value, width)
	for i, key := range order {
		values[key.Column] = keys[i]
	}
	return Extent{Last: NewItem(order, value.NewRow(values...))}
}

// Empty reports whether e covers nothing.
func (e *Extent) Empty() bool { return !e.Complete && e.Last.Row == "" }

// Covers takes an item whose digest is of the order's first key.
func (e *Extent) Covers(order []value.Order, it Item) bool {
	return e.Complete || e.Last.Row != "" && CompareKeys(order, it, e.Last) <= 0
}

// CoversRow is Covers for a row without a digest.
func (e *Extent) CoversRow(order []value.Order, row value.Row) bool {
	return e.Complete || e.Covers(order, NewItem(order, row))
}

// Reaches reports whether e covers all that other does.
func (e *Extent) Reaches(order []value.Order, other Extent) bool {
	if other.Complete {
		return e.Complete
	}
	return other.Empty() || e.Covers(order, other.Last)
}

// End is the place of the first of rows that e does not cover. The rows are sorted by order.
func (e *Extent) End(order []value.Order, rows *Rows) Place {
	switch {
	case e.Complete:
		return rows.PlaceOf(rows.Len)
	case e.Empty():
		return Place{}
	}
	return rows.search(e.Last.Digest, func(row value.Row) bool { return !e.Covers(order, Item{Digest: e.Last.Digest, Row: row}) })
}
