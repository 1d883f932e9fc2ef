package lower

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A join holds all its left rows, and a group that stands right on a scan holds none. So where the
// aggregates read one table of a join, that table is grouped first, by the columns that the rest reads.

// early is a group's join with one item grouped ahead.
type early struct {
	part *logical.Group
	// rest is the other items, and the conditions that the part does not apply.
	rest *logical.Select
	// at is the part's place among them.
	at int
	// keys is the whole group's.
	keys []logical.Def
	// failure, if set, keeps an error of the part's conditions until a group has passed the join.
	failure *logical.Aggregate
}

func (e *early) joined() *logical.Select {
	part, where := *e.part, e.rest.Where
	if e.failure != nil {
		part.Aggregates = append(slices.Clip(part.Aggregates), *e.failure)
		raise := logical.RaiseWith("again", func(args []value.Value) error { return plan.CaughtError(args[0]) }, e.failure.Var)
		where = logical.Join(logical.Lastly(e.rest, []expr{logical.If(logical.NotNull(e.failure.Var), raise, logical.Null)})).Where
	}
	return &logical.Select{Items: slices.Insert(slices.Clone(e.rest.Items), e.at, logical.Item{Rel: &part}), Where: where}
}

// filterPart gives the part its rows. It also meets rows that the join drops, so a hazard there raises nothing yet.
func (l *Lowerer) filterPart(e *early, rows logical.Rel, conditions []expr, own logical.Set) (ok bool) {
	hazardous, safe := partition(l.withoutRiskyHints(conditions, own), func(c expr) bool { return !isHint(c) && isHazardous(c, own) })
	e.part.Input = logical.Filter(rows, append(safe, logical.Each(hazardous, meanwhile)...)...)
	if len(hazardous) == 0 {
		return true
	}
	least := logical.Must(builtin.LookupAggregate("min", []value.Type{value.Of(value.BaseText)}))
	e.failure = &logical.Aggregate{Var: &logical.Var{}, Func: least, Args: []expr{&plan.Caught{Value: logical.InTurn(hazardous...)}}}
	return l.summarize(hazardous...).Plain()
}

// groupEarly lowers a group of a join, if any of its items can be grouped ahead.
func (s *scope) groupEarly(r *logical.Group, aggregates []logical.Aggregate, want request) (stream, bool) {
	if !s.live || len(aggregates) == 0 || len(logical.Join(r.Input).Items) < 2 || extremeRow(r, aggregates) != r.Input {
		return stream{}, false
	}
	if sum := s.summarizeRel(r); sum.Volatile || sum.Explicit {
		return stream{}, false
	}
	input := logical.Join(s.withoutLateChecks(s.reduceOuter(logical.Filter(r.Input, want.where...))))
	if slices.ContainsFunc(input.Where, logical.IsLate) {
		return stream{}, false
	}
	for i := range input.Items {
		e := s.takeApart(input, i, r.Keys, aggregates)
		if e == nil {
			continue
		}
		var whole logical.Rel
		below := request{need: want.need.With(keyVars(r.Keys)...)}
		if s.settles(e) {
			computed, _ := partition(e.keys, func(d logical.Def) bool { return d.Expr != expr(d.Var) })
			whole, below.order = &logical.Compute{Input: e.joined(), Defs: computed}, e.partOrder(want.order)
			below.limited, below.tied = want.limited && below.order != nil, true
		} else if whole = e.merged(); whole == nil {
			continue
		}
		rows := s.relation(whole, below)
		rows.identity = nil
		if want.identified {
			rows.identity = r.Ties()
		}
		return rows, true
	}
	return stream{}, false
}

func keyVars(keys []logical.Def) []expr {
	return logical.Each(keys, func(d logical.Def) expr { return d.Var })
}

// takeApart groups one item ahead. It gives nil if that might change the result, or would gather no rows.
func (l *Lowerer) takeApart(input *logical.Select, i int, keys []logical.Def, aggregates []logical.Aggregate) *early {
	item := input.Items[i]
	scan, isScan := soleScan(item.Rel)
	if !isScan {
		return nil
	}
	own := logical.SetOf(scan.Vars)
	e := &early{part: &logical.Group{Aggregates: aggregates}, rest: &logical.Select{Items: slices.Delete(slices.Clone(input.Items), i, i+1)}, at: i}
	others := logical.SetOf(e.rest.Exposed())
	// It will also meet rows that the join would have dropped, so it must not fail.
	ahead := func(exprs ...expr) bool {
		sum := l.summarize(exprs...)
		return sum.Plain() && !sum.Fallible && !sum.Reads.Meets(others)
	}
	for _, a := range aggregates {
		if a.Sequenced || len(a.Order) > 0 || !ahead(append(slices.Clip(a.Args), a.Filter)...) || item.Outer && !skipsPadding(a, own) {
			return nil
		}
	}
	var inside []expr
	inside, e.rest.Where = partition(input.Where, func(c expr) bool { return l.reads(c, own) && !l.reads(c, others) })
	for _, c := range e.rest.Where {
		if _, op, other := comparison(c, own); l.reads(c, own) && (op != plan.Equal || l.reads(other, own)) {
			return nil
		}
	}
	if !l.filterPart(e, item.Rel, inside, own) {
		return nil
	}
	for _, key := range keys {
		if key.Expr != expr(key.Var) && l.reads(key.Expr, own) && ahead(key.Expr) {
			e.part.Keys, key.Expr = append(e.part.Keys, key), key.Var
		}
		e.keys = append(e.keys, key)
	}
	read := l.summarizeRel(e.rest).Reads.With(definitions(e.keys)...)
	for column, v := range scan.Vars {
		if !read[v] {
			continue
		}
		if !hasOneForm(scan.Table.Columns[column].Type) {
			return nil
		}
		e.part.Keys = append(e.part.Keys, logical.Def{Var: v, Expr: v})
	}
	// The part of an outer item has one row for each row before it, as the item's condition is inside.
	if item.Outer && (len(e.part.Keys)+len(inside) > 0 || l.seemsSingle(item.Rel, nil)) || !item.Outer && len(e.part.Keys) == 0 ||
		unique(scan.Table, func(column int) bool { return read[scan.Vars[column]] }) {
		return nil
	}
	return e
}

func soleScan(r logical.Rel) (*logical.Scan, bool) {
	items := logical.Join(r).Items
	if len(items) != 1 || items[0].Outer {
		return nil, false
	}
	scan, ok := items[0].Rel.(*logical.Scan)
	return scan, ok
}

// skipsPadding reports whether an aggregate ignores the row that an outer join pads some columns with.
func skipsPadding(a logical.Aggregate, padded logical.Set) bool {
	if len(a.Args) != 1 || merger(a) == nil {
		return false
	}
	v, isVar := a.Args[0].(*logical.Var)
	return isVar && padded[v]
}

// settles reports whether each group is just one row of the part, joined with the rest.
func (l *Lowerer) settles(e *early) bool {
	undetermined := func(key logical.Def) bool {
		return !slices.ContainsFunc(e.keys, func(d logical.Def) bool { return e.inPart(d.Expr) == key.Var })
	}
	return len(e.part.Keys) > 0 && !slices.ContainsFunc(e.part.Keys, undetermined) && l.single(e.rest, nil) &&
		!l.summarizeRel(e.part).Reads.Meets(logical.SetOf(e.rest.Exposed()))
}

// inPart gives the part's column that is, or is joined to be equal to, an expression. It may have none.
func (e *early) inPart(x expr) *logical.Var {
	own := logical.SetOf(e.part.Exposed())
	if v, ok := x.(*logical.Var); ok && own[v] {
		return v
	}
	for _, c := range e.rest.Where {
		if v, op, other := comparison(c, own); op == plan.Equal && other == x {
			return v
		}
	}
	return nil
}

// partOrder restates the start of an order in the part's columns, if it begins with an aggregate.
func (e *early) partOrder(order []logical.Sort) (restated []logical.Sort) {
	if len(order) == 0 || !slices.ContainsFunc(e.part.Aggregates, func(a logical.Aggregate) bool { return expr(a.Var) == order[0].Expr }) {
		return nil
	}
	for _, key := range order {
		v := e.inPart(key.Expr)
		if v == nil {
			break
		}
		key.Expr = v
		restated = append(restated, key)
	}
	return restated
}

// merged groups the join again, and adds up the part's results. It gives nil if some cannot be.
func (e *early) merged() logical.Rel {
	whole, partial := &logical.Group{Keys: e.keys}, slices.Clone(e.part.Aggregates)
	finished := &logical.Compute{Input: whole}
	for i, a := range e.part.Aggregates {
		partial[i].Var = &logical.Var{}
		total := logical.Aggregate{Var: a.Var, Func: merger(a), Args: []expr{partial[i].Var}}
		if total.Func == nil {
			return nil
		}
		if a.Func.Name == "count" && len(e.keys) == 0 { // The sum of no counts is NULL.
			total.Var = &logical.Var{}
			finished.Defs = append(finished.Defs, logical.Def{Var: a.Var, Expr: &plan.Coalesce{Terms: []expr{total.Var, integer(0)}}})
		}
		whole.Aggregates = append(whole.Aggregates, total)
	}
	e.part.Aggregates = partial
	whole.Input = e.joined()
	return finished
}

// merger gives the aggregate that turns a's results for some parts into exactly its result for all, or nil.
func merger(a logical.Aggregate) *builtin.Aggregate {
	sumOf := func(base value.Base) *builtin.Aggregate {
		return logical.Must(builtin.LookupAggregate("sum", []value.Type{value.Of(base)}))
	}
	switch name, _, _ := strings.Cut(a.Func.Name, " "); {
	case a.Distinct:
		return nil
	case name == "count", name == "sum" && a.Func.Result.Base == value.BaseInt8:
		return sumOf(value.BaseInt4) // That adds in 64 bits, and gives a bigint.
	case name == "sum" && a.Func.Result.Base == value.BaseNumeric:
		return sumOf(value.BaseNumeric)
	case slices.Contains([]string{"min", "max", "bool_and", "bool_or", "every"}, name):
		return a.Func
	default:
		return nil
	}
}

// groupOrder gives Group.Order: the start of an order, as far as it names columns of a layout.
func groupOrder(layout []expr, order []logical.Sort) []value.Order {
	if end := slices.IndexFunc(order, func(key logical.Sort) bool { return !slices.Contains(layout, key.Expr) }); end >= 0 {
		order = order[:end]
	}
	if len(order) == 0 {
		return nil
	}
	return orderOver(layout, order)
}
