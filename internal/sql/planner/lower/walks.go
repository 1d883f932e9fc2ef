package lower

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Many policies walk up a tree from each row, and ask whether they meet something of the user's. As written
// that gives no keys, and repeats the walk for every row. So it is turned around: one recursion walks down
// from what the user has, and finds every value from which the first would have got there.

// turned is a condition that is true whenever a relation has a row. If it is exact, it is false otherwise.
type turned struct {
	condition expr
	exact     bool
	// unfenced is set if it has moved conditions past a barrier.
	unfenced bool
}

// walked gives what a subquery's walk implies for the scan, or nil. Outside a policy the rows that a probe fetches
// meet the subscriber's conditions. So no row that a view or a function withholds may decide which those are.
func (p prober) walked(sub *logical.Subquery) expr {
	found := p.turn(sub.Rel)
	if found.condition != nil && !p.ofPolicy && (found.unfenced || sub.Withholds || p.pries(sub)) {
		return nil
	}
	return found.condition
}

// turning is a relation that joins a recursion with other items.
type turning struct {
	*Lowerer
	walk   *logical.Recursive
	others *logical.Select
	// outer has the columns that the relation reads of the row, and unknown also those that only the walk as written has.
	outer, unknown logical.Set
	// lost is set once there can be no condition.
	exact, lost, unfenced bool
}

// turn gives no condition unless r has a recursion that starts from an outer row, and goes on by a key.
func (l *Lowerer) turn(r logical.Rel) turned {
	found, known := l.turned[r]
	if !known {
		found = l.newTurning(r).turn()
		l.turned[r] = found
	}
	return found
}

func (l *Lowerer) newTurning(r logical.Rel) *turning {
	if !holdsRecursion(r) {
		return nil
	}
	sum := l.summarizeRel(r)
	t := &turning{Lowerer: l, outer: sum.Reads, exact: r == unlimited(r)}
	t.others = t.flattened(unlimited(r))
	at := slices.IndexFunc(t.others.Items, func(item logical.Item) bool {
		walk, ok := item.Rel.(*logical.Recursive)
		return ok && !item.Outer && l.summarizeRel(walk).Reads.Meets(t.outer)
	})
	if at < 0 || sum.Raises || sum.Volatile {
		return nil
	}
	t.walk = t.others.Items[at].Rel.(*logical.Recursive)
	t.others.Items = slices.Delete(t.others.Items, at, at+1)
	if !l.summarizeRel(t.walk).Reads.Within(t.outer) {
		return nil
	}
	t.unknown = t.outer.With(logical.Exprs(t.walk.Previous)...).With(t.walk.Vars[len(t.walk.Vars)-1])
	return t
}

func holdsRecursion(r logical.Rel) bool {
	switch r := r.(type) {
	case *logical.Recursive:
		return true
	case *logical.Limit:
		return holdsRecursion(r.Input)
	case *logical.Compute:
		return len(r.Defs) == 0 && holdsRecursion(r.Input)
	case *logical.Select:
		return slices.ContainsFunc(r.Items, func(item logical.Item) bool { return !item.Outer && holdsRecursion(item.Rel) }) || slices.ContainsFunc(r.Where, testsRecursion)
	default:
		return false
	}
}

func testsRecursion(e expr) bool {
	sub, ok := e.(*logical.Subquery)
	return ok && sub.Result == nil && holdsRecursion(sub.Rel)
}

// flattened is a join that has a row just when r has, with r's recursions among its items. It lifts the
// barriers around those, which is safe in a policy, since turning keeps no condition that a row can make fail.
func (t *turning) flattened(r logical.Rel) *logical.Select {
	if compute, ok := r.(*logical.Compute); ok && holdsRecursion(r) {
		t.unfenced = t.unfenced || compute.Barrier
		return logical.Filter(t.flattened(compute.Input), cmp.Or(compute.Guard, logical.True))
	}
	joined, flat := logical.Join(r), &logical.Select{}
	for _, item := range joined.Items {
		if _, ok := item.Rel.(*logical.Compute); ok && !item.Outer && holdsRecursion(item.Rel) {
			flat = logical.Join(flat, t.flattened(item.Rel))
		} else {
			flat.Items = append(flat.Items, item)
		}
	}
	for _, e := range joined.Where {
		if testsRecursion(e) {
			sub := e.(*logical.Subquery)
			t.unfenced = t.unfenced || sub.Withholds || sub.OfDefiner
			flat = logical.Join(flat, t.flattened(sub.Rel))
		} else {
			flat.Where = append(flat.Where, e)
		}
	}
	return flat
}

func (t *turning) turn() turned {
	if t == nil {
		return turned{}
	}
	seed, step := t.walk.Seed, t.walk.Step
	edges := logical.Join(step.Rel)
	from, link := t.takeKey(edges, logical.SetOf(t.walk.Previous))
	previous, _ := link.(*logical.Var)
	column := slices.Index(t.walk.Previous, previous)
	if column < 0 {
		return turned{}
	}
	// leads has each value of that column from which a step, or more, come to a row that the others join with.
	leads := &logical.Recursive{Vars: logical.NewVars(2), Previous: logical.NewVars(1), Distinct: true}
	atStart := t.arrival(seed.Rel, seed.Exprs)
	counter, bounds := t.takeBounds(edges)
	onward := logical.Equals(step.Exprs[column], leads.Previous[0])
	leads.Seed = logical.Branch{Rel: t.loosen(t.arrival(edges, step.Exprs), from), Exprs: []expr{from}}
	further := t.loosen(logical.Filter(edges, onward), from)
	leads.Step = (logical.Branch{Rel: further, Exprs: []expr{from}})
	if !slices.Contains(further.Where, onward) {
		return turned{}
	}
	if bounds != nil {
		t.count(leads, counter, logical.And(bounds...))
	}
	condition := logical.Or(
		t.among(atStart),
		t.among(logical.Filter(logical.Join(leads, seed.Rel), logical.Equals(seed.Exprs[column], leads.Vars[0]))))
	if t.lost {
		return turned{}
	}
	return turned{condition, t.exact, t.unfenced}
}

// takeBounds takes the upper bounds on a column that counts the steps out of a step, and out of the others. It gives
// them as conditions on the row before the last step.
func (t *turning) takeBounds(edges *logical.Select) (counter int, bounds []expr) {
	for counter, next := range t.walk.Step.Exprs {
		sum, ok := next.(*plan.Call)
		if !ok || signOf(sum) != "+" || sum.Args[0] != t.walk.Previous[counter] || !isConstant(t.walk.Seed.Exprs[counter]) {
			continue
		}
		if by, _ := logical.Constant(sum.Args[1]); by.Kind() != value.KindInt || by.Int() < 1 {
			continue
		}
		bound := func(subjects ...expr) func(expr) bool {
			return func(e expr) bool {
				c, ok := e.(*plan.Compare)
				return ok && c.Op&^plan.Equal == plan.Less && isConstant(c.Right) && slices.ContainsFunc(subjects, func(e expr) bool { return t.budget.Equal(c.Left, e) })
			}
		}
		var after []expr
		bounds, edges.Where = partition(edges.Where, bound(sum.Args[0], next))
		after, t.others.Where = partition(t.others.Where, bound(t.walk.Vars[counter], logical.Substitute(next, map[*logical.Var]expr{t.walk.Previous[counter]: t.walk.Vars[counter]})))
		for _, e := range after {
			bounds = append(bounds, logical.Substitute(e, map[*logical.Var]expr{t.walk.Vars[counter]: next}))
		}
		if bounds != nil {
			return counter, bounds
		}
	}
	return 0, nil
}

// count has the walk down count its steps as the walk up does. Only their number matters to the bound.
func (t *turning) count(leads *logical.Recursive, counter int, bound expr) {
	at := func(e, count expr) expr {
		return logical.Substitute(e, map[*logical.Var]expr{t.walk.Previous[counter]: count})
	}
	previous := &logical.Var{}
	first, next := t.walk.Seed.Exprs[counter], at(t.walk.Step.Exprs[counter], previous)
	leads.Vars, leads.Previous = append(leads.Vars, &logical.Var{}), append(leads.Previous, previous)
	leads.Seed = logical.Branch{Rel: logical.Filter(leads.Seed.Rel, at(bound, first)), Exprs: append(leads.Seed.Exprs, first)}
	leads.Step = logical.Branch{Rel: logical.Filter(leads.Step.Rel, at(bound, next)), Exprs: append(leads.Step.Exprs, next)}
}

// arrival joins the others with some rows of the walk, whose columns are exprs.
func (t *turning) arrival(rows logical.Rel, exprs []expr) *logical.Select {
	values := map[*logical.Var]expr{}
	for i, e := range exprs {
		values[t.walk.Vars[i]] = e
	}
	others := logical.Substitute(&logical.Subquery{Rel: t.others}, values).(*logical.Subquery)
	return logical.Join(rows, others.Rel)
}

// takeKey takes out of a join an equality between a value of its own and one that reads only some other columns.
func (t *turning) takeKey(r *logical.Select, columns logical.Set) (own, other expr) {
	for i, e := range r.Where {
		if own, other, ok := t.joinKey(e, logical.SetOf(r.Exposed())); ok && t.summarize(other).Reads.Within(columns) && !t.summarize(own).Fallible {
			r.Where = slices.Delete(slices.Clone(r.Where), i, i+1)
			return own, other
		}
	}
	return nil, nil
}

// loosen leaves out what reads the unknown columns, or can fail on a row.
func (t *turning) loosen(r *logical.Select, needed expr) *logical.Select {
	loose, dropped := t.decorrelate(r, t.unknown)
	loose.Where = slices.DeleteFunc(loose.Where, logical.FailsByRow)
	t.exact = t.exact && len(loose.Items) == len(r.Items) && len(loose.Where) == len(r.Where)
	t.lost = t.lost || t.reads(needed, dropped)
	return loose
}

// among restates that a join has a row, as that a value of the outer row is in a list that is computed once.
func (t *turning) among(r *logical.Select) expr {
	own, other := t.takeKey(r, t.outer)
	if own == nil {
		t.lost = true
		return logical.True
	}
	// No condition is pushed through a Limit, so this becomes a plan.Lookup.
	list := &logical.Limit{Input: t.loosen(r, own)}
	return &logical.Subquery{Rel: logical.Filter(list, logical.Equals(own, other))}
}

// turnWalks gives a scan whose policy has its walks turned around, if that may pay. It does not for a few rows that
// other conditions find, since the user may have far more than those.
func (s *scope) turnWalks(r *logical.Scan, conditions []expr) *logical.Scan {
	if r.Policy == nil {
		return r
	}
	turned, known := s.turnedScans[r]
	if !known {
		turned = new(*r)
		turned.Policy = logical.Replace(r.Policy, func(e expr) expr {
			switch e := e.(type) {
			case *logical.Subquery:
				if found := s.turn(e.Rel); found.exact && e.Result == nil {
					return found.condition
				}
				return e
			case *plan.Caught:
				return e
			}
			return nil
		})
		s.turnedScans[r] = turned
	}
	if turned.Policy == r.Policy {
		return r
	}
	forms, p := []*logical.Scan{turned, r}, s.prober(r)
	if p.all(logical.Each(conditions, p.implied)).rating() >= selective {
		slices.Reverse(forms)
	}
	if !s.asks() {
		return forms[0]
	}
	return forms[s.decide(question{name: "walk " + r.Table.Name, answers: len(forms)})]
}
