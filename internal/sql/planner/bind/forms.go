package bind

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file holds the functions behind syntax that PostgreSQL has no function for.

// fieldsAreNull is IS NULL or IS NOT NULL for a record, which must hold for every field.
func fieldsAreNull(want bool) *builtin.Func {
	return &builtin.Func{
		Name: fmt.Sprint("fields are null: ", want), Result: boolType, Infallible: true,
		Eval: func(args []value.Value) (value.Value, error) {
			if args[0].IsNull() {
				return value.Bool(want), nil
			}
			return value.Bool(!slices.ContainsFunc(args[0].Elements(), func(v value.Value) bool { return v.IsNull() != want })), nil
		},
	}
}

var isDistinct = &builtin.Func{
	Name: logical.IsDistinct, Result: boolType, Infallible: true,
	Eval: func(args []value.Value) (value.Value, error) {
		return value.Bool(value.Compare(args[0], args[1]) != 0), nil
	},
}

// extreme is GREATEST or LEAST, in the order of a sort key that may be nil.
func extreme(greatest bool, key *builtin.Func) *builtin.Func {
	name, better := "least", plan.Less
	if greatest {
		name, better = "greatest", plan.Greater
	}
	name, compare := keyed(name, better, key)
	return &builtin.Func{
		Name: name, Infallible: key == nil,
		Eval: func(args []value.Value) (value.Value, error) {
			best := value.Null
			for _, v := range args {
				if v.IsNull() {
					continue
				}
				if best.IsNull() {
					best = v
				} else if wins, err := compare(v, best); err != nil {
					return value.Null, err
				} else if wins {
					best = v
				}
			}
			return best, nil
		},
	}
}

// ordering is a comparison of two values by a sort key.
func ordering(op plan.Operator, key *builtin.Func) *builtin.Func {
	name, compare := keyed(op.String(), op, key)
	return &builtin.Func{
		Name: name, Result: boolType, Strict: true, Infallible: key.Infallible,
		Eval: func(args []value.Value) (value.Value, error) {
			holds, err := compare(args[0], args[1])
			return value.Bool(holds), err
		},
	}
}

// keyed gives a comparison by a sort key that may be nil, and a name that tells it from others.
func keyed(name string, op plan.Operator, key *builtin.Func) (string, func(a, b value.Value) (bool, error)) {
	if key == nil {
		return name, func(a, b value.Value) (bool, error) { return op.Accepts(value.Compare(a, b)), nil }
	}
	return fmt.Sprint(name, " by ", key.Name, key.Args), func(a, b value.Value) (bool, error) {
		left, err := key.Eval([]value.Value{a})
		if err != nil {
			return false, err
		}
		right, err := key.Eval([]value.Value{b})
		return err == nil && op.Accepts(value.Compare(left, right)), err
	}
}
