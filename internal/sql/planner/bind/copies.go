package bind

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// PostgreSQL computes a WITH query once, and here each reader gets a copy. A plan may also compute one subquery several times, as for a FULL JOIN.
// Where rows have no key that the user may read, each would break ties by what its own reader takes. This file has them all go by what any reader takes.

// chooser is a limit, a window or a group in one copy.
type chooser struct {
	*logical.Ties
	input logical.Rel
	order []logical.Sort
	// twins has this one, and those that must choose alike.
	twins []*chooser
	// repeated is set on a limit that is computed several times.
	repeated bool
}

// chooserSearch lists choosers in an order that is the same for all copies, and notes what is read above each.
type chooserSearch struct {
	*Binder
	// seen is set for the search of the whole statement, which alone knows what is read.
	seen map[*chooser]bool
	// twice is set below a window whose totals may be computed apart.
	twice bool
	found []*chooser
}

func (b *Binder) choosersOf(q *query) []*chooser {
	s := chooserSearch{Binder: b}
	s.query(q.Rel, append(exprsOf(q.columns), logical.Keys(q.Order)...)...)
	return s.found
}

func (s *chooserSearch) query(r logical.Rel, results ...expr) {
	s.subqueries(results...)
	s.rel(r, logical.Set{}.With(results...))
}

// rel goes from the top, and adds what r reads to what is read above it.
func (s *chooserSearch) rel(r logical.Rel, read logical.Set) {
	var inputs []logical.Rel
	var own []expr
	logical.Rebuild(r, func(r logical.Rel) logical.Rel { inputs = append(inputs, r); return r }, func(e expr) expr { own = append(own, e); return e })
	s.budget.Spend(1 + len(own)/16)
	used := own
	switch r := r.(type) {
	case *logical.Scan:
		if s.seen != nil {
			// A search of its own, so that what the statement repeats has no say in a policy's rows.
			(&chooserSearch{Binder: s.Binder, seen: map[*chooser]bool{}}).query(&logical.Select{}, r.Policy)
		}
	case *logical.Compute:
		used = []expr{r.Guard}
		for _, d := range r.Defs {
			if read[d.Var] {
				used = append(used, d.Expr)
			}
		}
	case *logical.Union:
		s.union(r, read)
		used, inputs = nil, nil
	case *logical.Limit:
		c := s.note(&r.Ties, r.Input, r.Order, read)
		if s.seen != nil {
			c.repeated, s.seen[c] = c.repeated || s.twice || s.seen[c], true
		}
	case *logical.Window:
		maps.Copy(read, logical.Summarize(windowArguments(r)...).Reads)
		s.note(&r.Ties, r.Input, r.Order, read)
		defer func(outer bool) { s.twice = outer }(s.twice)
		s.twice = s.twice || slices.ContainsFunc(r.Totals, func(total *builtin.Aggregate) bool { return total != nil })
	case *logical.Group:
		if r.Listed() != nil {
			needed := &logical.Group{Aggregates: slices.DeleteFunc(r.Lists(), func(a logical.Aggregate) bool { return !read[a.Var] })}
			orders := logical.Each(r.Lists(), func(a logical.Aggregate) []logical.Sort { return a.Order })
			s.note(&r.Ties, r.Input, slices.Concat(orders...), logical.Summarize(needed.Listed()...).Reads)
		}
	}
	s.subqueries(own...)
	maps.Copy(read, logical.Summarize(used...).Reads)
	for _, input := range slices.Backward(inputs) { // An item of a join reads those before it.
		s.rel(input, read)
	}
}

// union searches each branch by itself, since they may share a relation.
func (s *chooserSearch) union(r *logical.Union, read logical.Set) {
	all := logical.Set{}
	for _, branch := range r.Branches {
		var used []expr
		for i, v := range r.Vars {
			if read[v] {
				used = append(used, branch.Exprs[i])
			}
		}
		own := logical.Set{}.With(used...)
		s.rel(branch.Rel, own)
		s.budget.Spend(len(own) / 16)
		maps.Copy(all, own)
	}
	maps.Copy(read, all)
}

func (s *chooserSearch) subqueries(exprs ...expr) {
	logical.Replace(logical.Force(exprs...), func(e expr) expr {
		s.budget.Spend(1)
		sub, ok := e.(*logical.Subquery)
		if !ok {
			return nil
		}
		s.query(sub.Rel, sub.Result)
		return e
	})
}

func (s *chooserSearch) note(ties **logical.Ties, input logical.Rel, order []logical.Sort, read logical.Set) *chooser {
	if *ties = cmp.Or(*ties, &logical.Ties{}); s.chooserOf[*ties] == nil {
		c := &chooser{Ties: *ties, input: input, order: order}
		c.Taken, c.twins, s.chooserOf[*ties] = logical.Set{}, []*chooser{c}, c
		s.choosers = append(s.choosers, c)
	}
	c := s.chooserOf[*ties]
	columns := input.Exposed()
	s.budget.Spend(len(columns) / 16)
	for _, v := range columns {
		// The readers in a statement that writes are not searched, so there all that a WITH query gives counts.
		if read[v] && (s.seen != nil || s.mode == Writing) {
			c.Taken[v] = true
		}
	}
	s.found = append(s.found, c)
	return c
}

func windowArguments(r *logical.Window) []expr {
	return slices.Concat(logical.Each(r.Calls, func(c plan.WindowCall) []expr { return c.Args })...)
}

// pair makes twins of the choosers of the first copy and those of another.
func (b *Binder) pair(first []*chooser, other *query) {
	// In a view or a function, a key may yet become a secret.
	b.repeats = b.repeats || len(first) > 0 || len(b.nesting) > 0 || logical.LacksKey(other.Rel) || logical.HidesKey(other.Rel)
	if len(first) == 0 {
		return
	}
	second := b.choosersOf(other)
	for i, c := range first[:min(len(first), len(second))] {
		b.makeTwins(c, second[i])
	}
}

func (b *Binder) makeTwins(c, other *chooser) {
	if b.budget.Spend(len(c.twins)); !slices.Contains(c.twins, other) && len(c.input.Exposed()) == len(other.input.Exposed()) {
		all := slices.Concat(c.twins, other.twins)
		for _, twin := range all {
			twin.twins = all
		}
	}
}

// copyOf is one reader's copy of a WITH query.
type copyOf struct {
	query   *cte
	columns []*logical.Var
}

// pairReaders makes twins of the choosers that each take the rows of a copy alone, so that all meet them in one order.
func (b *Binder) pairReaders() {
	var queries []*cte
	readers := map[*cte][]*chooser{}
	for _, c := range b.choosers {
		columns := c.input.Exposed()
		if len(columns) == 0 {
			continue
		}
		for _, read := range b.copies[columns[0]] {
			if slices.Equal(columns, read.columns) {
				if readers[read.query] = append(readers[read.query], c); len(readers[read.query]) == 1 {
					queries = append(queries, read.query)
				}
			}
		}
	}
	for _, query := range queries {
		all := readers[query]
		column := all[0].input.Exposed()[0]
		if slices.ContainsFunc(all, func(c *chooser) bool { return c.input.Exposed()[0] != column }) {
			for _, c := range all {
				b.makeTwins(all[0], c)
			}
		}
	}
}

// settleTies fills in the Ties of a statement.
func (b *Binder) settleTies(result *logical.Query) {
	if result != nil && b.repeats {
		(&chooserSearch{Binder: b, seen: map[*chooser]bool{}}).query(result.Rel, slices.Concat(result.Outputs, logical.Keys(result.Order))...)
	}
	b.pairReaders()
	hidesKey := func(c *chooser) bool { return logical.HidesKey(c.input) || logical.RanksSecret(c.order) }
	for _, c := range b.choosers {
		copied := len(c.twins) > 1
		if c != c.twins[0] || !copied && !c.repeated {
			continue
		}
		if logical.LacksKey(c.input) || copied && slices.ContainsFunc(c.twins, hidesKey) {
			b.tieAlike(c.twins)
		}
	}
}

// tieAlike orders rows by as much of their key as all twins show, then by all else that they all show, and then by a hash of the rest.
// What only one shows must not be ranked, since that may show it for a single row.
func (b *Binder) tieAlike(twins []*chooser) {
	first := twins[0].input
	taken, shown := logical.Set{}, logical.SetOf(first.Exposed())
	for _, c := range twins {
		needed := logical.SetOf(b.inPlaceOfFailing(c.input, c.Taken))
		for v, same := range renaming(c.input, first) {
			same := same.(*logical.Var)
			taken[same] = taken[same] || needed[v]
			shown[same] = shown[same] && !v.Secret
		}
	}
	by := keyOf(first, nil)
	if at := slices.IndexFunc(by, func(e expr) bool { return !logical.Summarize(e).Reads.Within(shown) }); at >= 0 {
		by = by[:at]
	}
	for _, v := range logical.TotalsOf(first) { // To order by one would keep a limit from passing its window.
		delete(taken, v)
	}
	var hidden []expr
	numbers, _ := logical.Numbering(first)
	for _, v := range logical.InTurnOfRows(first) {
		if (numbers[v] || v.Leads || taken[v]) && shown[v] {
			by = append(by, v)
		} else if taken[v] {
			hidden = append(hidden, v)
		}
	}
	if hidden != nil {
		by = append(by, logical.Scrambled(hidden...))
	}
	veiled := slices.ContainsFunc(twins, func(c *chooser) bool { return logical.RanksSecret(c.order) })
	for _, c := range twins {
		own := renaming(first, c.input)
		c.Veiled = veiled
		c.By = logical.Each(by, func(e expr) expr { return logical.Substitute(e, own) })
	}
}

// renaming leads from each column of a relation to that of its copy.
func renaming(from, to logical.Rel) map[*logical.Var]expr {
	renamed, others := map[*logical.Var]expr{}, to.Exposed()
	for i, v := range from.Exposed() {
		renamed[v] = others[i]
	}
	return renamed
}
