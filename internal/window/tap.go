package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/entry"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// tap is the operator of a scan. Its rows are those of a source that pass its residual and lie in
// its own extent. Which source that is makes no difference to the operators above, so a tap can
// move from one to another without emitting anything.
type tap struct {
	*host
	source  *source
	pending []change
	// residual is the scan's conjuncts that the source does not already guarantee.
	residual []plan.Expr
	// order is set if a limitOp drives the extent. Otherwise the tap takes all rows.
	order  []value.Order
	extent extent
	rows   int

	scan *plan.Scan
	// window is set if the tap may share a source, and conditions then describes its conjuncts.
	window     *Window
	conditions []condition
	inherits   bool
}

func newTap(h *host, scan *plan.Scan, w *Window) *tap {
	t := &tap{host: h, scan: scan}
	// A narrowed scan lacks rows that its conjuncts allow, so it can be neither parent nor child.
	if w != nil && !scan.Narrowed {
		t.window = w
		w.taps = append(w.taps, t)
	}
	return t
}

func (t *tap) streamBy(order []value.Order) { t.order = order }

func (t *tap) pull(p *Pass, dst []change) ([]change, error) {
	var err error
	if t.source == nil {
		err = t.start(p)
	} else {
		err = t.source.refresh(p)
	}
	if len(dst) == 0 {
		dst, t.pending = t.pending, dst
	} else {
		dst = append(dst, t.pending...)
	}
	p.recycle(t.pending)
	t.pending = nil
	return dst, err
}

func (t *tap) start(p *Pass) error {
	if t.window != nil {
		t.conditions = describe(p.at(t.args, ""), t.scan.Where)
		for _, c := range describe(p.at(t.args, ""), t.scan.Filter) {
			c.fallible = true
			t.conditions = append(t.conditions, c)
		}
		if parent := t.findParent(); parent != nil {
			t.attach(parent)
		}
	}
	if t.source == nil {
		if err := t.moveOut(p); err != nil {
			return err
		}
	}
	if t.order == nil {
		return t.extend(p, allRows)
	}
	return nil
}

// moveOut gives the tap a source of its own. It changes nothing if it fails.
func (t *tap) moveOut(p *Pass) error {
	s, err := newSource(p, t.scan, t.args, t.order)
	if err != nil {
		return err
	}
	if err := s.reach(p, t); err != nil {
		s.close()
		return err
	}
	if t.window != nil {
		t.set.joinFamily(s, t, t.conditions).founder = t
	} else {
		s.reads = entry.Columns(t.scan.Reads...)
	}
	t.attach(s)
	return nil
}

func (t *tap) attach(s *source) {
	t.close()
	t.source, t.residual = s, nil
	s.taps = append(s.taps, t)
	if s.kin != nil && s.kin.founder != t {
		t.residual = residual(t.conditions, s.kin.conditions)
		t.setInherits(true)
	}
}

func (t *tap) close() {
	s := t.source
	if s == nil {
		return
	}
	t.source = nil
	t.setInherits(false)
	s.taps = slices.DeleteFunc(s.taps, func(other *tap) bool { return other == t })
	if len(s.taps) == 0 {
		s.close()
	} else if s.kin.founder == t {
		s.kin.founder = nil
	}
}

func (t *tap) passes(p *Pass, row value.Row) (bool, error) {
	if t.residual == nil {
		return true, nil
	}
	return p.at(t.args, row).HoldsAll(t.residual)
}

// receive queues the part of a source's change that concerns the tap.
func (t *tap) receive(p *Pass, c change) error {
	for _, row := range [...]*value.Row{&c.Old, &c.New} {
		if *row == "" || !t.extent.covers(t.order, *row) {
			*row = ""
			continue
		}
		keep, err := t.passes(p, *row)
		if err != nil {
			return err
		}
		if !keep {
			*row = ""
		}
	}
	if c != (change{}) {
		t.queue(p, c)
		t.wake()
	}
	return nil
}

// wake marks the window of a shared source. A private source is only refreshed by its tap's pull.
func (t *tap) wake() {
	if t.window != nil {
		t.window.markDirty()
	}
}

func (t *tap) queue(p *Pass, c change) {
	if t.pending == nil {
		t.pending = p.buffer()
	}
	t.pending = append(t.pending, c)
	t.rows += min(len(c.New), 1) - min(len(c.Old), 1)
}

// extend queues at least n more rows, or all that are left.
func (t *tap) extend(p *Pass, n int) error {
	for enough, want := n, t.rows+n; t.rows < want && !t.extent.complete; enough *= 2 {
		s := t.source
		var err error
		switch {
		case t.inherits && !s.suits(t, n):
			err = t.moveOut(p)
		case s.order == nil:
			err = t.takeRest(p)
		case t.extent.reaches(s.order, s.extent):
			err = s.extend(p, extent{complete: true}, enough)
			if err == nil {
				err = t.takeNext(p, want)
			}
		default:
			err = t.takeNext(p, want)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeNext takes rows from a source of the same order, until the tap has enough or has them all.
func (t *tap) takeNext(p *Pass, want int) error {
	s := t.source
	var last value.Row
	for row := range s.rows.from(t.extent.end(t.order, &s.rows)) {
		if t.rows >= want && value.CompareRows(t.order, row, last) != 0 {
			t.extent = extent{last: keysOf(last, t.order)}
			return nil
		}
		keep, err := t.passes(p, row)
		if err != nil {
			return err
		}
		if keep {
			t.queue(p, change{New: row})
			last = row
		}
	}
	t.extent = s.extent
	return nil
}

// takeRest takes every row that the tap lacks from a source without an order.
func (t *tap) takeRest(p *Pass) error {
	err := t.queueBetween(p, t.extent, extent{complete: true}, func(row value.Row) change { return change{New: row} })
	t.extent = extent{complete: true}
	return err
}

// trim takes back the rows that follow a place in the tap's order.
func (t *tap) trim(p *Pass, last []value.Value) error {
	shorter := extent{last: last}
	if shorter.reaches(t.order, t.extent) {
		return nil
	}
	err := t.queueBetween(p, shorter, t.extent, func(row value.Row) change { return change{Old: row} })
	if err != nil {
		return err
	}
	t.extent = shorter
	t.source.shrink()
	return nil
}

// queueBetween queues a change for each passing row that one extent covers and a shorter does not.
func (t *tap) queueBetween(p *Pass, shorter, longer extent, changeFor func(value.Row) change) error {
	s, from := t.source, place{}
	if s.order != nil {
		from = shorter.end(t.order, &s.rows)
	}
	for row := range s.rows.from(from) {
		if shorter.covers(t.order, row) || !longer.covers(t.order, row) {
			continue
		}
		keep, err := t.passes(p, row)
		if err != nil {
			return err
		}
		if keep {
			t.queue(p, changeFor(row))
		}
	}
	return p.examine(s.rows.len / 8)
}

// setInherits counts a window as a child while its first tap reads another window's source.
func (t *tap) setInherits(inherits bool) {
	if inherits == t.inherits {
		return
	}
	if t.inherits = inherits; t.window.taps[0] != t {
		return
	}
	if inherits {
		t.set.config.Counts.ChildWindows.Add(1)
	} else {
		t.set.config.Counts.ChildWindows.Add(-1)
	}
}
