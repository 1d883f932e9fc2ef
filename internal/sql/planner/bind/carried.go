package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// carriedOrder gives the order of a join from those of its sides. As in a nested loop, the rows of a
// lateral right side come in their order for each row of the left in turn.
func (s *scope) carriedOrder(left, right source) []logical.Sort {
	if limit, ok := right.rel.(*logical.Limit); len(right.order) == 0 || ok && limit.Count == logical.One {
		return left.order
	}
	turns := ordinals(left.rel)
	if reads := s.reuse(1, &logical.Subquery{Rel: right.rel}).Reads; reads.Meets(logical.SetOf(left.rel.Exposed())) {
		turns = logical.BreakTies(slices.Concat(left.order, turns), s.turnKeys(left, reads), logical.Descends(left.order))[len(left.order):]
	}
	return slices.Concat(left.order, turns, right.order)
}

// callOrder gives the order in which a function's rows come for each of some rows in turn.
func (s *scope) callOrder(rows logical.Rel, order []logical.Sort, function *query) []logical.Sort {
	if function == nil || len(function.Order) == 0 {
		return order
	}
	key := s.keyOf(rows, logical.SummarizeRel(function.Rel).Reads)
	return slices.Concat(logical.BreakTies(order, key, logical.Descends(order)), function.Order)
}

// keyOf tells apart the rows of r: by the ties of its tables, or else by the columns that a function reads.
func (s *scope) keyOf(r logical.Rel, read logical.Set) (key []expr) {
	switch r := r.(type) {
	case *logical.Scan:
		return r.Ties()
	case *logical.Select:
		return slices.Concat(logical.Each(r.Items, func(item logical.Item) []expr { return s.keyOf(item.Rel, read) })...)
	case *logical.Compute:
		return s.keyOf(r.Input, read)
	case *logical.Limit:
		return s.keyOf(r.Input, read)
	case *logical.Window:
		return s.keyOf(r.Input, read)
	case *logical.Group:
		return r.Ties()
	case *logical.Recursive:
		return r.Ties()
	case *logical.Expand:
		return r.Ties()
	case *logical.Union:
		if last := r.Branches[len(r.Branches)-1].Rel; slices.Equal(last.Exposed(), r.Vars) && handsOn(r) {
			key = s.keyOf(last, read)
			if len(r.Branches) == 1 {
				return r.Places.Over(key)
			}
			return key
		}
	}
	columns := slices.DeleteFunc(slices.Clone(r.Exposed()), func(v *logical.Var) bool { return !read[v] })
	if list, isList := r.(*logical.Values); isList && len(logical.SummarizeRel(r).Reads) == 0 {
		return list.Places.Over(logical.Exprs(columns))
	}
	return s.unranked(columns)
}

// inTurns is callOrder for the rounds of a loop, whose order is defined. It numbers the rows that keyOf cannot tell apart.
// A query's rows are not numbered, since a limit would then have to read them all.
func (s *scope) inTurns(rows logical.Query, round *query) (logical.Rel, []logical.Sort) {
	if len(round.Order) == 0 || hasKeys(rows.Rel) {
		return rows.Rel, s.callOrder(rows.Rel, rows.Order, round)
	}
	key := s.keyOf(rows.Rel, logical.SummarizeRel(round.Rel).Reads)
	s.reuse(1, key...)
	numbered := numberRows(rows.Rel, key, nil)
	turns := logical.BreakTies(rows.Order, append(slices.Clip(key), numbered.Vars[0]), logical.Descends(rows.Order))
	return numbered, slices.Concat(turns, round.Order)
}

// hasKeys reports whether keyOf gives each row of r a value of its own.
func hasKeys(r logical.Rel) bool {
	switch r := r.(type) {
	case *logical.Scan:
		return len(r.Table.Key) > 0
	case *logical.Select:
		return !slices.ContainsFunc(r.Items, func(item logical.Item) bool { return !hasKeys(item.Rel) })
	case *logical.Compute:
		return hasKeys(r.Input)
	case *logical.Limit:
		return hasKeys(r.Input)
	case *logical.Window:
		return hasKeys(r.Input)
	case *logical.Group, *logical.Expand:
		return true
	}
	return false
}

// numberRows counts, in an order, the rows that agree in some values.
func numberRows(r logical.Rel, by []expr, order []logical.Sort) *logical.Window {
	number := logical.Must(builtin.LookupWindow("row_number", nil, builtin.DefaultFrame))
	vars := logical.NewVars(1)
	return &logical.Window{
		Input: r, By: by, Order: order, Calls: []plan.WindowCall{{Name: number.Name, Eval: number.Eval, Infallible: number.Infallible}}, Vars: vars, Numbers: vars,
	}
}

// handsOn reports whether all rows of a union are those of one relation, as with the unions that raise an error ahead of it.
func handsOn(r *logical.Union) bool {
	return !slices.ContainsFunc(r.Branches, func(b logical.Branch) bool {
		return !slices.Equal(b.Exprs, logical.Exprs(r.Vars)) && slices.ContainsFunc(b.Exprs, func(e expr) bool { return e != logical.Null })
	})
}

// applyWindows adds the window functions, and gives the order in which their rows come. A window
// without an order of its own takes the rows as they come.
func (s *selection) applyWindows() []logical.Sort {
	order := s.calls.order
	ofAll, ofPartitions := s.windowGuards()
	s.rel = logical.Lastly(s.evaluating(s.rel, ofAll), ofPartitions)
	var last *logical.Window
	for _, w := range s.calls.windows {
		w.Input, s.rel = s.rel, w
		if len(w.By) == 0 && len(w.Order) > 0 {
			last = w
		}
	}
	if last != nil {
		order = s.orderAfter(last)
	}
	for _, w := range s.calls.windows {
		if len(w.Order) > 0 || len(w.Totals) == len(w.Calls) {
			continue
		}
		w.Order = order
		if len(w.By) > 0 {
			w.Order = s.calls.order
		}
		w.AllPeers = w.Peers && len(w.Order) > 0
		s.reuse(1, logical.Keys(w.Order)...)
	}
	if last != nil {
		return slices.Concat(order, s.afterNumbering(logical.Descends(order)))
	}
	written := 0
	for written < len(order) && s.sortKeys[order[written].Expr] {
		written++
	}
	return slices.Concat(order[:written], s.afterNumbering(logical.Descends(order[:written])), order[written:])
}

// afterNumbering gives the hashes that shuffle rows anew once windows have counted them. The rows would otherwise come in the order
// of those numbers, however their ties are hashed. Only the keys that an ORDER BY spells out go before them.
func (s *selection) afterNumbering(descending bool) (order []logical.Sort) {
	for _, w := range s.calls.windows {
		if len(w.Numbers) > 0 && s.encloses() {
			row := slices.Concat(logical.Exprs(w.Numbers), s.keyOf(w.Input, nil))
			s.reuse(1, row...)
			w.NumbersVeil = s.places(numberedRows)
			order = append(order, logical.Sort{Expr: w.NumbersVeil.Before(row)[0], Descending: descending, NullsFirst: descending})
		}
	}
	return order
}

// orderAfter gives the order that a window leaves its rows in. In an enclosure, it ends at the first key that turns out to be hidden.
func (s *selection) orderAfter(w *logical.Window) (order []logical.Sort) {
	if !s.encloses() {
		return w.Order
	}
	keys := logical.Keys(w.Order)
	row := slices.Concat(keys, s.keyOf(w.Input, nil))
	for i, key := range w.Order {
		s.reuse(1, row...)
		w.Places = append(w.Places, s.places(windowKey{s.stmt, i}))
		order = append(order, logical.Sort{Expr: w.Places[i].Before(row)[0]}, key)
	}
	return order
}

// windowGuards lists the guards in the windows' keys, which PostgreSQL computes even if nothing reads a call. It sets
// apart those that read a row of a partition, since a condition around the query may rule that out.
func (s *selection) windowGuards() (ofAll, ofPartitions []expr) {
	for _, w := range s.calls.windows {
		for _, guard := range s.guardsAmong(slices.Concat(w.By, logical.Keys(w.Order))) {
			switch sum := s.reuse(1, guard); {
			case sum.Volatile:
			case len(w.By) == 0 || !sum.Reads.Meets(logical.SetOf(s.rel.Exposed())):
				ofAll = append(ofAll, guard)
			default:
				ofPartitions = append(ofPartitions, guard)
			}
		}
	}
	return ofAll, ofPartitions
}

// turns is the key that numbers the parts of a UNION ALL, below count. One more part goes on with that key.
type turns struct {
	key   logical.Sort
	count int
}

// orderSides has a UNION ALL give its sides in turn, each in its order.
func (b *Binder) orderSides(q *query, sides []*query) {
	union := q.Rel.(*logical.Union)
	if q.Order = b.inTurn(union, sides, false); q.Order != nil {
		q.turns = turns{key: q.Order[0], count: max(sides[0].turns.count, 1) + 1}
	}
}

// inTurn gives the order in which a union has the rows of each part in turn, and in that part's order.
// It adds the columns for that. It gives nil if no part has an order, unless the turns are written out. Rows of different parts
// differ in the first key, so the parts share the columns of the others.
func (b *Binder) inTurn(union *logical.Union, parts []*query, written bool) []logical.Sort {
	order, turn := []logical.Sort{{}}, 0
	keys := make([][]expr, len(parts))
	for i, part := range parts {
		own := part.Order
		if i == 0 && len(own) > 0 && own[0] == part.turns.key {
			keys[i], own, turn = []expr{own[0].Expr}, own[1:], part.turns.count
		} else {
			keys[i], turn = []expr{&plan.Const{Value: value.Int(int64(turn))}}, turn+1
		}
		for _, key := range own {
			column := logical.Sort{Descending: key.Descending, NullsFirst: key.NullsFirst}
			for len(keys[i]) < len(order) && order[len(keys[i])] != column {
				keys[i] = append(keys[i], logical.Null)
			}
			if keys[i] = append(keys[i], key.Expr); len(keys[i]) > len(order) {
				order = append(order, column)
			}
		}
	}
	if len(order) == 1 && !written {
		return nil
	}
	// The ties of all parts follow the last key, so that descends only if it does in each.
	if logical.Descends(order) && slices.ContainsFunc(parts, func(part *query) bool { return !logical.Descends(part.Order) }) {
		order = append(order, logical.Sort{})
	}
	b.budget.Spend(len(parts) * len(order) / 8)
	for j, v := range logical.NewVars(len(order)) {
		order[j].Expr, union.Vars = v, append(union.Vars, v)
		for i := range parts {
			if j == len(keys[i]) {
				keys[i] = append(keys[i], logical.Null)
			}
			b.standFor(v, keys[i][j])
			union.Branches[i].Exprs = append(union.Branches[i].Exprs, keys[i][j])
		}
		b.sortKeys[v] = j == 0 || !slices.ContainsFunc(keys, func(own []expr) bool { return own[j] != logical.Null && !b.sortKeys[own[j]] })
	}
	return order
}

// ordinals is the order of the rows of the built-in functions that r starts with.
func ordinals(r logical.Rel) (order []logical.Sort) {
	for _, item := range logical.Join(r).Items {
		rows, ok := item.Rel.(*logical.Expand)
		if !ok {
			break
		}
		order = logical.BreakTies(order, rows.Ties(), false)
	}
	return order
}

// turnKeys tell apart the rows on the left of a lateral join.
func (s *scope) turnKeys(left source, reads logical.Set) []expr {
	var keys []expr
	if !s.encloses() {
		keys = slices.Concat(logical.Each(left.entries, func(e *entry) []expr { return s.entryKeys(e, reads) })...)
	}
	return append(keys, s.keyOf(left.rel, reads)...)
}

// entryKeys tell apart the rows of an entry: by its key if the user may read that, or else by the
// columns that the lateral side reads.
func (s *scope) entryKeys(e *entry, reads logical.Set) (keys []expr) {
	if t := e.table; t != nil && len(t.Key) > 0 && !slices.ContainsFunc(t.Key, func(i int) bool {
		return e.row[i] == nil || !s.reader.MayColumn("SELECT", &t.Object, t.Columns[i])
	}) {
		return logical.Each(t.Key, func(i int) expr { return e.row[i] })
	}
	for _, c := range e.columns {
		if v, _ := c.expr.(*logical.Var); reads[v] {
			keys = append(keys, v)
		}
	}
	return keys
}

// padded is the nullable side of a left join, with an order that does not fail on its padding.
func (b *Binder) padded(side source) source {
	side.order = logical.Each(side.order, func(key logical.Sort) logical.Sort {
		if b.mayFail(key.Expr) {
			key.Expr = logical.If(&plan.IsNull{Value: side.entries[0].present}, logical.Null, key.Expr)
		}
		return key
	})
	return side
}
