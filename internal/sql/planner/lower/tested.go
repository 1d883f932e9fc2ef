package lower

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// A window holds every row that reaches a Map with a subquery, or a Join, also those that go no
// further. A scan holds none that it rejects, since it can read them again. So tests go into the scan.

// test is filter for the rows of r that pass some conditions. It has r's scan apply the others if it can.
func (s *scope) test(in stream, r logical.Rel, where, conditions []expr) stream {
	scan, isScan := in.node.(*plan.Scan)
	if len(conditions) == 0 || !isScan || !s.canTest(r, where, conditions) {
		return s.filter(in, conditions)
	}
	defer s.withhold(r.(*logical.Scan))()
	out := s.filter(in, conditions)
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
	return s.live && ok && len(scan.Table.Key) > 0 && !bounded(r) && !sum.Time && !sum.Volatile && !s.seemsSingle(r, where)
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

// testChain is testItem for a filter that is several joins away, as a tag's name is from what it tags.
// A scan that takes its keys from elsewhere passes over few rows, and needs none.
func (s *scope) testChain(rows stream, g *graph, steps []step) stream {
	scan, driven := rows.node.(*plan.Scan)
	if !driven || !rows.streamed || scan.Narrowed && slices.ContainsFunc(scan.Probes, hasSource) {
		return rows
	}
	var chain, filtered logical.Select
	placed := logical.SetOf(steps[0].Rel.Exposed())
	for _, st := range steps[1:] {
		if _, isScan := st.Rel.(*logical.Scan); !isScan || st.Outer {
			break
		}
		chain.Items, chain.Where = append(chain.Items, st.Item), append(chain.Where, st.where...)
		if g.filters(st, placed) && !s.summarize(st.where...).Reads.Meets(steps[0].vars) {
			filtered = chain
		}
		maps.Copy(placed, st.vars)
	}
	has := []expr{&logical.Subquery{Rel: &filtered}}
	if len(filtered.Items) < 2 || !s.canTest(steps[0].Rel, steps[0].where, has) {
		return rows
	}
	return s.test(rows, steps[0].Rel, steps[0].where, has)
}

func hasSource(p plan.Probe) bool {
	return slices.ContainsFunc(p.Keys, func(k plan.Key) bool { return k.From != nil })
}
