package window

import "github.com/fanlight/fanlight/internal/sql/value"

// extent is how far along an order some rows are known. The zero extent covers nothing.
type extent struct {
	complete bool
	// last is a row at the last place that is covered, together with all rows that tie there.
	last item
}

var wholeExtent = extent{complete: true}

// extentUpTo ends at the place with some values of an order's keys.
func extentUpTo(order []value.Order, keys []value.Value) extent {
	width := 0
	for _, key := range order {
		width = max(width, key.Column+1)
	}
	values := make([]value.Value, width)
	for i, key := range order {
		values[key.Column] = keys[i]
	}
	return extent{last: newItem(order, value.NewRow(values...))}
}

func (e *extent) empty() bool { return !e.complete && e.last.row == "" }

// covers takes an item whose digest is of the order's first key.
func (e *extent) covers(order []value.Order, it item) bool {
	return e.complete || e.last.row != "" && compareKeys(order, it, e.last) <= 0
}

func (e *extent) coversRow(order []value.Order, row value.Row) bool {
	return e.complete || e.covers(order, newItem(order, row))
}

// reaches reports whether e covers all that other does.
func (e *extent) reaches(order []value.Order, other extent) bool {
	if other.complete {
		return e.complete
	}
	return other.empty() || e.covers(order, other.last)
}

// end is the place of the first of rows that e does not cover. The rows are sorted by order.
func (e *extent) end(order []value.Order, rows *sortedRows) place {
	switch {
	case e.complete:
		return rows.placeOf(rows.len)
	case e.empty():
		return place{}
	}
	return rows.search(e.last.digest, func(row value.Row) bool { return !e.covers(order, item{e.last.digest, row}) })
}

func appendKeys(dst []value.Value, row value.Row, order []value.Order) []value.Value {
	for _, key := range order {
		dst = append(dst, row.Value(key.Column))
	}
	return dst
}
