package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// climb restates the commonest loop of a policy as a recursion, which lowering can turn around:
//
//	WHILE folder IS NOT NULL LOOP
//	  IF EXISTS (…) THEN RETURN true; END IF;
//	  SELECT parent_id INTO folder FROM folders WHERE id = folder;
//	END LOOP;
//
// It may also count its rounds, and have other ways out.
type climb struct {
	*loop
	// goal numbers the exit that returns true.
	goal int
	// found lists the conditions of each way to that, and onward those of each way to the next round, whose state is next.
	found, onward [][]expr
	next          expr
	// counters has the variables that are never NULL.
	counters logical.Set
	starts   map[*logical.Var]int64
	unfit    bool
}

// asClimb gives the place of an exit, and the condition under which a loop takes it. That is nil unless the loop is a climb.
func (in *interpreter) asClimb(l *loop, body expr) (place int, taken expr) {
	returned := slices.Index(l.state, in.returned)
	c := &climb{loop: l, counters: logical.Set{}, starts: map[*logical.Var]int64{}}
	c.goal = 1 + slices.IndexFunc(l.exits, func(e *exit) bool { return logical.Is(e.variables[returned].expr, value.True) })
	if sum := logical.Summarize(body); c.goal == 0 || l.over == logical.Elements || sum.Explicit || sum.Volatile {
		return 0, nil
	}
	for i, first := range l.first {
		if v, _ := logical.Constant(first.expr); v.Kind() == value.KindInt && i != returned {
			counter := l.entry[i].expr.(*logical.Var)
			c.counters[counter], c.starts[counter] = true, v.Int()
		}
	}
	if c.follow(body, nil); c.unfit || len(c.onward) != 1 {
		return 0, nil
	}
	taken = c.condition()
	in.reuse(1, taken)
	return c.goal - 1, taken
}

// follow sorts the ways through part of a round, which is reached under some conditions.
func (c *climb) follow(e expr, conditions []expr) {
	choice, isChoice := e.(*plan.Case)
	switch {
	case isChoice:
		for i, condition := range choice.Conditions {
			c.unfit = c.unfit || logical.FailsByRow(c.uncounted(condition))
			if logical.IsForce(condition) {
				continue
			}
			// If the goal is reached anyway, it does no harm to go on as well, unless that loses a bound on the rounds.
			c.follow(choice.Results[i], slices.Concat(conditions, logical.Conjuncts(condition)))
			if !c.leaves(choice.Results[i], c.goal) || c.bounds(c.unless(condition)) {
				conditions = slices.Concat(conditions, logical.Conjuncts(c.unless(condition)))
			}
		}
		c.follow(choice.Else, conditions)
	case !isRowCall(e):
		c.unfit = true
	case c.leaves(e, c.goal):
		c.found = append(c.found, conditions)
	case c.leaves(e, 0):
		c.onward, c.next = append(c.onward, conditions), e
	}
}

func (*climb) leaves(e expr, exit int) bool {
	return isRowCall(e) && logical.Is(field(e, plan.ExitSlot), value.Int(int64(exit)))
}

// increment matches a counter plus one. It cannot overflow within the rounds that a loop may take.
func (c *climb) increment(e expr) (counter *logical.Var) {
	if sum, ok := e.(*plan.Call); ok && sum.Func.Name == "+" && logical.Is(sum.Args[1], value.Int(1)) && sum.Func.Result != value.Of(value.BaseInt2) {
		counter, _ = sum.Args[0].(*logical.Var)
	}
	if !c.counters[counter] {
		return nil
	}
	return counter
}

// bounds reports whether a condition for going on ends the walk within the depth that a recursion may have.
func (c *climb) bounds(e expr) bool {
	test, ok := e.(*plan.Compare)
	if !ok || test.Op != plan.Less && test.Op != plan.LessOrEqual {
		return false
	}
	counter, _ := c.uncounted(test.Left).(*logical.Var)
	first, counts := c.starts[counter]
	limit, _ := logical.Constant(test.Right)
	return counts && limit.Kind() == value.KindInt && limit.Int() < first+plan.MaxDepth
}

func (c *climb) uncounted(e expr) expr {
	return logical.Replace(e, func(e expr) expr {
		if counter := c.increment(e); counter != nil {
			return counter
		}
		return nil
	})
}

// unless is true where a condition is not. It is a plain negation if that is never NULL.
func (c *climb) unless(condition expr) expr {
	switch e := condition.(type) {
	case *plan.Or:
		return logical.And(logical.Each(e.Terms, c.unless)...)
	case *plan.IsNull:
		return logical.Not(e)
	case *plan.Not:
		if _, isTest := e.Value.(*plan.IsNull); isTest || isExists(e.Value) {
			return e.Value
		}
	case *plan.Compare:
		counter, _ := c.uncounted(e.Left).(*logical.Var)
		if limit, _ := logical.Constant(e.Right); c.counters[counter] && !limit.IsNull() {
			return logical.Not(e)
		}
	}
	return logical.Not(logical.IsTrue(condition))
}

func isExists(e expr) bool {
	sub, ok := e.(*logical.Subquery)
	return ok && sub.Result == nil
}

// condition gives nil unless the rounds carry only counters, and one variable that they look up by a table's key.
func (c *climb) condition() expr {
	walk := &logical.Recursive{Distinct: true, Seed: logical.Branch{Rel: &logical.Select{}}}
	carried, unchanged := map[*logical.Var]expr{}, map[*logical.Var]expr{}
	carry := func(v *logical.Var, first, next expr) {
		walk.Vars, walk.Previous = append(walk.Vars, &logical.Var{Name: v.Name}), append(walk.Previous, v)
		walk.Seed.Exprs, walk.Step.Exprs, carried[v] = append(walk.Seed.Exprs, first), append(walk.Step.Exprs, next), walk.Vars[len(walk.Vars)-1]
	}
	var cursor *logical.Var
	var row *logical.Select
	reads, onward := logical.Set{}.With(slices.Concat(slices.Concat(c.found...), c.onward[0])...), c.onward[0]
	for i, entry := range c.entry {
		v, _ := entry.expr.(*logical.Var)
		switch next := field(c.next, plan.FirstVariableSlot+i); {
		case next == v:
			unchanged[v] = c.first[i].expr
		case !reads[v] && lookedUp(next, v) == nil:
		case c.increment(next) == v:
			carry(v, c.first[i].expr, next)
		case cursor != nil || lookedUp(next, v) == nil || c.counters[v]:
			return nil
		default:
			cursor, row = v, lookedUp(next, v)
			carry(v, c.first[i].expr, next.(*logical.Subquery).Result)
		}
	}
	if c.over != nil {
		first, _ := logical.Constant(c.args[0])
		last, _ := logical.Constant(c.args[1])
		if first.IsNull() || last.IsNull() || !logical.Is(c.args[2], value.Int(1)) || first.Int() > last.Int() {
			return nil
		}
		next := call(logical.Must(builtin.Function("+", []value.Type{int8Type, int8Type})), c.items[0], logical.One)
		carry(c.items[0], c.args[0], next)
		c.starts[c.items[0]] = first.Int()
		onward = append(onward, &plan.Compare{Op: plan.Less, Left: c.items[0], Right: c.args[1]})
	}
	if cursor == nil || logical.FailsByRow(walk.Step.Exprs[slices.Index(walk.Previous, cursor)]) {
		return nil
	}
	if len(walk.Previous) > 1 && !slices.ContainsFunc(onward, c.bounds) { // With a counter no row repeats, so only a bound ends a cycle.
		return nil
	}
	// Where there is no such row the loop goes on with NULL, and the recursion ends. So NULL must not reach the goal.
	walk.Step.Rel = withRow(row, slices.DeleteFunc(onward, func(e expr) bool { return isPresence(e, cursor) }))
	walk.Vars = append(walk.Vars, &logical.Var{Ordinal: true})
	var ways []expr
	for _, conditions := range c.found {
		rest := joinOf(conditions, row)
		if !slices.ContainsFunc(rest.Where, func(e expr) bool { return equated(e, cursor) != nil }) {
			return nil
		}
		rest.Where = slices.DeleteFunc(rest.Where, func(e expr) bool { return isPresence(e, cursor) })
		way := logical.Substitute(&logical.Subquery{Rel: rest}, carried).(*logical.Subquery)
		ways = append(ways, exists(logical.Join(walk, way.Rel)))
	}
	taken := logical.Substitute(logical.Or(ways...), unchanged)
	if reads := logical.Summarize(taken).Reads; slices.ContainsFunc(c.entry, func(entry *column) bool { v, _ := entry.expr.(*logical.Var); return reads[v] }) {
		return nil
	}
	return taken
}

// joinOf has a row just when some conditions hold. It joins what they ask for, so that it can supply keys.
func joinOf(conditions []expr, row *logical.Select) *logical.Select {
	tests := logical.Filter(&logical.Select{}, conditions...)
	if slices.ContainsFunc(conditions, func(e expr) bool { return needs(e, row) }) {
		tests = withOwnColumns(withRow(row, conditions))
	}
	joined := &logical.Select{Items: tests.Items}
	var seen []logical.Rel
	for _, e := range tests.Where {
		if sub, _ := e.(*logical.Subquery); !isExists(e) {
			joined.Where = append(joined.Where, e)
		} else if !slices.Contains(seen, sub.Rel) {
			joined, seen = logical.Join(joined, sub.Rel), append(seen, sub.Rel)
		}
	}
	return joined
}

// withOwnColumns copies a query of one table, so that it can be joined with the original.
func withOwnColumns(r *logical.Select) *logical.Select {
	scan, renamed := *r.Items[0].Rel.(*logical.Scan), map[*logical.Var]expr{}
	scan.Vars = logical.Each(scan.Vars, func(v *logical.Var) *logical.Var {
		own := new(*v)
		renamed[v] = own
		return own
	})
	scan.Policy = logical.Substitute(scan.Policy, renamed)
	return logical.Filter(&scan, logical.Substitute(logical.And(r.Where...), renamed))
}

// lookedUp gives the query whose first row a value comes from, if that finds one table's row by a variable as its key.
func lookedUp(e expr, v *logical.Var) *logical.Select {
	sub, ok := e.(*logical.Subquery)
	if !ok || sub.Result == nil {
		return nil
	}
	row, ok := rowsOf(sub).(*logical.Select)
	if !ok || len(row.Items) != 1 || row.Items[0].Outer {
		return nil
	}
	scan, ok := row.Items[0].Rel.(*logical.Scan)
	if !ok || len(scan.Table.Key) != 1 || !slices.ContainsFunc(row.Where, func(e expr) bool { return equated(e, v) == scan.Vars[scan.Table.Key[0]] }) {
		return nil
	}
	return row
}

// rowsOf gives the rows that a subquery takes the first of.
func rowsOf(sub *logical.Subquery) logical.Rel {
	if limit, ok := sub.Rel.(*logical.Limit); ok && limit.Count == logical.One && limit.Offset == nil {
		return rowsOf(&logical.Subquery{Rel: limit.Input})
	}
	return sub.Rel
}

// equated gives what a condition sets equal to a variable, or nil.
func equated(e expr, v *logical.Var) expr {
	switch c, _ := e.(*plan.Compare); {
	case c == nil || c.Op != plan.Equal:
	case c.Left == v:
		return c.Right
	case c.Right == v:
		return c.Left
	}
	return nil
}

func isPresence(e expr, v *logical.Var) bool {
	test, ok := logical.Not(e).(*plan.IsNull)
	return ok && test.Value == v
}

// needs reports whether a condition is true only if a query has its row.
func needs(e expr, row *logical.Select) bool {
	if c, ok := e.(*plan.Compare); ok {
		return slices.ContainsFunc([]expr{c.Left, c.Right}, func(side expr) bool { return !isExists(side) && needs(side, row) })
	}
	sub, ok := e.(*logical.Subquery)
	return ok && rowsOf(sub) == row
}

// withRow joins conditions with the only row of a query, in place of their subqueries for it.
func withRow(row *logical.Select, conditions []expr) *logical.Select {
	return logical.Filter(row, logical.Each(conditions, func(condition expr) expr {
		return logical.Replace(condition, func(e expr) expr {
			switch sub, _ := e.(*logical.Subquery); {
			case sub == nil || rowsOf(sub) != row:
				return nil
			case sub.Result == nil:
				return logical.True
			default:
				return sub.Result
			}
		})
	})...)
}
