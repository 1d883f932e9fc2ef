package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// limitGroups repeats a limit below a group, if each group comes from one row of a table and they
// are in an order of those rows. That is a page of posts with a count of each one's comments, or a
// DISTINCT that undoes a join.
func (l *Lowerer) limitGroups(r *logical.Limit) *logical.Limit {
	group, ok := soleItem(r.Input).(*logical.Group)
	if !ok || !l.live || r.Count == nil || l.summarizeRel(r).Volatile {
		return r
	}
	joined := logical.Join(l.withoutLateChecks(l.reduceOuter(logical.Join(group.Input))))
	if slices.ContainsFunc(joined.Where, logical.IsLate) {
		return r
	}
	for i, item := range joined.Items {
		scan, isScan := item.Rel.(*logical.Scan)
		if !isScan || item.Outer {
			continue
		}
		if order := l.orderOfRows(scan, breakTies(r.Order, group.Ties())); order != nil && l.comesApart(joined, i) {
			limit, grouped := *r, *group
			limit.Input, grouped.Input = &grouped, l.limitItem(joined, i, &logical.Limit{Order: order, Count: rowsUpToEnd(r)})
			return &limit
		}
	}
	return r
}

// soleItem gives the relation that r has just the rows of.
func soleItem(r logical.Rel) logical.Rel {
	if s := logical.Join(r); len(s.Items) == 1 && !s.Items[0].Outer && len(s.Where) == 0 {
		return s.Items[0].Rel
	}
	return r
}

// orderOfRows gives the start of an order that reads only a scan and leaves none of its rows tied,
// or nil if there is none.
func (l *Lowerer) orderOfRows(scan *logical.Scan, order []logical.Sort) []logical.Sort {
	own := logical.SetOf(scan.Vars)
	for i, key := range order {
		if sum := l.summarize(key.Expr); !sum.Plain() || !sum.Reads.Within(own) {
			break
		}
		unsorted := func(column int) bool { return !slices.Contains(logical.Keys(order[:i+1]), expr(scan.Vars[column])) }
		if len(scan.Table.Key) > 0 && !slices.ContainsFunc(scan.Table.Key, unsorted) {
			return order[:i+1]
		}
	}
	return nil
}

// limitItem puts a limit on those rows of a join's item that are in any row of the join.
func (l *Lowerer) limitItem(joined *logical.Select, i int, limit *logical.Limit) *logical.Select {
	rest := &logical.Select{Items: slices.Delete(slices.Clone(joined.Items), i, i+1)}
	others := logical.SetOf(rest.Exposed())
	var own []expr
	rest.Where, own = partition(joined.Where, func(e expr) bool { return l.reads(e, others) })
	if dropsRows(rest) {
		row := logical.SetOf(joined.Items[i].Rel.Exposed())
		hazardous, safe := partition(own, func(e expr) bool { return isHazardous(e, row) })
		own = slices.Concat(safe, []expr{&logical.Subquery{Rel: rest}}, hazardous)
	}
	limit.Input = logical.Filter(joined.Items[i].Rel, own...)
	return logical.Join(limit, rest)
}

// comesApart reports whether limitItem would leave each hazard behind the joins that it waits for.
func (l *Lowerer) comesApart(joined *logical.Select, i int) bool {
	rest := &logical.Select{Items: slices.Delete(slices.Clone(joined.Items), i, i+1)}
	others := logical.SetOf(rest.Exposed())
	rest.Where, _ = partition(joined.Where, func(e expr) bool { return l.reads(e, others) })
	return !dropsRows(rest) || len(logical.Hazards(&logical.Subquery{Rel: rest})) == 0
}

// dropsRows reports whether to join with r may leave out a row.
func dropsRows(r *logical.Select) bool {
	return len(r.Where) > 0 || slices.ContainsFunc(r.Items, func(item logical.Item) bool { return !item.Outer })
}
