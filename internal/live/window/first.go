package window

import (
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// spareFirstBytes is up to where a firstOp keeps more rows than its limit wants. Tests lower it.
var spareFirstBytes = 256 << 10

// firstOp stands in for the input of a limit whose order no scan gives, such as that of a computed score. It looks at
// all of the scan's rows, and keeps only the first. It must look at all again when those run short, so only a window
// that has no room for the whole input uses one.
type firstOp struct {
	*host
	limit *plan.Limit
	scan  *plan.Scan
	// node is nil if the limit stands right on the scan.
	node    *plan.Map
	scanner scanner
	bounds
	// No row that is left out precedes any of rows. complete says that none is left out.
	rows              sortedRows
	rowsBytes         int
	complete, started bool
}

// firstOf gives nil for a limit that needs no firstOp, or can have none.
func firstOf(limit *plan.Limit) (scan *plan.Scan, node *plan.Map) {
	input := limit.Input
	if m, ok := input.(*plan.Map); ok && onlyComputes(m) {
		input, node = m.Input, m
	}
	scan, ok := input.(*plan.Scan)
	if !ok || len(scan.Table.Key) > 0 && (node == nil || len(scan.Order) == len(limit.Order)) {
		return nil, nil
	}
	return scan, node
}

func (f *firstOp) pull(p *Pass, dst []change) (_ []change, err error) {
	s := &f.scanner
	if !f.started {
		if f.bounds, err = boundsOf(p.at(f.args, ""), f.limit); err != nil {
			return nil, err
		}
		f.started = true
		s.open(p, f.host, recipeOf(f.scan))
		s.reads = s.scan.reads
		if err := s.findRanges(p); err != nil {
			return nil, err
		}
		return f.readAll(p, dst)
	}
	b, err := s.take(p, nil, &wholeExtent)
	if err != nil {
		return nil, err
	}
	if b.readAgain {
		defer p.resume(s.excuse(p))
		return f.readAll(p, dst)
	}
	p.brace(b.offered)
	for offered := range b.all {
		c, err := s.sift(p, &b, offered)
		if err == nil {
			dst, err = f.apply(p, dst, c)
		}
		if err != nil {
			return nil, err
		}
	}
	if !f.complete && f.rows.len < f.end {
		return f.readAll(p, dst)
	}
	return dst, nil
}

// readAll takes back all rows, and gives those that are first now.
func (f *firstOp) readAll(p *Pass, dst []change) ([]change, error) {
	before := f.rows.slice()
	f.resize(-f.rowsBytes)
	f.rows, f.rowsBytes, f.complete = sortedRows{keys: &f.limit.Order}, 0, true
	w := everything
	w.each = f
	rows, _, err := f.scanner.read(p, w)
	p.items.give(rows)
	f.scanner.setRoutes(nil, wholeExtent)
	for _, row := range before {
		dst = push(dst, change{Old: row})
	}
	for row := range f.rows.all() {
		dst = push(dst, change{New: row})
	}
	return dst, err
}

// takeRow implements rowTaker.
func (f *firstOp) takeRow(p *Pass, row value.Row) error {
	var unwanted [4]change
	_, err := f.apply(p, unwanted[:0], change{New: row})
	return err
}

// apply follows a change to the scan's rows, and appends what that does to the first.
func (f *firstOp) apply(p *Pass, dst []change, c change) (_ []change, err error) {
	if c, err = f.mapped(p, c); err != nil || c.Old == c.New {
		return dst, err
	}
	before, kept := f.rowsBytes, change{}
	if c.New != "" && (f.complete || f.rows.len > 0 && f.rows.precedes(f.rows.item(c.New), f.rows.itemAt(f.last()))) {
		kept.New = p.keep(c.New)
		f.rows.insert(kept.New)
	}
	if c.Old != "" {
		if at := f.rows.locate(f.rows.item(c.Old)); f.rows.get(at) == c.Old {
			kept.Old = f.rows.get(at)
			f.rows.removeAt(at)
		}
	}
	dst, f.rowsBytes = appendChange(dst, kept), f.rowsBytes+growth(kept)
	for f.rows.len > f.end+f.slack() && f.rowsBytes > spareFirstBytes {
		last := f.rows.get(f.last())
		f.rows.removeAt(f.last())
		dst, f.rowsBytes, f.complete = append(dst, change{Old: last}), f.rowsBytes-rowBytes(last), false
	}
	if f.resize(f.rowsBytes - before); p.excused {
		return dst, nil
	}
	return dst, p.afford(f.rowsBytes)
}

func (f *firstOp) last() place { return f.rows.placeOf(f.rows.len - 1) }

// mapped gives a change as the limit would get it. Few of those rows are kept, so making them takes no room.
func (f *firstOp) mapped(p *Pass, c change) (_ change, err error) {
	heldBytes, madeBytes := p.heldBytes, p.madeBytes
	for _, row := range [...]*value.Row{&c.Old, &c.New} {
		if *row != "" && f.node != nil && err == nil {
			*row, err = p.mapRow(f.node, f.args, *row)
		}
	}
	p.heldBytes, p.madeBytes = heldBytes, madeBytes
	return c, err
}

func (f *firstOp) close() {
	if f.started {
		f.scanner.close()
	}
}
