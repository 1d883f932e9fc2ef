package logical

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Labels is what a view shows of each row of a list. If no two rows have the same, the order of the list tells nothing more.
type Labels struct {
	// Exprs read a row's values, and then its number, as a plan.Column each. They read Times as a plan.Arg each.
	Exprs []Expr
	// Times are expressions of now().
	Times []Expr
}

// maxLabelled is the most rows that are compared, and more than the days of forty years.
const maxLabelled = 1 << 14

var errAlike = errors.New("two rows have the same labels")

// TellApart reports whether each row of a list has labels of its own. A label that fails counts as NULL.
func (l Labels) TellApart(times []value.Value, rows func(yield func([]value.Value) error) error) bool {
	env, seen := plan.Env{Args: times}, map[value.Row]bool{}
	return len(l.Exprs) > 0 && rows(func(row []value.Value) error {
		env.Row = value.NewRow(append(slices.Clip(row), value.Int(int64(len(seen)+1)))...)
		label := value.NewRow(Each(l.Exprs, func(e Expr) value.Value {
			if v, err := e.Eval(&env); err == nil {
				return v
			}
			return value.Null
		})...)
		if seen[label] || len(seen) == maxLabelled {
			return errAlike
		}
		seen[label] = true
		return nil
	}) == nil
}

// LiftWhere lifts a function's veil for each call whose rows all of these tell apart. Nothing but ties may read its rows' numbers.
func (v *Veil) LiftWhere(labels []Labels) {
	hash := *v.liftable
	v.labels, v.liftable.Name = labels, hash.Name+"0"
	v.liftable.Eval = func(args []value.Value) (value.Value, error) {
		if args[0].Int() >= 0 {
			return value.Null, nil
		}
		return hash.Eval(args)
	}
}

// Numbering gives, after LiftWhere, a function that adds each row's number itself, with its arguments. The numbers are negative if
// they must be hashed. Otherwise it gives nil.
func (r *Expand) Numbering() (*builtin.SetFunc, []Expr) {
	if !r.Places.Hides() || r.Places.labels == nil {
		return nil, nil
	}
	plain, labels, count := r.Func, r.Places.labels, len(r.Args)
	f := &builtin.SetFunc{Name: plain.Name + " labelled", Args: plain.Args, Results: append(slices.Clip(plain.Results), value.Of(value.BaseInt8)), Infallible: plain.Infallible}
	args := slices.Clip(r.Args)
	for _, l := range labels {
		f.Name += fmt.Sprintf("%s%x", plan.NameTag, plan.NewSubplan(&plan.Values{Rows: [][]Expr{l.Exprs}}, len(l.Exprs)).Fingerprint)
		args = append(args, l.Times...)
	}
	f.Eval = func(args []value.Value, yield func([]value.Value) error) error {
		rows := func(yield func([]value.Value) error) error { return plain.Eval(args[:count], yield) }
		step, number, times := int64(1), int64(0), args[count:]
		for _, l := range labels {
			if step > 0 && !l.TellApart(times, rows) {
				step = -1
			}
			times = times[len(l.Times):]
		}
		var numbered []value.Value
		return rows(func(row []value.Value) error {
			number += step
			numbered = append(append(numbered[:0], row...), value.Int(number))
			return yield(numbered)
		})
	}
	return f, args
}
