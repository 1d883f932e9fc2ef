package lower

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// A window holds every row that reaches a Map with a subquery, or a Join, also those that go no
// further. A scan holds none that it rejects, since it can read them again. So tests go into the scan.

// test is filter for the rows of r that pass some conditions. It has r's scan apply the others if it can.
func (s *scope) test(in stream, r logical.Rel, where, conditions []expr) stream {
	out := s.filter(in, conditions)
	scan, isScan := in.node.(*plan.Scan)
	if len(conditions) == 0 || !isScan || !s.canTest(r, where, conditions) {
		return out
	}
	condition := out.node.(*plan.Map).Where
	if !findsRows(condition) {
		return out
	}
	scan.Filter = append(scan.Filter, condition)
	return in
}

func (s *scope) canTest(r logical.Rel, where, conditions []expr) bool {
	scan, ok := r.(*logical.Scan)
	sum := s.summarize(conditions...)
	return s.live && ok && len(scan.Table.Key) > 0 && !bounded(r) && !sum.Time && !sum.Volatile && !s.single(r, where)
}

// findsRows reports whether a condition's subqueries depend on the row, and in a way that lets a
// change to one be followed back to its rows: each takes some column as it is, or none at all.
func findsRows(condition plan.Expr) bool {
	correlated, lost := false, false
	plan.EachSubquery(condition, func(sub *plan.Subquery) {
		if slices.ContainsFunc(sub.Args, func(arg plan.Expr) bool { _, ok := arg.(*plan.Column); return ok }) {
			correlated = true
		} else {
			plan.EachColumn(func(int) { lost = true }, sub.Args...)
		}
	})
	return correlated && !lost
}

// testItem has the scan that drives a join drop the rows that an item has none for. That is worth it
// if the item then has nothing to add, which it reports, or if a limit may pass over many such rows.
func (s *scope) testItem(rows stream, first, st step, need logical.Set, identified bool) (_ stream, done bool) {
	_, driven := rows.node.(*plan.Scan)
	if _, isScan := st.Rel.(*logical.Scan); !driven || !isScan || st.Outer {
		return rows, false
	}
	has := []expr{&logical.Subquery{Rel: logical.Filter(st.Rel, st.where...)}}
	if !s.canTest(first.Rel, first.where, has) || !s.reads(has[0], first.vars) {
		return rows, false
	}
	done = !identified && !need.Meets(st.vars) && s.single(st.Rel, st.where)
	filters := slices.ContainsFunc(st.where, func(e expr) bool { return !s.reads(e, first.vars) })
	if !done && (!rows.streamed || !filters) {
		return rows, false
	}
	return s.test(rows, first.Rel, first.where, has), done
}
