package lower

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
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

var elements = &builtin.SetFunc{
	Name: "elements",
	Eval: func(args []value.Value, yield func([]value.Value) error) error {
		if args[0].IsNull() {
			return nil
		}
		for _, element := range args[0].Elements() {
			if err := yield([]value.Value{element}); err != nil {
				return err
			}
		}
		return nil
	},
}

// throughSubquery finds a source for a condition that reads both the scan and a subquery.
func (p prober) throughSubquery(e expr) choice {
	if v, k := membership(e, p.own); v != nil && len(k.values) <= 1 && !comparesTime(e) && !p.summarize(k.operands()...).Reads.Meets(p.own) {
		column := slices.Index(p.scan.Vars, v)
		if k.array != nil {
			rows := &logical.Expand{Func: elements, Args: []expr{k.array}, Vars: logical.NewVars(2)}
			return p.sourced(column, source{rows, rows.Vars[0]})
		}
		return p.sourced(column, source{&logical.Select{}, k.values[0]})
	}
	for _, part := range required(e) {
		// EXISTS is never NULL, so it says something only if it is the whole condition.
		if sub, ok := part.(*logical.Subquery); ok && (sub.Result != nil || part == e) {
			if found := p.throughRows(sub.Rel); found != nil {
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
	return choice{{keys: []key{{column: column, from: &from}}, rating: r}}
}

// throughRows finds a source, given that a correlated relation has a row. It gives nil if there is
// none, or if the source would itself read a whole table.
func (p prober) throughRows(r logical.Rel) choice {
	found, rows := p.keysOfRows(r)
	if found == nil || p.rate(rows, nil) < indirect {
		return nil
	}
	return found
}

// keysOfRows is throughRows whatever the source costs. It also gives the source's rows.
func (p prober) keysOfRows(r logical.Rel) (choice, *logical.Select) {
	original := p.reduceOuter(logical.Join(unlimited(r)))
	loose, dropped := p.decorrelate(original, p.own)
	inner := logical.SetOf(loose.Exposed())
	var found choice
	for _, condition := range original.Where {
		v, op, other := comparison(p.onColumn(condition), p.own)
		if op != plan.Equal {
			continue
		}
		if sum := p.summarize(other); sum.Fallible || !sum.Reads.Meets(inner) || sum.Reads.Meets(dropped) {
			continue
		}
		// Of several correlated columns, the last is usually the most specific, as in (org, project).
		if column := slices.Index(p.scan.Vars, v); found == nil || identifies(p.scan.Table, column) {
			found = p.sourced(column, source{loose, other})
		}
	}
	return found, loose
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
		return !sum.Reads.Meets(dropped) && (isKey || v != nil && l.fixed(bound, own) || sum.Subquery || !sum.Fallible)
	})
	return loose, dropped
}

// gate builds Scan.Gate, for a scan whose conditions pin a column that a subquery of the policy is
// correlated on. It gives nil otherwise.
func (p prober) gate(conditions []expr) expr {
	pins := p.pinned(conditions, p.own)
	maps.DeleteFunc(pins, func(v *logical.Var, _ expr) bool {
		// Equal values of some types can be told apart, so one cannot stand for the other.
		t := p.scan.Table.Columns[slices.Index(p.scan.Vars, v)].Type
		return !slices.Contains([]value.Kind{value.KindBool, value.KindInt, value.KindText, value.KindUUID}, t.Kind())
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
	if gate := relax(p.scan.Policy); useful && !logical.Is(gate, value.True) {
		return gate
	}
	return nil
}
