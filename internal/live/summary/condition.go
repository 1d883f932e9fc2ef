package summary

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// condition is the part of a scan's conjuncts that reads no claim.
type condition struct {
	scan          *plan.Scan
	where, filter []plan.Expr
	// split is the columns that the rest reads, which is left to the user: the policy and other conjuncts.
	split []int
}

func conditionOf(scan *plan.Scan) condition {
	c := condition{scan: scan}
	c.splitBy(scan.Policy)
	for _, e := range scan.Where {
		if c.personal(e) {
			c.splitBy(e)
		} else {
			c.where = append(c.where, e)
		}
	}
	if slices.ContainsFunc(scan.Filter, c.personal) { // One may guard the next, so they stay together.
		c.splitBy(scan.Filter...)
	} else {
		c.filter = scan.Filter
	}
	return c
}

func (c *condition) personal(e plan.Expr) bool { return !c.scan.Common.Has(e) }

func (c *condition) splitBy(exprs ...plan.Expr) { c.split = withColumns(c.split, exprs...) }

// withColumns adds those that some expressions read to a sorted list of columns.
func withColumns(columns []int, exprs ...plan.Expr) []int {
	columns = slices.Clone(columns)
	plan.EachColumn(func(column int) { columns = append(columns, column) }, exprs...)
	slices.Sort(columns)
	return slices.Compact(columns)
}

// origins is the table's own columns that some of the scan's are, or are derived from.
func (c *condition) origins(columns []int) (set entry.ColumnSet) {
	for _, column := range columns {
		if f := c.scan.Derived.Formula(column); f != nil {
			set |= entry.Columns(f.Reads...)
		} else {
			set |= entry.Columns(column)
		}
	}
	return set
}

// Verdict is what the shared conjuncts and expressions make of a row.
type Verdict uint8

const (
	// Passed rows are left to the policy and the user's other conjuncts.
	Passed Verdict = iota
	// Dropped rows failed to meet a conjunct that goes after the policy. They are in no result, but
	// the policy may raise an error for them.
	Dropped
	// Failed rows made an expression fail. No error is kept, since it may quote the row. A user who
	// may see such a row must read it itself.
	Failed
	// excluded rows have no effect on any user.
	excluded
)

// judge evaluates the conjuncts on env's row.
func (c *condition) judge(env *plan.Env) Verdict {
	keep, err := env.HoldsAll(c.where)
	if !keep && err == nil {
		return excluded
	}
	if keep {
		keep, err = env.HoldsAll(c.filter)
	}
	switch {
	case err != nil:
		return Failed
	case keep:
		return Passed
	case c.scan.Policy == nil:
		return excluded
	default:
		return Dropped
	}
}

// appendSplit appends the row's values that the user's part reads.
func (c *condition) appendSplit(dst []value.Value, row value.Row) []value.Value {
	for _, column := range c.split {
		dst = append(dst, row.Value(column))
	}
	return dst
}

// binding describes shared expressions with the values of the arguments that they read.
type binding struct {
	// args has only those, and shares no memory with a user's.
	args []value.Value
	// text is equal for bindings that compute the same.
	text []byte
	// hides says that the expressions will meet rows which a policy or a barrier hides from the user.
	hides bool
	// private is set if an argument has failed, or if the time of an expression could tell of a hidden row.
	private bool
}

func (c *condition) bind(args []value.Value) *binding {
	b := &binding{args: make([]value.Value, len(args))}
	b.text = fmt.Appendf(nil, "%q %v %p %v", c.scan.As, c.scan.Policy != nil, c.scan.Derived, c.split)
	b.add(" where ", args, c.where...)
	// The planner has already judged what goes before a policy or passes a barrier.
	b.hides = c.scan.Policy != nil || c.scan.Withholds && len(c.split) > 0
	b.add(" then ", args, c.filter...)
	return b
}

func (b *binding) add(label string, args []value.Value, exprs ...plan.Expr) {
	var keep func(plan.Expr) plan.Expr
	keep = func(e plan.Expr) plan.Expr {
		if arg, ok := e.(*plan.Arg); ok {
			if b.private = b.private || args[arg.Index].Err() != nil; !b.private {
				b.args[arg.Index] = args[arg.Index].Clone()
			}
		}
		return plan.Rewrite(e, keep)
	}
	b.text = append(b.text, label...)
	for _, e := range exprs {
		if b.private = b.private || b.hides && !plan.Harmless(e, args); e != nil && !b.private {
			b.text = append(append(b.text, plan.Format(keep(e), b.args)...), ';')
		}
	}
}
