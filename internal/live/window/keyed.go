package window

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// keyedPlan restates for all keys a subplan that finds one table's rows by a key from an outer row.
// A keyring runs it. All users of the plan share it, and it is never changed.
type keyedPlan struct {
	sub *plan.Subplan
	// fingerprint sets a keyring's key apart from those of sub's own cells, and of an equal subplan whose key is other arguments.
	fingerprint [16]byte
	// The key is some of sub's arguments, each of which a column must equal.
	args, columns []int
	// scan reads those columns in place of the arguments, and has one probe without them.
	scan *recipe
	// wide lists the scans whose probes may be routed in place of the keys.
	wide []*recipe
	// gate is the scan's Gate, for a row that has only the key. It also leads the policy.
	gate plan.Expr
	// output is nil for whole rows, and empty if only their presence matters.
	output []plan.Expr
}

// keyKinds is the kinds whose equal values have equal bytes.
var keyKinds = []value.Kind{value.KindBool, value.KindInt, value.KindText, value.KindUUID, value.KindDate, value.KindTimestamp, value.KindTimestampTZ}

// newKeyedPlan gives nil if the subplan has no such key.
func newKeyedPlan(sub *plan.Subplan) *keyedPlan {
	scan, conditions, output := soleScan(sub)
	if scan == nil || scan.Derived != nil || len(scan.Table.Key) == 0 || slices.ContainsFunc(output, readsSubquery) {
		return nil
	}
	k := &keyedPlan{sub: sub}
	all := &plan.Scan{Table: scan.Table, As: scan.As, Policy: scan.Policy, Reads: scan.Reads}
	for _, e := range scan.Where {
		if !k.takeKey(scan, newConjunct(e)) {
			all.Where = append(all.Where, e)
		}
	}
	if len(k.args) == 0 {
		return nil
	}
	sum := sha256.Sum256(fmt.Append(nil, sub.Fingerprint, k.args))
	k.fingerprint = [16]byte(sum[:])
	all.Where, all.Filter, k.output = k.restateAll(all.Where), k.restateAll(slices.Concat(scan.Filter, conditions)), k.restateAll(output)
	if k.gate = k.restate(scan.Gate); k.gate != nil {
		all.Policy = &plan.And{Terms: []plan.Expr{k.gate, scan.Policy}}
	}
	common := k.commonProbe(scan)
	byPolicy := *all
	all.Probes = []plan.Probe{common}
	k.scan = recipeOf(all)
	k.wide = []*recipe{k.scan}
	for _, probe := range scan.PolicyProbes {
		probe.Keys = slices.Concat(probe.Keys, common.Keys)
		byPolicy.Probes = append(byPolicy.Probes, probe)
	}
	if byPolicy.Probes != nil {
		k.wide = append(k.wide, recipeOf(&byPolicy))
	}
	return k
}

// soleScan finds the scan of a subplan that only filters its rows, and computes columns from them or
// asks whether there is one.
func soleScan(sub *plan.Subplan) (scan *plan.Scan, conditions, output []plan.Expr) {
	for node := sub.Node; ; {
		switch n := node.(type) {
		case *plan.Scan:
			return n, conditions, output
		case *plan.Map:
			if n.Columns != nil && (len(output) > 0 || conditions != nil) {
				return nil, nil, nil
			}
			if node = n.Input; output == nil {
				output = n.Columns
			}
			if n.Where != nil {
				conditions = slices.Insert(conditions, 0, n.Where)
			}
		case *plan.Limit:
			if count, ok := n.Count.(*plan.Const); !ok || count.Value != value.Int(1) || n.Offset != nil || sub.Width > 0 || conditions != nil {
				return nil, nil, nil
			}
			node = n.Input
		default:
			return nil, nil, nil
		}
	}
}

// takeKey adds a conjunct to the key, if it can be part of that.
func (k *keyedPlan) takeKey(scan *plan.Scan, c conjunct) bool {
	if c.op != plan.Equal || len(c.operands) != 1 || !slices.Contains(keyKinds, scan.Table.Columns[c.column].Type.Kind()) {
		return false
	}
	arg, ok := c.operands[0].(*plan.Arg)
	if !ok || !slices.Contains(k.sub.Correlated, arg.Index) || slices.Contains(k.args, arg.Index) || slices.Contains(k.columns, c.column) {
		return false
	}
	k.args, k.columns = append(k.args, arg.Index), append(k.columns, c.column)
	return true
}

// restate puts the key's columns in place of its arguments.
func (k *keyedPlan) restate(e plan.Expr) plan.Expr {
	if arg, ok := e.(*plan.Arg); ok && slices.Contains(k.args, arg.Index) {
		return &plan.Column{Index: k.columns[slices.Index(k.args, arg.Index)]}
	}
	return plan.Rewrite(e, k.restate)
}

func (k *keyedPlan) restateAll(exprs []plan.Expr) []plan.Expr {
	restated := slices.Clone(exprs)
	for i, e := range exprs {
		restated[i] = k.restate(e)
	}
	return restated
}

// commonProbe is what the scan's probes want of every row, whatever the key. It gives at most one range.
func (k *keyedPlan) commonProbe(scan *plan.Scan) (common plan.Probe) {
	fixed := func(e plan.Expr) bool { return e == nil || !varies(k.restate(e)) }
	if len(scan.Probes) > 1 {
		for _, e := range scan.Where {
			if c := newConjunct(e); c.op == plan.Equal && len(c.operands) == 1 && fixed(c.operands[0]) {
				common.Keys = append(common.Keys, plan.Key{Column: c.column, Values: c.operands})
			}
		}
		return common
	}
	probe := &scan.Probes[0]
	common.When = probe.When
	if k.restate(probe.When) != probe.When {
		common.When = nil
	}
	for _, key := range probe.Keys {
		if key.Null || len(key.Values) == 1 && fixed(key.Values[0]) {
			common.Keys = append(common.Keys, key)
		}
	}
	if span := probe.Span; span != nil && !slices.Contains(k.columns, span.Column) && fixed(span.Low) && fixed(span.High) && fixed(span.Prefix) {
		common.Span = span
	}
	return common
}

// onlyPresence reports whether the subplan says no more than that a key has a row.
func (k *keyedPlan) onlyPresence() bool { return k.sub.Width == 0 }
