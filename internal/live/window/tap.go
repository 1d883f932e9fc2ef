package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// tap is the operator of a scan. Its rows are those of a source that pass its residual and lie in
// its own extent. Which source that is makes no difference to the operators above, so a tap can
// move from one to another without emitting anything.
type tap struct {
	*host
	scan *recipe
	// page is set if the tap's rows are a window's result. It then marks them and queues none.
	page *page
	// residual is the scan's conjuncts that the source does not already guarantee.
	residual selection
	// sieve is one of those, if any is simple enough, in a form that needs nothing else to be read.
	sieve  sieve
	extent extent
	// order is set if a limit drives the extent. Otherwise the tap takes all rows.
	order   []value.Order
	rows    int
	source  *source
	pending []change

	// group is set if an aggregate stands right on the scan.
	group *groupOp
	// window is set if the tap may share a source, and kin then describes its scan.
	window   *Window
	kin      *kin
	inherits bool
}

func (t *tap) pull(p *Pass, dst []change) ([]change, error) {
	err := t.refresh(p)
	for i := 0; i < len(t.pending) && err == nil; i++ {
		err = p.produce(t.pending[i].New)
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

func (t *tap) refresh(p *Pass) error {
	if t.source != nil {
		return t.source.refresh(p)
	}
	if t.window != nil {
		t.kin = &kin{variant: t.window.spec.Variant, conditions: t.scan.describe(p.at(t.args, ""))}
		if parent := t.findParent(); parent != nil && parent.keepWhole(t.scan.used) && parent.startHolding(p) {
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

// moveOut gives the tap a source of its own.
func (t *tap) moveOut(p *Pass) error {
	s, err := newSource(p, t.scan, t)
	if err != nil {
		return err
	}
	// A window's own scans are few, and whether they need routes depends on the family. Cells are many.
	if _, inCell := t.parent.(*cell); inCell {
		err = p.hold(routeBytes * s.ranges.len())
	}
	switch {
	case err != nil:
	case t.group != nil:
		err = s.startFeeding(p, t)
	default:
		err = s.reach(p, t)
	}
	if err != nil {
		s.close()
		return err
	}
	// A shared source takes every change, since its taps move to others that must hold the same rows.
	if t.window != nil {
		t.set.joinFamily(s, t.kin)
	} else if len(t.scan.Table.Key) > 0 {
		s.reads = t.scan.reads
	}
	t.attach(s)
	return nil
}

func (t *tap) attach(s *source) {
	if t.scan.used&^s.kept != 0 {
		panic("window: a tap has moved to a source that trims what it reads")
	}
	if t.page != nil && !slices.Equal(s.rows.order(), *t.page.keys()) {
		t.page.unfold()
	}
	if t.page != nil {
		t.page.moveTo(s)
	}
	t.close()
	t.source, t.residual, t.sieve = s, 0, sieve{}
	if s.taps = append(s.taps, t); len(s.taps) > len(s.firstTap) {
		clear(s.firstTap[:])
	}
	if s.kin != t.kin {
		t.residual, t.sieve = residual(t.kin.conditions, s.kin.conditions)
		t.setInherits(true)
	}
}

func (t *tap) close() {
	s := t.source
	if s == nil {
		return
	}
	t.source = nil
	if t.page != nil {
		s.pages--
	}
	t.setInherits(false)
	if s.taps = slices.DeleteFunc(s.taps, func(other *tap) bool { return other == t }); len(s.taps) == 0 {
		s.close()
	}
}

func (t *tap) passes(p *Pass, row value.Row) (bool, error) {
	if t.sieve.op != 0 && !t.sieve.passes(row) {
		return false, nil
	}
	if t.residual == 0 {
		return true, nil
	}
	return holdAll(p.at(t.args, row), t.scan.conjuncts, t.residual)
}

// receive queues the part of a source's change that concerns the tap.
func (t *tap) receive(p *Pass, m *shift) error {
	if t.page != nil {
		return t.page.receive(p, m)
	}
	c := change{Old: t.own(m.Old), New: t.own(m.New)}
	for _, row := range [...]*value.Row{&c.Old, &c.New} {
		if *row == "" || !t.extent.coversRow(t.order, *row) {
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
	if c.Old != c.New {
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
	t.pending = push(t.pending, c)
	t.count(c)
}

// count follows a change to the tap's rows. The user is charged for those, whichever source holds
// them, unless they only go to a group.
func (t *tap) count(c change) {
	t.rows += rowsAdded(c)
	if t.group == nil {
		t.charge(growth(c))
	}
}

func (t *tap) driven() ([]value.Order, *extent) { return t.order, &t.extent }

// extend takes at least n more rows, or all that are left.
func (t *tap) extend(p *Pass, n int) error {
	for enough, want := n, t.rows+n; t.rows < want && !t.extent.complete; enough *= 2 {
		s := t.source
		var err error
		switch {
		case t.inherits && !s.suits(t, n):
			err = t.moveOut(p)
		case !s.ordered && t.page == nil:
			err = t.takeRest(p)
		case t.extent.reaches(t.order, s.extent):
			if err = s.extend(p, wholeExtent, enough); err == nil {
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
	var last item
	start := t.extent.end(t.order, &s.rows)
	rank := s.rankOf(start)
	for it := range s.rows.from(start) {
		if t.rows >= want && compareKeys(t.order, it, last) != 0 {
			t.extent = extent{last: last}
			return nil
		}
		switch keep, err := t.passes(p, it.row); {
		case err != nil:
			return err
		case keep && t.page != nil:
			t.page.passing.set(rank)
			t.count(change{New: t.own(it.row)})
			last = it
		case keep:
			t.queue(p, change{New: t.own(it.row)})
			last = it
		}
		rank++
	}
	t.extent = s.extent
	return nil
}

// takeRest takes every row that the tap lacks from a source without an order.
func (t *tap) takeRest(p *Pass) error {
	err := t.queueBetween(p, t.extent, wholeExtent, func(row value.Row) change { return change{New: row} })
	t.extent = wholeExtent
	return err
}

// trim takes back the rows beyond a shorter extent.
func (t *tap) trim(p *Pass, shorter extent) error {
	if shorter.reaches(t.order, t.extent) {
		return nil
	}
	if t.page != nil {
		t.page.unmarkFrom(shorter.end(t.order, &t.source.rows))
	} else if err := t.queueBetween(p, shorter, t.extent, func(row value.Row) change { return change{Old: row} }); err != nil {
		return err
	}
	wasFurthest := t.extent.reaches(t.order, t.source.extent)
	t.extent = shorter
	if wasFurthest || len(t.source.taps) <= fewTaps {
		t.source.shrink()
	}
	return nil
}

// fewTaps is how many taps are looked through at every trim, in case the furthest has left.
const fewTaps = 4

// queueBetween queues a change for each passing row that one extent covers and a shorter does not.
func (t *tap) queueBetween(p *Pass, shorter, longer extent, changeFor func(value.Row) change) error {
	s, from := t.source, place{}
	if s.ordered {
		from = shorter.end(t.order, &s.rows)
	}
	for it := range s.rows.from(from) {
		if shorter.coversRow(t.order, it.row) || !longer.coversRow(t.order, it.row) {
			continue
		}
		keep, err := t.passes(p, it.row)
		if err != nil {
			return err
		}
		if keep {
			t.queue(p, changeFor(t.own(it.row)))
		}
	}
	return p.look(s.rows.len / 8)
}

// setInherits counts a window as a child while its first tap reads another window's source.
func (t *tap) setInherits(inherits bool) {
	if inherits == t.inherits {
		return
	}
	t.inherits = inherits
	if t.window.taps[0] != t {
		return
	}
	if inherits {
		t.set.config.Counts.ChildWindows.Add(1)
	} else {
		t.set.config.Counts.ChildWindows.Add(-1)
	}
}
