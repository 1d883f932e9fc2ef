package lower

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// source is a query that yields every value that a column can have in a wanted row, and perhaps
// more. The literature calls it a magic set.
type source struct {
	rel    logical.Rel
	result expr
}

// throughSubquery finds a source for a condition that reads both the scan and a subquery.
func (p prober) throughSubquery(e expr) choice {
	if v, k := membership(e, p.own); v != nil && len(k.values) <= 1 && !comparesTime(e) && !p.summarize(k.operands()...).Reads.Meets(p.own) {
		column := slices.Index(p.scan.Vars, v)
		if k.array != nil {
			rows := &logical.Expand{Func: logical.Elements, Args: []expr{k.array}, Vars: logical.NewVars(2)}
			return p.sourced(column, source{rows, rows.Vars[0]})
		}
		return p.sourced(column, source{&logical.Select{}, k.values[0]})
	}
	for _, part := range required(e) {
		// EXISTS is never NULL, so it says something only if it is the whole condition.
		if sub, ok := part.(*logical.Subquery); ok && (sub.Result != nil || part == e) {
			if walked := p.walked(sub); walked != nil {
				return p.implied(walked)
			}
			if found := p.throughRows(sub); found != nil {
				return found
			}
		}
	}
	return anything()
}

func (p prober) sourced(column int, from source) choice {
	r := indirect
	if bounded(from.rel) && unique(p.scan.Table, func(c int) bool { return c == column }) {
		r = narrowest
	}
	return choice{{keys: []key{{column: column, from: &from, ofPolicy: p.ofPolicy}}, rating: r}}
}

// throughRows finds the narrowest source, given that a correlated relation has a row. It gives nil
// if there is none, or if the source would itself read a whole table.
func (p prober) throughRows(sub *logical.Subquery) choice {
	if found := p.keysOfRows(sub); len(found) > 0 && (found[0].rating >= indirect || p.anyKeys) {
		return found[0].probes
	}
	return nil
}

// keyed is a way to probe a scan by keys, with how narrowly the keys themselves are found.
type keyed struct {
	probes choice
	rating rating
}

// pries reports whether the query's errors could tell which keys a definer's subquery supplies.
func (p prober) pries(sub *logical.Subquery) bool {
	return sub.OfDefiner && (sub.Withholds || p.canPry != nil && p.canPry())
}

// keysOfRows gives a source for each column that a relation is correlated on, the narrowest first.
func (p prober) keysOfRows(sub *logical.Subquery) (found []keyed) {
	pried := p.pries(sub)
	if pried && sub.Result != nil {
		return nil // The function need not tell a row that gives NULL or false from no row.
	}
	withholds := sub.Withholds || pried
	given := logical.Join(unlimited(sub.Rel))
	original, hasHints := p.reduceOuter(given), slices.ContainsFunc(given.Where, isHint)
	loose, dropped := p.decorrelate(original, p.own)
	inner := logical.SetOf(loose.Exposed())
	for _, condition := range original.Where {
		v, op, other := comparison(p.onColumn(condition), p.own)
		if op != plan.Equal {
			continue
		}
		sum := p.summarize(other)
		if sum.Fallible || !sum.Reads.Meets(inner) || sum.Reads.Meets(dropped) {
			continue
		}
		column, rows := slices.Index(p.scan.Vars, v), loose
		switch {
		case withholds && !p.isExact(original, loose, condition, nil):
			continue
		case hasHints && !p.isExact(original, loose, condition, given.Where):
			return p.keysOfRows(&logical.Subquery{Rel: withoutHints(given)})
		case !withholds && !hasHints:
			rows = p.bearingOn(loose, sum.Reads)
		}
		// Of several correlated columns, the last is usually the most specific, as in (org, project).
		at := len(found)
		if identifies(p.scan.Table, column) {
			at = 0
		}
		probes := p.sourced(column, source{rows, other})
		if run := withoutHints(rows); slices.ContainsFunc(run.Where, func(e expr) bool { return logical.FailsOn(e, inner) }) ||
			len(logical.Hazards(&logical.Subquery{Rel: run})) > 0 {
			probes = p.any([]choice{p.unlessFailing(probes)}) // The source meets rows that the query does not.
		}
		found = slices.Insert(found, at, keyed{probes, p.rate(rows, nil)})
	}
	slices.SortStableFunc(found, func(a, b keyed) int { return cmp.Compare(b.rating, a.rating) })
	return found
}

// isExact reports whether a source has no row that a view hides: it lacks only its key, the
// subscriber's own tests, and conditions on the scan alone that are applied anyway. A hidden row would
// otherwise have a visible one fetched, and the subscriber's error on that would tell of it.
func (p prober) isExact(original, loose *logical.Select, key expr, applied []expr) bool {
	inner := logical.SetOf(original.Exposed())
	_, required := partition(original.Items, func(item logical.Item) bool { return item.Outer })
	return len(loose.Items) == len(required) && !slices.ContainsFunc(original.Where, func(e expr) bool {
		_, isTest := e.(*plan.TrueOrFails)
		ofScan := slices.Contains(applied, e) && !p.reads(e, inner)
		return e != key && !isHint(e) && !isTest && !ofScan && !slices.Contains(loose.Where, e)
	})
}

// bearingOn loosens a join to the items that narrow some of its columns. An item that no condition
// connects to them would only multiply the rows, and one that is merely looked up would cost a cell for each.
func (l *Lowerer) bearingOn(r *logical.Select, columns logical.Set) *logical.Select {
	if len(r.Items) < 2 {
		return r
	}
	own, reached := logical.SetOf(r.Exposed()), logical.Set{}
	var links []logical.Set
	for _, item := range r.Items {
		links = append(links, logical.SetOf(item.Rel.Exposed()).With(&logical.Subquery{Rel: item.Rel}))
	}
	for _, e := range r.Where {
		links = append(links, l.summarize(e).Reads)
	}
	for next := []logical.Set{columns}; len(next) > 0; {
		for _, link := range next {
			maps.Copy(reached, link)
		}
		maps.DeleteFunc(reached, func(v *logical.Var, _ bool) bool { return !own[v] })
		l.budget.Spend(len(links))
		next, links = partition(links, reached.Meets)
	}
	maps.DeleteFunc(own, func(v *logical.Var, _ bool) bool { return reached[v] })
	r = l.withoutColumns(r, own)
	for _, item := range slices.Backward(r.Items) {
		vars := logical.SetOf(item.Rel.Exposed())
		if _, isScan := item.Rel.(*logical.Scan); !isScan || vars.Meets(columns) {
			continue
		}
		rest := l.withoutColumns(r, vars)
		if len(rest.Where) == len(r.Where)-1 && !l.summarizeRel(rest).Reads.Meets(vars) && l.rate(rest, nil) >= selective {
			r = rest
		}
	}
	return r
}

// withoutColumns leaves out the items of a join whose columns are vars, or that have none, and the conditions on them.
func (l *Lowerer) withoutColumns(r *logical.Select, vars logical.Set) *logical.Select {
	rest := &logical.Select{}
	_, rest.Items = partition(r.Items, func(item logical.Item) bool {
		columns := item.Rel.Exposed()
		return len(columns) == 0 || vars[columns[0]]
	})
	_, rest.Where = partition(r.Where, func(e expr) bool { return l.reads(e, vars) })
	return rest
}

// unlimited gives a relation that has a row whenever r has.
func unlimited(r logical.Rel) logical.Rel {
	if limit, ok := r.(*logical.Limit); ok {
		return limit.Input
	}
	return r
}

// decorrelate loosens r until it reads none of vars: each row of r is then part of one of its rows.
// Conditions that can fail go too, as they would now meet more rows. It also returns vars together
// with the columns of the items that it dropped.
func (l *Lowerer) decorrelate(r *logical.Select, vars logical.Set) (*logical.Select, logical.Set) {
	loose, dropped := &logical.Select{}, maps.Clone(vars)
	for _, item := range r.Items {
		if item.Outer || l.summarizeRel(item.Rel).Reads.Meets(dropped) {
			maps.Copy(dropped, logical.SetOf(item.Rel.Exposed()))
		} else {
			loose.Items = append(loose.Items, item)
		}
	}
	own := logical.SetOf(loose.Exposed())
	loose.Where, _ = partition(r.Where, func(e expr) bool {
		_, _, isKey := l.equality(e, own)
		v, _, bound := comparison(e, own)
		sum := l.summarize(e)
		return !sum.Reads.Meets(dropped) && !logical.IsLate(e) && (isKey || v != nil && l.fixed(bound, own) || sum.Subquery || isHint(e) || !sum.Fallible)
	})
	return loose, dropped
}

// gate builds Scan.Gate, for a scan whose conditions pin a column that a subquery of the policy is
// correlated on. It gives nil otherwise.
func (p prober) gate(policy expr, conditions []expr) expr {
	pins := p.pinned(conditions, p.own)
	maps.DeleteFunc(pins, func(v *logical.Var, _ expr) bool {
		return !hasOneForm(p.scan.Table.Columns[slices.Index(p.scan.Vars, v)].Type)
	})
	if len(pins) == 0 {
		return nil
	}
	useful := false
	var relax func(e expr) expr
	relax = func(e expr) expr {
		switch e := e.(type) {
		case *plan.And:
			return logical.And(logical.Each(e.Terms, relax)...)
		case *plan.Or:
			return logical.Or(logical.Each(e.Terms, relax)...)
		}
		if checked, ok := e.(*plan.Case); ok && isChecked(checked) {
			return logical.Or(relax(checked.Else), p.mayFail(logical.Substitute(checked.Conditions[0], pins)))
		}
		pinned := logical.Substitute(e, pins)
		changed := pinned != e
		if sub, ok := pinned.(*logical.Subquery); ok && sub.Result == nil && p.reads(sub, p.own) {
			loose, _ := p.decorrelate(logical.Join(sub.Rel), p.own)
			pinned = &logical.Subquery{Rel: loose}
		}
		sum := p.summarize(pinned)
		_, _, isKey := p.equality(e, p.own)
		if sum.Reads.Meets(p.own) || sum.Fallible && !sum.Subquery && !isKey {
			return logical.True
		}
		useful = useful || sum.Subquery && changed
		return pinned
	}
	if gate := relax(policy); useful && !logical.Is(gate, value.True) {
		return gate
	}
	return nil
}
