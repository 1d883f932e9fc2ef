package logical

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Labels is what a view shows of each row of a list. If no two rows have the same, the order of the list tells nothing more.
type Labels struct {
	// Exprs read a row's values, and then its number, as a plan.Column each. They read Times as a plan.Arg each.
	Exprs []Expr
	// Starts and Ends have more of those: the pieces that a text starts or ends with, where nothing shows how far they go.
	Starts, Ends [][]Expr
	// Times are expressions of now().
	Times []Expr
}

// maxLabelled is the most rows that are compared, and more than the days of forty years.
const maxLabelled = 1 << 14

// maxLabelBytes is how much of a text's start or end is compared.
const maxLabelBytes = 128

var errTooMany = errors.New("the list is too long to compare its labels")

// None reports whether nothing is shown.
func (l Labels) None() bool { return len(l.Exprs)+len(l.Starts)+len(l.Ends) == 0 }

// TellApart reports whether each row of a list has labels of its own. A label that fails counts as NULL.
func (l Labels) TellApart(times []value.Value, rows func(yield func([]value.Value) error) error) bool {
	if l.None() {
		return false
	}
	env, texts := plan.Env{Args: times}, slices.Concat(l.Starts, l.Ends)
	valueOf := func(e Expr) value.Value {
		if v, err := e.Eval(&env); err == nil {
			return v
		}
		return value.Null
	}
	// With its other labels ahead of it, no row's text may be the start of another's. Without texts, there is an empty one.
	keys := make([][]string, max(len(texts), 1))
	err := rows(func(row []value.Value) error {
		if len(keys[0]) == maxLabelled {
			return errTooMany
		}
		env.Row = value.NewRow(append(slices.Clip(row), value.Int(int64(len(keys[0])+1)))...)
		label := sha256.Sum256([]byte(value.NewRow(Each(l.Exprs, valueOf)...)))
		for i := range keys {
			var text []byte
			if i < len(texts) {
				text = joinedText(Each(texts[i], valueOf))
			}
			if i >= len(l.Starts) {
				slices.Reverse(text)
			}
			keys[i] = append(keys[i], string(label[:])+string(text[:min(len(text), maxLabelBytes)]))
		}
		return nil
	})
	return err == nil && slices.ContainsFunc(keys, isPrefixFree)
}

func joinedText(pieces []value.Value) (text []byte) {
	for _, v := range pieces {
		if !v.IsNull() {
			text = append(text, v.String()...)
		}
	}
	return text
}

func isPrefixFree(texts []string) bool {
	slices.Sort(texts)
	for i := 1; i < len(texts); i++ {
		if strings.HasPrefix(texts[i], texts[i-1]) {
			return false
		}
	}
	return true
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
		all := &plan.Values{Rows: slices.Concat([][]Expr{l.Exprs}, l.Starts, [][]Expr{nil}, l.Ends)}
		f.Name += fmt.Sprintf("%s%x", plan.NameTag, plan.NewSubplan(all, len(l.Exprs)).Fingerprint)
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
