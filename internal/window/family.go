package window

import (
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A family is the sources of one Set that read one table under one policy. A window whose
// conjuncts imply a source's becomes its child: it taps the source, and so is neither matched
// against the log nor checked against the policy. A wider source that arrives later takes over the
// narrower ones, and two that overlap can get a common parent.
//
// Sharing must pay. A source may hold only so many rows for each that its taps use, and a child
// that would need more moves out to a source of its own.
type familyKey struct {
	table   catalog.TableID
	as      string
	variant string
	derived *access.Derived
}

// kin is a source's place in its family.
type kin struct {
	family     familyKey
	conditions []condition
	// founder is the tap whose own scan the source is. A common parent has none, nor has a source
	// that outlived its founder.
	founder *tap
}

const (
	// A source may hold spareRows, and rowsPerUse for each row that a tap takes.
	spareRows  = 128
	rowsPerUse = 8
	// maxUnorderedParent bounds a parent that a child must search through for each refill.
	maxUnorderedParent = 1024
	// maxRelatives bounds the sources that a new window is compared with.
	maxRelatives = 32
)

// errTrial ends a read for a parent that turns out too wide.
var errTrial = errors.New("window: the parent is too wide")

func (t *tap) family() familyKey {
	return familyKey{table: t.scan.Table.ID, as: t.scan.As, variant: t.window.spec.Variant, derived: t.scan.Derived}
}

func (set *Set) joinFamily(s *source, t *tap, conditions []condition) *kin {
	s.kin = &kin{family: t.family(), conditions: conditions}
	if set.families == nil {
		set.families = map[familyKey][]*source{}
	}
	set.families[s.kin.family] = append(set.families[s.kin.family], s)
	return s.kin
}

func (set *Set) leaveFamily(s *source) {
	set.families[s.kin.family] = slices.DeleteFunc(set.families[s.kin.family], func(other *source) bool { return other == s })
}

// relatives are the newest sources of the tap's family.
func (t *tap) relatives() []*source {
	sources := t.set.families[t.family()]
	return sources[max(0, len(sources)-maxRelatives):]
}

// findParent picks the smallest source that can serve the tap, one of its own order first.
func (t *tap) findParent() (best *source) {
	for _, s := range t.relatives() {
		if !s.canServe(t.order, t.conditions) || !s.suits(t, 0) {
			continue
		}
		if best == nil || len(s.order) > len(best.order) || len(s.order) == len(best.order) && s.rows.len < best.rows.len {
			best = s
		}
	}
	return best
}

// canServe reports whether the source holds, or can read on to, all that a scan needs. One that
// stops early knows only the start of its own order.
func (s *source) canServe(order []value.Order, conditions []condition) bool {
	return (s.order == nil || slices.Equal(s.order, order)) && implyAll(conditions, s.kin.conditions)
}

// suits reports whether it pays for a child to take more rows from the source.
func (s *source) suits(t *tap, more int) bool {
	if s.order == nil {
		return t.order == nil || s.rows.len <= maxUnorderedParent
	}
	return s.rows.len <= s.allowance()+rowsPerUse*more
}

func (s *source) allowance() int {
	rows := spareRows
	for _, t := range s.taps {
		rows += rowsPerUse * t.rows
	}
	return rows
}

// shed moves out the children that make the source hold far more rows than are used.
func (s *source) shed(p *Pass) error {
	for len(s.taps) > 0 && s.rows.len > 2*s.allowance() {
		t := s.taps[0]
		if s.shrink(); s.order != nil {
			t = s.furthestTap()
		}
		if !t.inherits || s.rows.len <= 2*s.allowance() {
			return nil
		}
		if err := t.moveOut(p); err != nil {
			return err
		}
	}
	return nil
}

// gather lets a new window's own source take over the narrower ones, or else seeks a common parent
// for it and a sibling. It is only an attempt, and leaves every tap with the rows that it had.
func (t *tap) gather(p *Pass) {
	if t.inherits {
		return
	}
	own := t.source
	for _, other := range slices.Clone(t.relatives()) {
		if other != own && own.canServe(other.order, other.kin.conditions) {
			own.adopt(p, other)
		}
	}
	if len(own.taps) > 1 {
		return
	}
	// The sibling with the most in common gives the narrowest parent.
	var sibling *source
	var shared []condition
	for _, other := range t.relatives() {
		if common := impliedBy(t.conditions, other.kin.conditions); other != own && len(common) > len(shared) && slices.Equal(other.order, own.order) {
			sibling, shared = other, common
		}
	}
	if slices.ContainsFunc(shared, condition.isEquality) {
		t.foundCommonParent(p, sibling, shared)
	}
}

// adopt moves over all taps of narrower sources, if the source can reach them within its allowance.
func (s *source) adopt(p *Pass, others ...*source) bool {
	var taps []*tap
	for _, other := range others {
		taps = append(taps, other.taps...)
	}
	allowed := s.allowance()
	for _, t := range taps {
		allowed += rowsPerUse * t.rows
	}
	p.trialRows = p.examinedRows + 4*allowed
	defer func() { p.trialRows = 0 }()
	for _, t := range taps {
		if s.reach(p, t) != nil || s.rows.len > allowed || s.order == nil && !s.suits(t, 0) {
			if len(s.taps) > 0 {
				s.shrink()
			}
			return false
		}
	}
	for _, t := range taps {
		t.attach(s)
	}
	return true
}

func (t *tap) foundCommonParent(p *Pass, sibling *source, shared []condition) {
	scan := &plan.Scan{Table: t.scan.Table, Derived: t.scan.Derived, Policy: t.scan.Policy, As: t.scan.As, Probes: slices.Clone(t.scan.PolicyProbes)}
	if scan.Probes == nil {
		scan.Probes = []plan.Probe{{}}
	}
	for _, c := range shared {
		scan.Where = append(scan.Where, c.conjunct)
		for i := 0; i < len(scan.Probes) && c.isEquality(); i++ {
			scan.Probes[i].Keys = append(slices.Clip(scan.Probes[i].Keys), c.key())
		}
	}
	p.trialRows = p.examinedRows + 4*t.source.allowance()
	parent, err := newSource(p, scan, t.args, t.order)
	if p.trialRows = 0; err != nil {
		return
	}
	t.set.joinFamily(parent, t, shared)
	if !parent.adopt(p, t.source, sibling) {
		parent.close()
	}
}
