package bind

import (
	"maps"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// flow says where the values of a bound view or function come from, and which of them are compared.
type flow struct {
	budget *logical.Budget
	// feeds has, for each Var, those that are computed from it.
	feeds map[*logical.Var][]*logical.Var
	// copies has, for each Var, the expressions that it is or that it gathers.
	copies map[*logical.Var][]expr
	// scans has the columns of each hidden table. totals are aggregates that tell no row from another.
	scans  [][]*logical.Var
	totals logical.Set
	// tests has what each condition reads.
	tests  [][]*logical.Var
	blocks []*block
	known  map[*logical.Subquery]*block
}

// input stands for the literals and parameters of the user's statement.
var input logical.Var

// block is a query without its subqueries.
type block struct {
	// gives has the Vars that its results are computed from, and around those of the queries around it.
	gives  []*logical.Var
	around logical.Set
	rels   []logical.Rel
}

func traceFlow(budget *logical.Budget, r logical.Rel, results []expr) *flow {
	f := &flow{
		budget: budget, feeds: map[*logical.Var][]*logical.Var{}, copies: map[*logical.Var][]expr{},
		totals: logical.Set{}, known: map[*logical.Subquery]*block{},
	}
	f.block(r, results...)
	return f
}

func (f *flow) block(r logical.Rel, results ...expr) *block {
	b := &block{gives: f.read(results...)}
	f.blocks = append(f.blocks, b)
	f.rel(r, b)
	return b
}

// read lists the Vars that go into the values of some expressions. It notes their tests and subqueries.
func (f *flow) read(exprs ...expr) (vars []*logical.Var) {
	for _, e := range exprs {
		f.budget.Spend(1)
		switch e := e.(type) {
		case nil:
		case *logical.Var:
			vars = append(vars, e)
		case *logical.Literal, *plan.Param:
			vars = append(vars, &input)
		case *logical.Let:
			f.copy(e.Var, e.Value)
			body := f.read(e.Body)
			vars = append(vars, body...)
			if e.Loop != nil {
				f.feed(body, e.Var)
			}
		case *logical.Subquery:
			if f.known[e] == nil {
				f.known[e] = f.block(e.Rel, e.Result)
				f.known[e].around = logical.Summarize(e).Reads
			}
			vars = append(vars, f.known[e].gives...)
		case *plan.Case:
			vars = slices.Concat(vars, f.test(e.Conditions...), f.read(e.Results...), f.read(e.Else))
		case *plan.Compare, *plan.Quantified, *plan.In:
			operands := f.read(logical.Operands(e)...)
			vars, f.tests = append(vars, operands...), append(f.tests, operands)
		default:
			vars = append(vars, f.read(logical.Operands(e)...)...)
		}
	}
	return vars
}

func (f *flow) test(conditions ...expr) (vars []*logical.Var) {
	for _, e := range conditions {
		read := f.read(e)
		vars = append(vars, read...)
		if !logical.IsLate(e) && !logical.IsForce(e) {
			f.tests = append(f.tests, read)
		}
	}
	return vars
}

func (f *flow) feed(from []*logical.Var, to ...*logical.Var) {
	for _, v := range from {
		f.feeds[v] = append(f.feeds[v], to...)
	}
}

func (f *flow) copy(v *logical.Var, e expr) {
	f.copies[v] = append(f.copies[v], e)
	f.feed(f.read(e), v)
}

func (f *flow) copyRow(vars []*logical.Var, row []expr) {
	for i, e := range row {
		f.copy(vars[i], e)
	}
}

func (f *flow) rel(r logical.Rel, b *block) {
	f.budget.Spend(1)
	b.rels = append(b.rels, r)
	switch r := r.(type) {
	case *logical.Scan:
		if slices.ContainsFunc(r.Vars, func(v *logical.Var) bool { return v.Hidden != nil }) {
			f.scans = append(f.scans, r.Vars)
		}
	case *logical.Values:
		for _, row := range r.Rows {
			f.copyRow(r.Vars, row)
		}
	case *logical.Expand:
		f.feed(f.read(r.Args...), r.Vars...)
	case *logical.Select:
		f.test(r.Where...)
	case *logical.Compute:
		f.test(r.Guard)
		f.define(r.Defs)
	case *logical.Group:
		f.define(r.Keys)
		for _, a := range r.Aggregates {
			f.aggregate(a)
		}
	case *logical.Window:
		f.read(slices.Concat(r.By, logical.Keys(r.Order))...)
		for i, call := range r.Calls {
			f.feed(f.read(call.Args...), r.Vars[i])
			f.totals[r.Vars[i]] = len(call.Args) == 0 || isTotal(call.Name)
		}
	case *logical.Limit:
		f.read(logical.Keys(r.Order)...)
	case *logical.Union:
		for _, branch := range r.Branches {
			f.copyRow(r.Vars, branch.Exprs)
		}
	case *logical.Recursive:
		f.copyRow(r.Vars, r.Seed.Exprs)
		f.copyRow(r.Vars, r.Step.Exprs)
		f.copyRow(r.Previous, logical.Exprs(r.Vars[:len(r.Previous)]))
	}
	logical.Rebuild(r, func(input logical.Rel) logical.Rel { f.rel(input, b); return input }, func(e expr) expr { return e })
}

func (f *flow) define(defs []logical.Def) {
	for _, d := range defs {
		f.copy(d.Var, d.Expr)
	}
}

func (f *flow) aggregate(a logical.Aggregate) {
	f.test(a.Filter)
	f.read(logical.Keys(a.Order)...)
	f.feed(f.read(a.Args...), a.Var)
	f.totals[a.Var] = isTotal(a.Func.Name)
	if strings.Contains(a.Func.Name, "_agg") && a.Filter == nil && !a.Distinct {
		f.copies[a.Var] = a.Args
	}
}

func isTotal(aggregate string) bool {
	return slices.ContainsFunc([]string{"count", "sum", "avg"}, func(name string) bool { return strings.HasPrefix(aggregate, name) })
}

// spread gives some Vars with all that are computed from them, other than through those that stop it.
func (f *flow) spread(from []*logical.Var, stops ...logical.Set) logical.Set {
	reached := logical.Set{}
	for next := slices.Clone(from); len(next) > 0; {
		f.budget.Spend(1)
		v := next[len(next)-1]
		next = next[:len(next)-1]
		if !reached[v] && !slices.ContainsFunc(stops, func(s logical.Set) bool { return s[v] }) {
			reached[v], next = true, append(next, f.feeds[v]...)
		}
	}
	return reached
}

// chosen gives the Vars that are computed from what the caller passes.
func (f *flow) chosen() logical.Set {
	passed := maps.Clone(f.feeds)
	maps.DeleteFunc(passed, func(v *logical.Var, _ []*logical.Var) bool { return f.copies[v] != nil })
	for _, b := range f.blocks {
		for _, r := range b.rels {
			for _, v := range r.Exposed() {
				delete(passed, v)
			}
		}
	}
	return f.spread(slices.Collect(maps.Keys(passed)))
}

func anyIn(vars []*logical.Var, s logical.Set) bool {
	return slices.ContainsFunc(vars, func(v *logical.Var) bool { return s[v] })
}

// givesRows reports whether a block gives anything of its hidden rows but totals. If not, its order has nothing to rank.
func (f *flow) givesRows(b *block) bool {
	return anyIn(b.gives, f.spread(slices.Concat(f.scans...), f.totals, b.around))
}

// compares reports whether a condition compares a value of a list with a hidden one, other than of the rows that the list is made from.
func (f *flow) compares(list []*logical.Var, madeFrom []*logical.Var) bool {
	var others []*logical.Var
	for _, scan := range f.scans {
		if len(madeFrom) == 0 || !anyIn(madeFrom, f.spread(scan)) {
			others = append(others, scan...)
		}
	}
	for v, isTotal := range f.totals {
		if isTotal && !anyIn(madeFrom, f.spread([]*logical.Var{v})) {
			others = append(others, v)
		}
	}
	hidden, stored := f.spread(others, logical.SetOf(list)), f.spread(slices.Concat(f.scans...))
	for tests, grown := slices.Clone(f.tests), true; grown; { // One list may be compared with another, and that with a hidden value.
		listed, before := f.spread(list), len(tests)
		for i, read := range slices.Backward(tests) {
			if !anyIn(read, listed) {
				continue
			} else if anyIn(read, hidden) {
				return true
			}
			list = slices.Concat(list, slices.DeleteFunc(slices.Clone(read), func(v *logical.Var) bool { return stored[v] || v == &input }))
			tests = slices.Delete(tests, i, i+1)
		}
		grown = len(tests) < before
	}
	return false
}

// shown lists expressions whose values the user can take from some results, row by row.
func (f *flow) shown(results []expr) (shown []expr) {
	type reading struct {
		e      expr
		always bool
	}
	seen := map[reading]bool{}
	var take func(always bool, exprs ...expr)
	take = func(always bool, exprs ...expr) {
		for _, e := range exprs {
			if e == nil || seen[reading{e, always}] {
				continue
			}
			seen[reading{e, always}] = true
			if always {
				shown = append(shown, e)
			}
			switch e := e.(type) {
			case *logical.Var:
				take(always, f.copies[e]...)
			case *logical.Subquery: // Its rows are masked together, or not at all.
				take(true, e.Result)
			case *logical.Let:
				take(always, e.Body)
			case *plan.Case:
				take(false, append(slices.Clip(e.Results), e.Else)...)
			case *plan.Coalesce:
				take(always, e.Terms[0])
			case *plan.Call:
				if keepsArguments(e) {
					take(always, e.Args...)
				}
			}
		}
	}
	take(true, results...)
	return shown
}

// keepsArguments reports whether a call only packs its arguments.
func keepsArguments(e *plan.Call) bool {
	f := e.Func
	isJSON := func(t value.Type) bool { return t == jsonType || t == jsonbType }
	switch name, _, _ := strings.Cut(f.Name, " "); {
	case isRowCall(e), strings.Contains(name, "_build_"), slices.Contains([]string{plan.Sealed, "array", "concat"}, name):
		return true
	case name == "cast" && len(f.Args) == 1 && (isJSON(f.Args[0]) || f.Args[0].Array), name == "||":
		return f.Result == textType || name == "cast" && isJSON(f.Result)
	default:
		return len(e.Args) == 1 && isJSON(f.Result)
	}
}
