package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// condition is a conjunct with its arguments filled in, for deciding whether one scan is narrower
// than another. The test misses some implications, and admits no false one.
type condition struct {
	conjunct plan.Expr
	// fallible marks a conjunct of a scan's Filter, which must see no row that the others or the policy drop.
	fallible bool
	// A simple condition says that column compares by op with one of values, none of them NULL.
	// Only an equality has several.
	column int
	op     plan.Operator
	values []value.Value
	// text identifies any other condition.
	text string
}

func describe(env *plan.Env, conjuncts []plan.Expr) []condition {
	conditions := make([]condition, len(conjuncts))
	for i, conjunct := range conjuncts {
		c, simple := describeSimple(env, conjunct)
		if !simple {
			c = condition{text: plan.Format(conjunct, env.Args)}
		}
		c.conjunct = conjunct
		conditions[i] = c
	}
	return conditions
}

func describeSimple(env *plan.Env, conjunct plan.Expr) (c condition, ok bool) {
	var left plan.Expr
	var operands []plan.Expr
	switch e := conjunct.(type) {
	case *plan.Compare:
		left, c.op, operands = e.Left, e.Op, []plan.Expr{e.Right}
	case *plan.In:
		left, c.op, operands = e.Value, plan.Equal, e.List
	}
	column, ok := left.(*plan.Column)
	if !ok || slices.ContainsFunc(operands, varies) {
		return c, false
	}
	values, err := env.AppendValues(nil, operands)
	c.column, c.values = column.Index, values
	return c, err == nil && !slices.ContainsFunc(values, value.Value.IsNull)
}

// varies reports whether e may read the row. Plans compute all else ahead, as arguments.
func varies(e plan.Expr) bool {
	switch e.(type) {
	case *plan.Const, *plan.Arg:
		return false
	default:
		return true
	}
}

func (c condition) isEquality() bool { return c.op == plan.Equal }

// key restates an equality for a probe.
func (c condition) key() plan.Key {
	key := plan.Key{Column: c.column}
	for _, v := range c.values {
		key.Values = append(key.Values, &plan.Const{Value: v})
	}
	return key
}

func (c condition) accepts(v value.Value) bool {
	return slices.ContainsFunc(c.values, func(own value.Value) bool { return c.op.Accepts(value.Compare(v, own)) })
}

// maxComparedValues bounds the work of comparing two long IN lists.
const maxComparedValues = 1 << 16

// implies reports whether every row that passes c passes wider.
func (c condition) implies(wider condition) bool {
	switch {
	case c.op == 0 || wider.op == 0:
		return c.text == wider.text
	case c.column != wider.column:
		return false
	case c.isEquality():
		return len(c.values)*len(wider.values) <= maxComparedValues &&
			!slices.ContainsFunc(c.values, func(v value.Value) bool { return !wider.accepts(v) })
	case wider.isEquality():
		return false
	}
	// Of the values that c accepts, find how they can compare with wider's.
	outcomes := c.op
	switch outcome := value.Compare(c.values[0], wider.values[0]); {
	case outcome < 0 && c.op&plan.Greater == 0:
		outcomes = plan.Less
	case outcome > 0 && c.op&plan.Less == 0:
		outcomes = plan.Greater
	case outcome != 0:
		return false
	}
	return outcomes&^wider.op == 0
}

func implied(c condition, by []condition) bool {
	return slices.ContainsFunc(by, func(narrower condition) bool { return narrower.implies(c) })
}

// implyAll reports whether every row that passes all of narrow passes all of wide.
func implyAll(narrow, wide []condition) bool {
	return !slices.ContainsFunc(wide, func(c condition) bool { return !implied(c, narrow) })
}

// impliedBy is those of conditions that others guarantee, and that cannot fail.
func impliedBy(conditions, others []condition) []condition {
	return slices.DeleteFunc(slices.Clone(conditions), func(c condition) bool { return c.fallible || !implied(c, others) })
}

// residual is the conjuncts that a child must still check on its parent's rows.
func residual(child, parent []condition) (conjuncts []plan.Expr) {
	for _, c := range child {
		if !implied(c, parent) {
			conjuncts = append(conjuncts, c.conjunct)
		}
	}
	return conjuncts
}
