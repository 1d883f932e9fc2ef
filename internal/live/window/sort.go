package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// sortOp drives a limit from groups, as a tap does from a scan. It holds them all, but gives only the
// first in an order, so that a ranking joins a name to twenty of them and not to thousands.
type sortOp struct {
	*host
	input operator
	rows  sortedRows
	// given is how far it has given rows, once pending has been pulled.
	given   extent
	pending []change
}

func (o *sortOp) pull(p *Pass, dst []change) ([]change, error) {
	dst, o.pending = append(dst, o.pending...), nil
	changes, err := o.input.pull(p, p.buffer())
	if o.rows.reserve(len(changes)); o.rows.len == 0 { // Rows that come in order leave no gaps.
		slices.SortFunc(changes, func(a, b change) int { return o.rows.compare(o.rows.item(a.New), o.rows.item(b.New)) })
	}
	o.track(changes)
	for i := 0; i < len(changes) && err == nil; i++ {
		c := changes[i]
		o.rows.update(c)
		for _, row := range [...]*value.Row{&c.Old, &c.New} {
			if *row != "" && !o.given.coversRow(o.rows.order(), *row) {
				*row = ""
			}
		}
		dst, err = appendChange(dst, c), p.examine(1)
	}
	p.recycle(changes)
	return dst, err
}

func (o *sortOp) driven() ([]value.Order, *extent) { return o.rows.order(), &o.given }

func (o *sortOp) extend(p *Pass, n int) error {
	order := o.rows.order()
	var last item
	for it := range o.rows.from(o.given.end(order, &o.rows)) {
		if len(o.pending) >= n && compareKeys(order, it, last) != 0 {
			o.given = extent{last: last}
			return p.examine(len(o.pending))
		}
		o.pending, last = append(o.pending, change{New: it.row}), it
	}
	o.given = wholeExtent
	return p.examine(len(o.pending))
}

func (o *sortOp) trim(p *Pass, shorter extent) error {
	order := o.rows.order()
	if shorter.reaches(order, o.given) {
		return nil
	}
	for it := range o.rows.from(shorter.end(order, &o.rows)) {
		if !o.given.covers(order, it) {
			break
		}
		o.pending = append(o.pending, change{Old: it.row})
	}
	o.given = shorter
	return p.examine(len(o.pending))
}

func (o *sortOp) close() { o.input.close() }
