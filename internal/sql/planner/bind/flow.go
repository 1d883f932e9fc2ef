package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// flow says where the values of a bound view or function come from, and where they meet. It errs towards more of both.
type flow struct {
	budget *logical.Budget
	// feeds has, for each Var, those that depend on it.
	feeds map[*logical.Var][]*logical.Var
	// origins has all Vars but the caller's.
	origins map[*logical.Var]*origin
	// scans has the columns of each hidden table, and counts what stands for the rows of each relation that reads one.
	scans  [][]*logical.Var
	counts []*logical.Var
	// totals tell no row from another. merged come from many rows, and gathered are those of them that hold a list of the rows.
	totals, merged, gathered logical.Set
	// paddings stand for whether an outer join has found a row, and looped for the state of a loop.
	paddings, looped logical.Set
	// pinned are the columns that a condition sets equal to a value from outside the definition's rows.
	pinned logical.Set

	// carried has the keys in whose order windows hand values from row to row.
	carried []expr

	meetings []meeting
	lists    []*list
	blocks   []*block
	known    map[*logical.Subquery]*block
}

// origin is how a Var gets its value.
type origin struct {
	// copies has the expressions that it is, or that it gathers.
	copies []expr
	// outside has columns that it reads, and may leave out or pad in any row.
	outside []logical.Set
	// rel is the scan, the group or the function that gives it, and aggregate its call in a group.
	rel       logical.Rel
	aggregate *logical.Aggregate
	padded    bool
}

// meeting is an operation, through which any of its inputs could be looked up by another. Without an expression, it is that
// of a subquery's rows with the columns that it reads.
type meeting struct {
	expr  expr
	reads []*logical.Var
	// adds is the column of a recursion whose next value it goes into.
	adds *logical.Var
}

// block is a query without its subqueries.
type block struct {
	// gives has the Vars that its results depend on, and around those of the queries around it.
	gives   []*logical.Var
	around  logical.Set
	windows []*logical.Window
}

// list is a relation whose rows have places.
type list struct {
	rel   logical.Rel
	veil  *logical.Veil
	block *block
	// place stands for a row's number. madeFrom has the columns that the list reads, and args all that a function's arguments depend on.
	place          *logical.Var
	madeFrom, args []*logical.Var
	// carriesOver is set if a window or a grouping set hands values from row to row in the order of the places.
	carriesOver bool
	// step has the meetings of a recursion's step, and found the hidden values that it brings in.
	step  []meeting
	found []*logical.Var
}

func (l *list) vars() []*logical.Var { return append(slices.Clip(l.rel.Exposed()), l.place) }

// differsIn reports whether e is a column that no two rows of the list agree in.
func (l *list) differsIn(e expr) bool {
	r, ok := l.rel.(*logical.Expand)
	return e == expr(l.place) || ok && isSeries(r) && e == expr(r.Vars[0])
}

func traceFlow(budget *logical.Budget, r logical.Rel, results []expr) *flow {
	f := &flow{
		budget: budget, feeds: map[*logical.Var][]*logical.Var{}, origins: map[*logical.Var]*origin{},
		totals: logical.Set{}, merged: logical.Set{}, gathered: logical.Set{},
		paddings: logical.Set{}, looped: logical.Set{}, pinned: logical.Set{}, known: map[*logical.Subquery]*block{},
	}
	f.block(r, results...)
	return f
}

func (f *flow) block(r logical.Rel, results ...expr) *block {
	b := &block{}
	f.blocks = append(f.blocks, b)
	f.rel(r, b)
	b.gives = f.read(results...)
	return b
}

func (f *flow) origin(v *logical.Var) *origin {
	if f.origins[v] == nil {
		f.origins[v] = &origin{}
	}
	return f.origins[v]
}

// read lists the Vars that the values of some expressions depend on, and notes their meetings.
func (f *flow) read(exprs ...expr) (vars []*logical.Var) {
	for _, e := range exprs {
		f.budget.Spend(1)
		switch e := e.(type) {
		case nil:
		case *logical.Var:
			vars = append(vars, e)
		case *logical.Let:
			vars = append(vars, f.let(e)...)
		case *logical.Subquery:
			vars = append(vars, f.subquery(e).gives...)
		default:
			vars = append(vars, f.operation(e)...)
		}
	}
	return vars
}

func (f *flow) let(e *logical.Let) []*logical.Var {
	if e.Loop == nil {
		f.copy(e.Var, e.Value)
		return f.read(e.Body)
	}
	f.origin(e.Var)
	f.merged[e.Var], f.looped[e.Var] = true, true
	f.feed(f.read(e.Value, e.Body), e.Var)
	return []*logical.Var{e.Var}
}

func (f *flow) subquery(e *logical.Subquery) *block {
	if f.known[e] == nil {
		scans := len(f.scans)
		b := f.block(e.Rel, e.Result)
		b.around = logical.Summarize(e).Reads
		b.gives, f.known[e] = append(b.gives, f.count(b.around, scans)), b
	}
	return f.known[e]
}

// count gives a Var for all that decides which rows a relation has: the columns around it, and the tables met since there were so many.
func (f *flow) count(around logical.Set, scans int) *logical.Var {
	v, reads := &logical.Var{}, varsOf(around)
	f.totals[v] = true
	f.feed(reads, v)
	if len(f.scans) > scans {
		f.counts = append(f.counts, v)
		f.meet(nil, append(reads, v))
	}
	return v
}

func (f *flow) operation(e expr) []*logical.Var {
	if plan.IsTieHash(e) || logical.IsLifted(e) {
		return nil
	}
	operands := logical.Operands(e)
	if isElement(e) && f.sourceOf(operands[0]) >= inOrder { // Places that pick the elements of such a list give them in its own order.
		index := f.read(operands[1:]...)
		if f.meet(e, index); f.sourceOf(operands[0]) == asStored {
			return f.read(operands[0])
		}
		return append(f.read(operands[0]), index...)
	}
	vars := f.read(operands...)
	switch {
	case logical.IsLate(e), logical.IsForce(e):
		return nil
	case !onlyPacks(e):
		f.meet(e, vars)
	}
	return vars
}

func (f *flow) meet(e expr, reads []*logical.Var) {
	if len(reads) > 0 {
		f.meetings = append(f.meetings, meeting{expr: e, reads: reads})
	}
}

// match is for keys, by which rows meet each other.
func (f *flow) match(keys ...expr) (vars []*logical.Var) {
	for _, key := range keys {
		read := f.read(key)
		f.meet(key, read)
		vars = append(vars, read...)
	}
	return vars
}

func (f *flow) feed(from []*logical.Var, to ...*logical.Var) {
	for _, v := range from {
		f.feeds[v] = append(f.feeds[v], to...)
	}
}

func (f *flow) copy(v *logical.Var, e expr) {
	f.feed(f.read(e), v)
	if o := f.origin(v); e != expr(v) {
		o.copies = append(o.copies, e)
	}
}

func (f *flow) copyRow(vars []*logical.Var, row []expr) {
	for i, e := range row {
		f.copy(vars[i], e)
	}
}

func (f *flow) define(defs []logical.Def) {
	for _, d := range defs {
		f.copy(d.Var, d.Expr)
	}
}

// around gives the columns that a relation reads, and notes that its own Vars need not keep those.
func (f *flow) around(r logical.Rel, own []*logical.Var) logical.Set {
	reads := logical.SummarizeRel(r).Reads
	for _, v := range own {
		if o := f.origin(v); len(reads) > 0 {
			o.outside = append(o.outside, reads)
		}
	}
	return reads
}

func (f *flow) rel(r logical.Rel, b *block) {
	f.budget.Spend(1)
	scans, lists := len(f.scans), len(f.lists)
	switch r := r.(type) {
	case *logical.Scan:
		f.give(r)
		if slices.ContainsFunc(r.Vars, func(v *logical.Var) bool { return v.Hidden != nil }) {
			f.scans = append(f.scans, r.Vars)
		}
	case *logical.Values:
		for _, row := range r.Rows {
			f.copyRow(r.Vars, row)
		}
		f.list(r, r.Places, &logical.Var{}, b)
	case *logical.Expand:
		f.give(r)
		args := f.read(r.Args...)
		f.feed(args, r.Vars...)
		f.meet(logical.True, args)
		f.list(r, r.Places, r.Vars[len(r.Vars)-1], b).args = args
	case *logical.Select:
		for _, item := range r.Items {
			f.item(item, b)
		}
		f.read(r.Where...)
		f.pin(r)
	case *logical.Compute:
		f.rel(r.Input, b)
		f.read(r.Guard)
		f.define(r.Defs)
	case *logical.Group:
		f.rel(r.Input, b)
		f.group(r, scans)
	case *logical.Window:
		f.rel(r.Input, b)
		f.window(r, scans, f.lists[lists:], b)
	case *logical.Limit:
		f.rel(r.Input, b)
		f.read(logical.Keys(r.Order)...)
		if ends := f.read(r.Count, r.Offset); len(ends) > 0 {
			f.meet(logical.True, append(ends, f.count(logical.SummarizeRel(r).Reads, scans)))
		}
	case *logical.Union:
		f.union(r, b)
		for _, l := range f.lists[lists:] {
			l.carriesOver = l.carriesOver || gathersInSets(r)
		}
	case *logical.Recursive:
		f.recursion(r, b)
	}
}

func (f *flow) pin(r *logical.Select) {
	own := logical.SetOf(r.Exposed())
	for _, e := range r.Where {
		test, ok := e.(*plan.Compare)
		if !ok || test.Op != plan.Equal {
			continue
		}
		for _, sides := range [][2]expr{{test.Left, test.Right}, {test.Right, test.Left}} {
			v, _ := sides[0].(*logical.Var)
			if own[v] && all(varsOf(logical.Summarize(sides[1]).Reads), func(read *logical.Var) bool { return f.origins[read] == nil }) {
				f.pinned[v] = true
			}
		}
	}
}

// ofManyRows gives the columns of the hidden tables whose key is not pinned. A full join reads a scan twice, and may pin it only once.
func (f *flow) ofManyRows() (vars []*logical.Var) {
	met := logical.Set{}
	for _, scan := range f.scans {
		if h := scan[0].Hidden; h == nil || met[scan[0]] || len(h.Key) == 0 || !logical.SetOf(h.Key).Within(f.pinned) {
			vars = append(vars, scan...)
		}
		met[scan[0]] = true
	}
	return vars
}

func (f *flow) give(r logical.Rel) {
	for _, v := range r.Exposed() {
		f.origin(v).rel = r
	}
}

func (f *flow) list(r logical.Rel, veil *logical.Veil, place *logical.Var, b *block) *list {
	l := &list{rel: r, veil: veil, block: b, place: place, madeFrom: varsOf(f.around(r, r.Exposed()))}
	f.lists = append(f.lists, l)
	return l
}

// item traces one input of a join. Whether a lateral or a padded one has a row depends on all that it reads.
func (f *flow) item(item logical.Item, b *block) {
	scans := len(f.scans)
	f.rel(item.Rel, b)
	if !item.Outer && len(f.scans) == scans {
		return
	}
	own := item.Rel.Exposed()
	if !item.Outer {
		own = nil
	}
	if around := f.around(item.Rel, own); item.Outer || len(around) > 0 {
		found := f.count(around, scans)
		f.feed([]*logical.Var{found}, own...)
		f.paddings[found] = true
	}
	for _, v := range own {
		f.origin(v).padded = true
	}
}

func (f *flow) union(r *logical.Union, b *block) {
	for _, branch := range r.Branches {
		f.rel(branch.Rel, b)
		f.copyRow(r.Vars, branch.Exprs)
	}
	if r.Places != nil {
		f.list(r, r.Places, &logical.Var{}, b)
	} else {
		f.around(r, r.Vars)
	}
}

func (f *flow) group(r *logical.Group, scans int) {
	f.define(r.Keys)
	for _, key := range r.Keys {
		f.match(key.Var)
	}
	rows := f.count(f.around(r, r.Exposed()), scans)
	for i, a := range r.Aggregates {
		f.read(logical.Keys(a.Order)...)
		inputs := f.read(append(slices.Clip(a.Args), a.Filter)...)
		if a.Filter != nil || len(a.Args) > 1 {
			f.meet(logical.True, inputs)
		}
		f.feed(append(inputs, rows), a.Var)
		f.origin(a.Var).rel, f.origin(a.Var).aggregate = r, &r.Aggregates[i]
		f.merge(a.Var, a.Func.Name, len(f.scans) > scans)
	}
}

func (f *flow) merge(v *logical.Var, function string, ofTables bool) {
	isTotal := slices.ContainsFunc([]string{"count", "sum", "avg"}, func(name string) bool { return strings.HasPrefix(function, name) })
	f.totals[v], f.merged[v], f.gathered[v] = isTotal, true, ofTables && strings.Contains(function, "agg")
}

// window takes the lists below it. Where its keys tie, its order is that in which their rows come.
func (f *flow) window(r *logical.Window, scans int, below []*list, b *block) {
	b.windows = append(b.windows, r)
	keys := logical.Keys(r.Order)
	from := append(f.match(slices.Concat(r.By, keys)...), f.count(f.around(r, r.Vars), scans))
	asTheyCome := slices.ContainsFunc(keys, plan.IsTieHash)
	for i, call := range r.Calls {
		args := f.read(call.Args...)
		f.meet(logical.True, args)
		f.feed(slices.Concat(args, from), r.Vars[i])
		f.merge(r.Vars[i], call.Name, true)
		f.totals[r.Vars[i]] = f.totals[r.Vars[i]] || len(call.Args) == 0
		if f.totals[r.Vars[i]] || len(r.Totals) == len(r.Calls) {
			continue
		}
		f.carried = append(f.carried, keys...)
		for _, l := range below {
			l.carriesOver = l.carriesOver || asTheyCome || !slices.ContainsFunc(keys, l.differsIn)
		}
	}
}

func (f *flow) recursion(r *logical.Recursive, b *block) {
	f.rel(r.Seed.Rel, b)
	f.copyRow(r.Vars, r.Seed.Exprs)
	f.copyRow(r.Previous, logical.Exprs(r.Vars[:len(r.Previous)]))
	scans, counts, meetings := len(f.scans), len(f.counts), len(f.meetings)
	f.rel(r.Step.Rel, b)
	for i, e := range r.Step.Exprs {
		before := len(f.meetings)
		f.copy(r.Vars[i], e)
		f.origin(r.Vars[i]).outside = append(f.origin(r.Vars[i]).outside, logical.SetOf(r.Previous))
		for j := range f.meetings[before:] {
			if _, isCall := f.meetings[before+j].expr.(*plan.Call); isCall {
				f.meetings[before+j].adds = r.Vars[i]
			}
		}
		f.merged[r.Vars[i]] = f.merged[r.Vars[i]] || slices.ContainsFunc(r.Previous, func(v *logical.Var) bool { return e != expr(v) && logical.Summarize(e).Reads[v] })
	}
	l := f.list(r, r.Places, r.Vars[len(r.Vars)-1], b)
	l.step, l.found = slices.Clone(f.meetings[meetings:]), slices.Concat(slices.Concat(f.scans[scans:]...), f.counts[counts:])
}

// spread gives some Vars with all that depend on them, other than through those that stop it.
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

func anyIn(vars []*logical.Var, s logical.Set) bool {
	return slices.ContainsFunc(vars, func(v *logical.Var) bool { return s[v] })
}

func varsOf(s logical.Set) (vars []*logical.Var) {
	for v, isIn := range s {
		if isIn {
			vars = append(vars, v)
		}
	}
	return vars
}

func all[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(item T) bool { return !test(item) })
}
