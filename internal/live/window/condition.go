package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// conjunct is one of a scan's Where or Filter. A simple one says that a column compares by op with one of
// some constants or arguments. Only an equality has several.
type conjunct struct {
	expr     plan.Expr
	column   int
	op       plan.Operator
	operands []plan.Expr
	// fallible marks one of Filter, which must see no row that the others or the policy drop.
	fallible bool
}

func newConjunct(e plan.Expr) conjunct {
	c := conjunct{expr: e}
	var left plan.Expr
	switch e := e.(type) {
	case *plan.Compare:
		left, c.op, c.operands = e.Left, e.Op, []plan.Expr{e.Right}
	case *plan.In:
		left, c.op, c.operands = e.Value, plan.Equal, e.List
	}
	column, ok := left.(*plan.Column)
	if !ok || slices.ContainsFunc(c.operands, varies) {
		return conjunct{expr: e}
	}
	c.column = column.Index
	return c
}

// A comparison with up to fewOperands, of a value of up to fewBytes, is too quick to need a meter.
const fewOperands, fewBytes = 8, 256

// holds is env.Holds, with a short way for a simple conjunct.
func (c *conjunct) holds(env *plan.Env) (bool, error) {
	if c.op == 0 || len(c.operands) > fewOperands {
		return env.Holds(c.expr)
	}
	v := env.Row.Value(c.column)
	if v.IsNull() || v.Size() > fewBytes {
		return env.Holds(c.expr)
	}
	for _, operand := range c.operands {
		other, err := operand.Eval(env)
		if err != nil || !other.IsNull() && c.op.Accepts(value.Compare(v, other)) {
			return err == nil, err
		}
	}
	return false, nil
}

// condition is a conjunct with its arguments filled in, for deciding whether one scan is narrower
// than another. The test misses some implications, and admits no false one.
type condition struct {
	*conjunct
	// values are the operands of a simple conjunct, if none of them is NULL.
	values []value.Value
	// text identifies any other condition.
	text string
}

func (r *recipe) describe(env *plan.Env) []condition {
	conditions := make([]condition, len(r.conjuncts))
	for i := range conditions {
		c := condition{conjunct: &r.conjuncts[i]}
		if c.values = c.operandValues(env); c.values == nil {
			c.text = plan.Format(c.expr, env.Args)
		}
		conditions[i] = c
	}
	return conditions
}

// operandValues shares the arguments' memory, if the operands are a run of them.
func (c *conjunct) operandValues(env *plan.Env) (values []value.Value) {
	first, run := 0, 0
	for i, operand := range c.operands {
		if arg, ok := operand.(*plan.Arg); ok && (i == 0 || arg.Index == first+i) {
			first, run = arg.Index-i, run+1
		}
	}
	values = env.Args[first : first+run]
	if run < len(c.operands) {
		values = env.AppendArgs(nil, c.operands)
	}
	if len(values) == 0 || slices.ContainsFunc(values, func(v value.Value) bool { return v.IsNull() || v.Err() != nil }) {
		return nil
	}
	return values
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

func (c condition) isEquality() bool { return c.values != nil && c.op == plan.Equal }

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
	case c.values == nil || wider.values == nil:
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

// sieve is a condition with one small value. The zero sieve is none.
type sieve struct {
	op     plan.Operator
	column int32
	value  value.Value
}

func (s *sieve) passes(row value.Row) bool {
	v := row.Value(int(s.column))
	return !v.IsNull() && s.op.Accepts(value.Compare(v, s.value))
}

// residual is the conjuncts that a child must still check on its parent's rows, after a sieve.
func residual(child, parent []condition) (picked selection, first sieve) {
	for i, c := range child {
		switch {
		case i < lastSelected && implied(c, parent):
		case first.op == 0 && len(c.values) == 1 && !c.fallible && c.values[0].Size() <= fewBytes:
			first = sieve{op: c.op, column: int32(c.column), value: c.values[0]}
		default:
			picked |= 1 << min(i, lastSelected)
		}
	}
	return picked, first
}
