package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// A view that filters with its owner's rights stands behind a barrier. Most queries have nothing
// for that to keep out, so it is taken away before lowering, and they get the plans of a subquery.

// viewOpener rewrites one query. It keeps shared parts shared.
type viewOpener struct {
	*Lowerer
	rels       map[placedRel]logical.Rel
	subqueries map[placedSubquery]expr
}

// placedRel is a relation, and whether something that is not safe could be moved in among its rows.
type placedRel struct {
	rel        logical.Rel
	threatened bool
}

type placedSubquery struct {
	subquery   *logical.Subquery
	threatened bool
}

// openViews removes the barriers of views where they are not needed.
func (l *Lowerer) openViews(q *logical.Query) *logical.Query {
	if !q.HasViewBarriers {
		return q
	}
	o := viewOpener{Lowerer: l, rels: map[placedRel]logical.Rel{}, subqueries: map[placedSubquery]expr{}}
	opened := *q
	opened.Rel, opened.Outputs = o.rel(q.Rel, false), logical.Each(q.Outputs, o.expr)
	opened.Order = logical.Each(q.Order, func(key logical.Sort) logical.Sort {
		key.Expr = o.expr(key.Expr)
		return key
	})
	return &opened
}

func (o viewOpener) expr(e expr) expr { return o.inSubqueries(e, false) }

// condition keeps the barriers in a condition's subqueries. A probe takes its keys from a loosened copy of
// one, so a hidden row could otherwise decide whether another condition meets a row on which it fails.
func (o viewOpener) condition(e expr) expr { return o.inSubqueries(e, true) }

func (o viewOpener) inSubqueries(e expr, threatened bool) expr {
	return logical.Replace(e, func(e expr) expr {
		sub, ok := e.(*logical.Subquery)
		if !ok {
			return nil
		}
		placed := placedSubquery{sub, threatened}
		if o.subqueries[placed] == nil {
			o.subqueries[placed] = &logical.Subquery{Rel: o.rel(sub.Rel, threatened), Result: o.inSubqueries(sub.Result, threatened), Withholds: sub.Withholds, OfDefiner: sub.OfDefiner}
		}
		return o.subqueries[placed]
	})
}

func (o viewOpener) rel(r logical.Rel, threatened bool) logical.Rel {
	placed := placedRel{r, threatened}
	if o.rels[placed] == nil {
		o.budget.Spend(1)
		o.rels[placed] = o.open(r, threatened)
	}
	return o.rels[placed]
}

func (o viewOpener) open(r logical.Rel, threatened bool) logical.Rel {
	switch r := r.(type) {
	case *logical.Select:
		return o.join(r, threatened)
	case *logical.Compute:
		if r.View {
			return o.view(r, threatened)
		}
		threatened = threatened || !o.safe(definitions(r.Defs)...)
	case *logical.Group:
		threatened = threatened || !o.safe(definitions(r.Keys)...) || slices.ContainsFunc(r.Aggregates, func(a logical.Aggregate) bool {
			return !o.allHarmless(append(slices.Clip(a.Args), a.Filter)...) // A total may be shared, over rows that are not the user's.
		})
	case *logical.Union:
		threatened = threatened || slices.ContainsFunc(r.Branches, func(b logical.Branch) bool { return !o.safe(b.Exprs...) })
	case *logical.Limit:
		threatened = false
	}
	return logical.Rebuild(r, func(input logical.Rel) logical.Rel { return o.rel(input, threatened) }, o.expr)
}

// join opens a view only if the other items are inert. Its tables could otherwise be joined in turns
// with those, and a hidden row would decide which of their rows fail.
func (o viewOpener) join(r *logical.Select, threatened bool) logical.Rel {
	_, conditions := partition(r.Where, logical.IsLate)
	threatened = threatened || !o.safe(conditions...)
	_, active := partition(r.Items, func(item logical.Item) bool { return o.inert(item.Rel) })
	opened := &logical.Select{}
	for _, item := range r.Items {
		item.Rel = o.rel(item.Rel, threatened || slices.ContainsFunc(active, func(other logical.Item) bool { return other != item }))
		if inner, nested := item.Rel.(*logical.Select); nested && !item.Outer {
			opened.Items, opened.Where = append(opened.Items, inner.Items...), append(opened.Where, inner.Where...)
		} else {
			opened.Items = append(opened.Items, item)
		}
	}
	opened.Where = append(opened.Where, logical.Each(r.Where, o.condition)...)
	return opened
}

// view gives each branch of a union a barrier of its own, so that a limit still reaches the branches.
func (o viewOpener) view(r *logical.Compute, threatened bool) logical.Rel {
	input := o.rel(r.Input, threatened)
	if !threatened && len(o.fragile(input)) == 0 {
		return input
	}
	if rows := logical.Join(input); len(rows.Items) == 1 && !rows.Items[0].Outer && !o.summarize(rows.Where...).Volatile {
		if union, ok := rows.Items[0].Rel.(*logical.Union); ok && len(o.queried(union)) == 0 {
			if guards, _ := o.aboveBranches(union, rows.Where); len(guards) > 0 {
				return logical.AsView(input)
			}
			return union.With(func(b logical.Branch) logical.Branch {
				b = o.tiedBranch(union, b, rows.Where)
				b.Rel = logical.AsView(logical.Filter(b.Rel, forBranch(union, b, rows.Where)...))
				return b
			})
		}
	}
	return logical.AsView(input)
}

// inert reports whether reading r has no effect that a user could see.
func (o viewOpener) inert(r logical.Rel) bool {
	switch r := r.(type) {
	case *logical.Scan:
		return r.Policy == nil || o.safe(r.Policy)
	case *logical.Select:
		return o.safe(r.Where...) && !slices.ContainsFunc(r.Items, func(item logical.Item) bool { return !o.inert(item.Rel) })
	case *logical.Compute:
		return o.safe(append(definitions(r.Defs), r.Guard)...) && o.inert(r.Input)
	default:
		return false
	}
}

// safe reports whether expressions are harmless and cannot fail.
func (l *Lowerer) safe(exprs ...expr) bool {
	return !l.summarize(exprs...).Fallible && l.allHarmless(exprs...)
}

func (l *Lowerer) allHarmless(exprs ...expr) bool {
	return !slices.ContainsFunc(exprs, func(e expr) bool { return !l.harmless(e, l.summarize(e).Reads) })
}

func definitions(defs []logical.Def) []expr {
	return logical.Each(defs, func(d logical.Def) expr { return d.Expr })
}
