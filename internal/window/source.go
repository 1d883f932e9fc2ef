package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/entry"
	"github.com/fanlight/fanlight/internal/lsn"
	"github.com/fanlight/fanlight/internal/match"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// source is where a table's rows enter a Set. It is the only thing that is matched against the log,
// reads the store or checks a policy. It holds exactly the rows of its scan that its extent covers,
// and hands their changes to its taps.
//
// It keeps nothing for a hidden row, as there may be millions. So when a cell that the policy or
// the probes read changes, it reads its range again and compares. For the same reason it cannot
// tell when a cell is no longer needed, and reads again once too many have gathered.
type source struct {
	set     *Set
	dirty   bool
	offered []*entry.TableChange
	// reads, if set, is the only columns whose changes matter. A shared source leaves it unset, since
	// its taps move to and from others that must hold the very same rows.
	reads entry.ColumnSet
	// decides is the columns that say whether the source holds a row, and where.
	decides entry.ColumnSet
	taps    []*tap
	rows    sortedRows
	// order is the order of the extent. Without one, the source is empty or complete.
	order  []value.Order
	extent extent

	scan      *plan.Scan
	args      []value.Value
	dependent dependent
	maxLinks  int
	ranges    []access.Range
	routes    []*match.Route
	slot      int // in set.sources

	// kin is set on a source that windows may share.
	kin *kin
}

// newSource makes a source that covers nothing yet. It must get a tap, or be closed.
func newSource(p *Pass, scan *plan.Scan, args []value.Value, order []value.Order) (*source, error) {
	s := &source{set: p.set, scan: scan, args: args, order: order, slot: len(p.set.sources)}
	s.set.sources = append(s.set.sources, s)
	s.dependent.owner = s
	s.rows.order = slices.Clip(order)
	for _, column := range scan.Table.Key {
		if !slices.ContainsFunc(order, func(key value.Order) bool { return key.Column == column }) {
			s.rows.order = append(s.rows.order, value.Order{Column: column})
		}
	}
	s.decides = decidingColumns(scan, s.rows.order)
	if err := s.findRanges(p); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func decidingColumns(scan *plan.Scan, order []value.Order) (set entry.ColumnSet) {
	if len(scan.Table.Key) == 0 {
		return ^set
	}
	add := func(column int) {
		if f := scan.Derived.Formula(column); f != nil {
			set |= entry.Columns(f.Reads...)
		} else {
			set |= entry.Columns(column)
		}
	}
	plan.EachColumn(add, scan.Policy)
	plan.EachColumn(add, scan.Where...)
	plan.EachColumn(add, scan.Filter...)
	for _, key := range order {
		add(key.Column)
	}
	for _, probe := range scan.Probes {
		for _, key := range probe.Keys {
			add(key.Column)
		}
		if probe.Span != nil {
			add(probe.Span.Column)
		}
	}
	return set
}

// Offer implements match.Target.
func (s *source) Offer(position lsn.Position, c *entry.TableChange) {
	if position <= s.set.routedAfter || len(s.offered) > 0 && s.offered[len(s.offered)-1] == c {
		return
	}
	if s.reads != 0 && c.Same.Covers(s.reads) {
		return
	}
	s.offered = append(s.offered, c)
	s.markDirty()
	s.set.touch()
}

func (s *source) suspect(*dependent) { s.markDirty() }

// markDirty leaves a shared source's windows alone. It is refreshed before them, and then marks
// only those that it has changes for.
func (s *source) markDirty() {
	if s.dirty {
		return
	}
	s.dirty = true
	if s.kin != nil {
		s.set.dirtySources = append(s.set.dirtySources, s)
	} else {
		s.taps[0].parent.markDirty()
	}
}

// refresh brings the source to the commit in progress, and queues the changes on its taps.
func (s *source) refresh(p *Pass) error {
	if !s.dirty {
		return nil
	}
	s.dirty = false
	changed, err := s.dependent.changed(p)
	if err != nil {
		return err
	}
	if changed || len(s.dependent.links) > s.maxLinks {
		err = s.readAgain(p)
	} else {
		for i := 0; i < len(s.offered) && err == nil; i++ {
			err = s.apply(p, s.offered[i])
		}
	}
	s.offered = emptied(s.offered)
	return err
}

func (s *source) apply(p *Pass, offered *entry.TableChange) error {
	c := change{Old: s.scan.Derived.Extend(offered.Old), New: s.scan.Derived.Extend(offered.New)}
	at, held := s.find(c.Old)
	if offered.Same.Covers(s.decides) {
		if !held {
			return p.examine(1)
		}
		c.New = p.keep(c.New)
		c.Old = s.rows.swap(at, c.New)
		return s.deliver(p, c)
	}
	keep := c.New != "" && s.extent.covers(s.order, c.New) && (!s.scan.Narrowed || s.inRanges(c.New))
	if keep {
		var err error
		if keep, err = s.admits(p, c.New); err != nil {
			return err
		}
	}
	if keep {
		c.New = p.keep(c.New)
	} else {
		c.New = ""
	}
	switch {
	case held:
		c.Old = s.rows.get(at)
		s.rows.replace(at, c.New)
	case keep:
		c.Old = ""
		s.rows.insert(c.New)
	default:
		return p.examine(1)
	}
	return s.deliver(p, c)
}

// find locates the source's version of a row, which may lag in columns that nothing reads.
func (s *source) find(row value.Row) (place, bool) {
	switch {
	case row == "":
		return place{}, false
	case s.reads != 0:
		return s.rows.findByKeys(row)
	default:
		at := s.rows.locate(s.rows.item(row))
		return at, s.rows.get(at) == row
	}
}

func (s *source) inRanges(row value.Row) bool {
	for i := range s.ranges {
		if s.ranges[i].Contains(row) {
			return true
		}
	}
	return false
}

func (s *source) deliver(p *Pass, c change) error {
	for _, t := range s.taps {
		if err := t.receive(p, c); err != nil {
			return err
		}
	}
	return p.examine(1)
}

func (s *source) close() {
	s.dependent.unlink(s.set)
	s.removeRoutes()
	if s.kin != nil {
		s.set.leaveFamily(s)
	}
	sources := s.set.sources
	last := sources[len(sources)-1]
	sources[s.slot], last.slot = last, s.slot
	sources[len(sources)-1] = nil
	s.set.sources, s.dirty = sources[:len(sources)-1], false
}
