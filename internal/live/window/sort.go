package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/live/sorted"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// sortOp drives a limit from groups, as a tap does from a scan. It holds them all, but gives only the
// first in an order, so that a ranking joins a name to twenty of them and not to thousands.
type sortOp struct {
	*host
	input operator
	rows  sorted.Rows
	// given is how far it has given rows, once pending has been pulled.
	given   sorted.Extent
	pending []change
}

func (o *sortOp) pull(p *Pass, dst []change) ([]change, error) {
	dst, o.pending = append(dst, o.pending...), nil
	changes, err := o.input.pull(p, p.buffer())
	if o.rows.Reserve(len(changes)); o.rows.Len == 0 { // Rows that come in order leave no gaps.
		slices.SortFunc(changes, func(a, b change) int { return o.rows.Compare(o.rows.Item(a.New), o.rows.Item(b.New)) })
	}
	o.track(changes)
	for i := 0; i < len(changes) && err == nil; i++ {
		c := changes[i]
		o.rows.Update(c)
		for _, row := range [...]*value.Row{&c.Old, &c.New} {
			if *row != "" && !o.given.CoversRow(o.rows.Order(), *row) {
				*row = ""
			}
		}
		dst, err = appendChange(dst, c), p.examine(1)
	}
	p.recycle(changes)
	return dst, err
}

func (o *sortOp) driven() ([]value.Order, *sorted.Extent) { return o.rows.Order(), &o.given }

func (o *sortOp) extend(p *Pass, n int) error {
	order := o.rows.Order()
	var last sorted.Item
	for it := range o.rows.From(o.given.End(order, &o.rows)) {
		if len(o.pending) >= n && sorted.CompareKeys(order, it, last) != 0 {
			o.given = sorted.Extent{Last: last}
			return p.examine(len(o.pending))
		}
		o.pending, last = append(o.pending, change{New: it.Row}), it
	}
	o.given = sorted.Whole
	return p.examine(len(o.pending))
}

func (o *sortOp) trim(p *Pass, shorter sorted.Extent) error {
	order := o.rows.Order()
	if shorter.Reaches(order, o.given) {
		return nil
	}
	for it := range o.rows.From(shorter.End(order, &o.rows)) {
		if !o.given.Covers(order, it) {
			break
		}
		o.pending = append(o.pending, change{Old: it.Row})
	}
	o.given = shorter
	return p.examine(len(o.pending))
}

func (o *sortOp) close() { o.input.close() }
