package lower

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// rating says how narrowly rows are found. It comes from the schema alone: every node must make
// the same plan, whatever its tables hold at the time.
type rating int

const (
	everything rating = iota
	broad             // by a range, or by a column with few values, such as a status
	indirect          // by keys that a subquery supplies
	selective         // by an owner, a parent or the like
	narrowest         // by a unique key
)

// rate rates the narrowest way into r.
func (l *Lowerer) rate(r logical.Rel, conditions []expr) rating {
	l.budget.Spend(1)
	if scan, ok := r.(*logical.Scan); ok {
		if bounded(scan) {
			return selective
		}
		return l.prober(scan).choose(conditions).rating()
	}
	pushed, _ := l.split(r, conditions)
	switch r := r.(type) {
	case *logical.Select:
		g, best := l.graph(r, pushed), everything
		for _, m := range g.members {
			if !m.Outer && g.available(m.reads, nil, nil) {
				best = max(best, l.rate(m.Rel, g.step(m, nil, true, nil).where))
			}
		}
		if len(g.members) == 0 {
			return narrowest
		}
		return best
	case *logical.Union:
		worst := selective
		for _, branch := range r.Branches {
			worst = min(worst, l.rate(branch.Rel, forBranch(r, branch, pushed)))
		}
		return worst
	case *logical.Recursive:
		return min(l.rate(r.Seed.Rel, nil), selective)
	case *logical.Compute:
		return l.rate(r.Input, pushed)
	case *logical.Group:
		return l.rate(r.Input, pushed)
	case *logical.Window:
		return l.rate(r.Input, pushed)
	case *logical.Limit:
		if bounded(r) {
			return selective
		}
		return l.rate(r.Input, nil)
	default:
		return selective
	}
}

// bounded reports whether r has only the rows that a limit allows, or that an earlier step returned.
func bounded(r logical.Rel) bool {
	switch r := r.(type) {
	case *logical.Scan:
		return r.Table.Name == "" // Only the output of a step has no name.
	case *logical.Limit:
		return r.Count != nil
	case *logical.Select:
		return !slices.ContainsFunc(r.Items, func(item logical.Item) bool { return !bounded(item.Rel) })
	default:
		return false
	}
}

// single reports whether at most one row of r can pass the conditions.
func (l *Lowerer) single(r logical.Rel, conditions []expr) bool {
	return l.singleBy(coversKey, r, conditions)
}

// seemsSingle also trusts unique indexes, for choices that no result depends on.
func (l *Lowerer) seemsSingle(r logical.Rel, conditions []expr) bool {
	return l.singleBy(unique, r, conditions)
}

func (l *Lowerer) singleBy(picks func(*catalog.Table, func(int) bool) bool, r logical.Rel, conditions []expr) bool {
	l.budget.Spend(1)
	switch r := r.(type) {
	case *logical.Scan:
		if r.Policy != nil {
			conditions = slices.Concat(conditions, logical.Conjuncts(r.Policy))
		}
		pinned := l.pinned(conditions, logical.SetOf(r.Vars))
		return picks(r.Table, func(column int) bool { return pinned[r.Vars[column]] != nil })
	case *logical.Group:
		pinned := l.pinned(conditions, logical.SetOf(r.Exposed()))
		return !slices.ContainsFunc(r.Keys, func(key logical.Def) bool { return pinned[key.Var] == nil })
	case *logical.Select:
		steps := l.graph(r, conditions).arrange(request{})
		return !slices.ContainsFunc(steps, func(st step) bool { return !l.singleBy(picks, st.Rel, st.inside()) })
	case *logical.Compute:
		pushed, _ := l.split(r, conditions)
		return l.singleBy(picks, r.Input, pushed)
	case *logical.Clock:
		return true
	case *logical.Limit:
		return r.Count == logical.One || l.singleBy(picks, r.Input, nil)
	default:
		return false
	}
}

// pinned finds the columns that conditions set equal to one value.
func (l *Lowerer) pinned(conditions []expr, own logical.Set) map[*logical.Var]expr {
	values := map[*logical.Var]expr{}
	for _, condition := range conditions {
		if v, key, ok := l.equality(condition, own); ok && len(key.values) == 1 {
			values[v] = key.values[0]
		}
	}
	return values
}

// coversKey reports whether the known columns include the table's key. The store checks that at each
// commit, so it is the only constraint that a result may depend on.
func coversKey(t *catalog.Table, known func(column int) bool) bool {
	return len(t.Key) > 0 && !slices.ContainsFunc(t.Key, func(column int) bool { return !known(column) })
}

// unique guesses whether the known columns pick out one row. It may bear only on a plan's cost: an index
// can be deferred or finer than =, and comes and goes at no known commit.
func unique(t *catalog.Table, known func(column int) bool) bool {
	covers := func(index *catalog.Index) bool {
		return index.Unique && index.Where == "" && !slices.ContainsFunc(index.Columns, func(o value.Order) bool { return !known(o.Column) })
	}
	return coversKey(t, known) || slices.ContainsFunc(t.Indexes, covers)
}

// identifies guesses whether a column has many values, so that one of them picks out few rows.
func identifies(t *catalog.Table, column int) bool {
	c := t.Columns[column]
	leads := func(index *catalog.Index) bool { return index.Columns[0].Column == column }
	refers := func(key *catalog.ForeignKey) bool { return slices.Contains(key.Columns, column) }
	switch {
	case c.Type.Base == value.BaseUUID, slices.Contains(t.Key, column), slices.ContainsFunc(t.ForeignKeys, refers):
		return true
	case strings.HasSuffix(c.Name, "_id"), strings.HasSuffix(c.Name, "Id"):
		return true
	default:
		return c.Type.Kind() == value.KindInt && slices.ContainsFunc(t.Indexes, leads)
	}
}
