package plan

import "slices"

// Rewrite replaces each direct operand of e with what f gives for it. It returns e itself if no
// operand changes, so it also serves to visit them. A Subquery's operands are its arguments.
func Rewrite(e Expr, f func(Expr) Expr) Expr {
	r := rewriter{f: f}
	switch e := e.(type) {
	case *Call:
		return either(e, Call{Func: e.Func, Args: r.list(e.Args)}, &r)
	case *Compare:
		return either(e, Compare{Op: e.Op, Left: r.one(e.Left), Right: r.one(e.Right)}, &r)
	case *In:
		return either(e, In{Value: r.one(e.Value), List: r.list(e.List)}, &r)
	case *And:
		return either(e, And{Terms: r.list(e.Terms)}, &r)
	case *Or:
		return either(e, Or{Terms: r.list(e.Terms)}, &r)
	case *Not:
		return either(e, Not{Value: r.one(e.Value)}, &r)
	case *TrueOrFails:
		return either(e, TrueOrFails{Value: r.one(e.Value)}, &r)
	case *Deferred:
		return either(e, Deferred{Value: r.one(e.Value)}, &r)
	case *IsNull:
		return either(e, IsNull{Value: r.one(e.Value)}, &r)
	case *Case:
		return either(e, Case{Conditions: r.list(e.Conditions), Results: r.list(e.Results), Else: r.one(e.Else)}, &r)
	case *Coalesce:
		return either(e, Coalesce{Terms: r.list(e.Terms)}, &r)
	case *Quantified:
		return either(e, Quantified{Op: e.Op, Func: e.Func, All: e.All, Value: r.one(e.Value), Array: r.one(e.Array)}, &r)
	case *Let:
		return either(e, Let{Value: r.one(e.Value), Body: r.one(e.Body), Loop: e.Loop}, &r)
	case *Caught:
		return either(e, Caught{Value: r.one(e.Value)}, &r)
	case *Setting:
		return either(e, Setting{Name: r.one(e.Name), Optional: r.one(e.Optional)}, &r)
	case *Subquery:
		return either(e, Subquery{Apply: Apply{Plan: e.Plan, Args: r.list(e.Args)}, Exists: e.Exists}, &r)
	default:
		return e
	}
}

type rewriter struct {
	f       func(Expr) Expr
	changed bool
}

func (r *rewriter) one(e Expr) Expr {
	after := r.f(e)
	r.changed = r.changed || after != e
	return after
}

func (r *rewriter) list(before []Expr) []Expr {
	after, copied := before, false
	for i, e := range before {
		if replaced := r.one(e); replaced != e {
			if !copied {
				after, copied = slices.Clone(before), true
			}
			after[i] = replaced
		}
	}
	return after
}

func either[T any](before *T, after T, r *rewriter) *T {
	if !r.changed {
		return before
	}
	return new(after)
}

// Flipped is the comparison with its sides exchanged.
func (o Operator) Flipped() Operator { return o&Equal | o&Less<<2 | o&Greater>>2 }

// Negated is the comparison that holds exactly when o does not, NULLs aside.
func (o Operator) Negated() Operator { return o ^ (Less | Equal | Greater) }

func (o Operator) String() string { return [...]string{"", "<", "=", "<=", ">", "<>", ">="}[o] }

// EachSubquery calls f with each Subquery of an expression, but not with those inside their subplans.
func EachSubquery(e Expr, f func(*Subquery)) {
	if subquery, ok := e.(*Subquery); ok {
		f(subquery)
	}
	Rewrite(e, func(operand Expr) Expr {
		EachSubquery(operand, f)
		return operand
	})
}
