package logical

import "github.com/fanlight/fanlight/internal/sql/plan"

// Replace rewrites e from the top, subqueries included. Where f gives an expression, that stands
// in place of the one that f was shown. Where it gives nil, Replace goes on to the operands.
// What does not change keeps its address.
func Replace(e Expr, f func(Expr) Expr) Expr {
	r := replacer{f: f}
	return r.expr(e)
}

// Substitute replaces Vars with expressions.
func Substitute(e Expr, values map[*Var]Expr) Expr {
	return Replace(e, func(e Expr) Expr {
		if v, ok := e.(*Var); ok {
			return values[v]
		}
		return nil
	})
}

type replacer struct {
	f       func(Expr) Expr
	changes int
}

func (r *replacer) expr(e Expr) Expr {
	if e == nil {
		return nil
	}
	if replaced := r.f(e); replaced != nil {
		if replaced != e {
			r.changes++
		}
		return replaced
	}
	before := r.changes
	var after Expr
	switch e := e.(type) {
	case *Let:
		after = &Let{Var: e.Var, Value: r.expr(e.Value), Body: r.expr(e.Body), Loop: e.Loop}
	case *Subquery:
		after = &Subquery{Rel: r.rel(e.Rel), Result: r.expr(e.Result), Withholds: e.Withholds, OfDefiner: e.OfDefiner}
	default:
		after = plan.Rewrite(e, r.expr)
	}
	if r.changes == before {
		return e
	}
	return after
}

func (r *replacer) rel(rel Rel) Rel { return Rebuild(rel, r.rel, r.expr) }

// parts visits the inputs and expressions of a relation.
type parts struct {
	rel  func(Rel)
	expr func(Expr)
}

func (p parts) visit(r Rel) {
	Rebuild(r, func(r Rel) Rel { p.rel(r); return r }, func(e Expr) Expr { p.expr(e); return e })
}

// Rebuild copies r with its inputs and expressions mapped. An expression may be nil. A Scan has
// neither, since its policy is closed to the query around it.
func Rebuild(r Rel, rel func(Rel) Rel, expr func(Expr) Expr) Rel {
	exprs := func(list []Expr) []Expr { return Each(list, expr) }
	def := func(d Def) Def { d.Expr = expr(d.Expr); return d }
	sort := func(s Sort) Sort { s.Expr = expr(s.Expr); return s }
	branch := func(b Branch) Branch { return Branch{Rel: rel(b.Rel), Exprs: exprs(b.Exprs)} }
	switch r := r.(type) {
	case *Values:
		return &Values{Vars: r.Vars, Rows: Each(r.Rows, exprs), Places: r.Places}
	case *Clock:
		return &Clock{Vars: r.Vars, Reached: expr(r.Reached), Loose: r.Loose, Step: r.Step}
	case *Expand:
		return &Expand{Func: r.Func, Args: exprs(r.Args), Vars: r.Vars, Places: r.Places}
	case *Select:
		return &Select{Items: Each(r.Items, func(i Item) Item { i.Rel = rel(i.Rel); return i }), Where: exprs(r.Where)}
	case *Compute:
		return &Compute{Input: rel(r.Input), Defs: Each(r.Defs, def), Barrier: r.Barrier, View: r.View, Guard: expr(r.Guard)}
	case *Group:
		return &Group{Input: rel(r.Input), Keys: Each(r.Keys, def), Veil: r.Veil, Aggregates: Each(r.Aggregates, func(a Aggregate) Aggregate {
			a.Args, a.Filter, a.Order = exprs(a.Args), expr(a.Filter), Each(a.Order, sort)
			return a
		})}
	case *Window:
		calls := Each(r.Calls, func(c plan.WindowCall) plan.WindowCall { c.Args = exprs(c.Args); return c })
		window := *r
		window.Input, window.By, window.Order, window.Calls = rel(r.Input), exprs(r.By), Each(r.Order, sort), calls
		return &window
	case *Limit:
		return &Limit{Input: rel(r.Input), Order: Each(r.Order, sort), Count: expr(r.Count), Offset: expr(r.Offset), Spare: r.Spare, AnyTie: r.AnyTie}
	case *Union:
		return r.With(branch)
	case *Recursive:
		return &Recursive{Vars: r.Vars, Previous: r.Previous, Seed: branch(r.Seed), Step: branch(r.Step), Distinct: r.Distinct, Veil: r.Veil, Places: r.Places}
	default:
		return r
	}
}
