package bind

import (
	"cmp"
	"maps"
	"slices"
	"sync"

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
	// twins has this one, and those that must choose alike.
	twins []*chooser
	// repeated is set on a limit that is computed several times.
	repeated bool
}

// chooserSearch lists choosers in an order that is the same for all copies, and notes what is read above each.
type chooserSearch struct {
	*Binder
	// whole is set for the search of the whole statement.
	whole bool
	found []*chooser
}

func (b *Binder) choosersOf(q *query) []*chooser {
	s := chooserSearch{Binder: b}
	s.rel(q.Rel, append(exprsOf(q.columns), logical.Keys(q.Order)...), nil)
	return s.found
}

func (s *chooserSearch) rel(r logical.Rel, results []expr, above logical.Set) {
	var inputs []logical.Rel
	var own []expr
	logical.Rebuild(r, func(r logical.Rel) logical.Rel { inputs = append(inputs, r); return r }, func(e expr) expr { own = append(own, e); return e })
	above = above.With(results...)
	s.budget.Spend(1 + len(above)/16)
	switch r := r.(type) {
	case *logical.Scan:
		if s.whole {
			// A search of its own, so that what the statement repeats has no say in a policy's rows.
			(&chooserSearch{Binder: s.Binder, whole: true}).rel(&logical.Select{}, []expr{r.Policy}, nil)
		}
	case *logical.Limit:
		c := s.note(&r.Ties, r.Input, above)
		c.repeated = c.repeated || s.whole && slices.Index(s.found, c) < len(s.found)-1
	case *logical.Window:
		s.note(&r.Ties, r.Input, above.With(windowArguments(r)...))
		if s.whole && slices.ContainsFunc(r.Totals, func(total *builtin.Aggregate) bool { return total != nil }) { // Those may be computed apart.
			inputs = append(inputs, r.Input)
		}
	case *logical.Group:
		if listed := r.Listed(); listed != nil {
			s.note(&r.Ties, r.Input, logical.Set{}.With(listed...))
		}
	}
	above = above.With(own...)
	for _, input := range inputs {
		s.rel(input, nil, above)
	}
	logical.Replace(logical.Force(append(own, results...)...), func(e expr) expr {
		s.budget.Spend(1)
		sub, ok := e.(*logical.Subquery)
		if !ok {
			return nil
		}
		s.rel(sub.Rel, []expr{sub.Result}, nil)
		return e
	})
}

func (s *chooserSearch) note(ties **logical.Ties, input logical.Rel, taken logical.Set) *chooser {
	if *ties = cmp.Or(*ties, &logical.Ties{}); s.choosers[*ties] == nil {
		c := &chooser{Ties: *ties, input: input}
		c.Taken, c.twins, s.choosers[*ties] = logical.Set{}, []*chooser{c}, c
	}
	c := s.choosers[*ties]
	maps.Copy(c.Taken, taken)
	s.budget.Spend(len(s.found) / 64)
	s.found = append(s.found, c)
	return c
}

func windowArguments(r *logical.Window) []expr {
	return slices.Concat(logical.Each(r.Calls, func(c plan.WindowCall) []expr { return c.Args })...)
}

// pair makes twins of the choosers of the first copy and those of another.
func (b *Binder) pair(first []*chooser, other *query) {
	if len(first) == 0 {
		return
	}
	second := b.choosersOf(other)
	for i, c := range first[:min(len(first), len(second))] {
		if b.budget.Spend(len(c.twins)); !slices.Contains(c.twins, second[i]) && len(c.input.Exposed()) == len(second[i].input.Exposed()) {
			all := slices.Concat(c.twins, second[i].twins)
			for _, twin := range all {
				twin.twins = all
			}
		}
	}
}

// settleTies fills in the Ties of a statement. Of one that writes it does not know which columns are read.
func (b *Binder) settleTies(result *logical.Query) {
	read := func() logical.Set { return nil }
	if result != nil && len(b.steps) == 0 {
		outputs := slices.Concat(result.Outputs, logical.Keys(result.Order))
		if b.repeats {
			(&chooserSearch{Binder: b, whole: true}).rel(result.Rel, outputs, nil)
		}
		read = sync.OnceValue(func() logical.Set {
			all := logical.Set{}
			b.noteRead(all, &logical.Subquery{Rel: result.Rel, Result: logical.Force(outputs...)})
			return all
		})
	}
	hidesKey := func(c *chooser) bool { return logical.HidesKey(c.input) }
	for _, c := range b.choosers {
		copied := len(c.twins) > 1
		if c != c.twins[0] || !copied && !c.repeated {
			continue
		}
		if logical.LacksKey(c.input) && !logical.HasParts(c.input) || copied && slices.ContainsFunc(c.twins, hidesKey) {
			b.tieAlike(c.twins, read())
		}
	}
}

// noteRead adds the columns that e reads anywhere, also in its subqueries and their policies.
func (b *Binder) noteRead(read logical.Set, e expr) expr {
	var rel func(r logical.Rel) logical.Rel
	rel = func(r logical.Rel) logical.Rel {
		if scan, ok := r.(*logical.Scan); ok {
			b.noteRead(read, scan.Policy)
		}
		return logical.Rebuild(r, rel, func(e expr) expr { return b.noteRead(read, e) })
	}
	return logical.Replace(e, func(e expr) expr {
		b.budget.Spend(1)
		switch e := e.(type) {
		case *logical.Var:
			read[e] = true
		case *logical.Subquery:
			rel(e.Rel)
			b.noteRead(read, e.Result)
			return e
		}
		return nil
	})
}

// tieAlike orders rows by as much of their key as all twins show, then by all else that they all show, and then by a hash of the rest.
// What only one shows must not be ranked, since that may show it for a single row.
func (b *Binder) tieAlike(twins []*chooser, read logical.Set) {
	first := twins[0].input
	taken, shown := logical.Set{}, logical.SetOf(first.Exposed())
	for _, c := range twins {
		readable := logical.Readable(c.input)
		for v, same := range renaming(c.input, first) {
			same := same.(*logical.Var)
			taken[same] = taken[same] || c.Taken[v] && (read == nil || read[v]) && !b.mayFail(v)
			shown[same] = shown[same] && readable[v]
		}
	}
	by := keyOf(first, nil)
	if at := slices.IndexFunc(by, func(e expr) bool { return !logical.Summarize(e).Reads.Within(shown) }); at >= 0 {
		by = by[:at]
	}
	for _, v := range logical.WindowResults(first) { // To order by one would keep a limit from passing its window.
		delete(taken, v)
	}
	var hidden []expr
	numbers, _ := logical.Expansions(first)
	for _, v := range logical.InTurnOfRows(first) {
		if numbers[v] || taken[v] && shown[v] {
			by = append(by, v)
		} else if taken[v] {
			hidden = append(hidden, v)
		}
	}
	if hidden != nil {
		by = append(by, logical.Scrambled(hidden...))
	}
	for _, c := range twins {
		own := renaming(first, c.input)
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
