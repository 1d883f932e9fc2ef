package window

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A policy may ask of each row whether it is shared with the user, and a scan of a large tenant then makes a cell for
// each of thousands. But most users have few shares. So once such cells gather, the scan tries to read all of them as one
// list, for about what the cells have cost so far, and from then on answers from that: see listed.go.

const (
	// listRowsPerCell is how many rows a list may look at for each cell or trace that the scan has made.
	listRowsPerCell = 8
	// A scan tries again once it has listGrowth times the cells, and gives up a list that is so many times too long.
	listGrowth = 4
	// listMissCost is the missCost of a list. Without it, a plan that meets every change to a tenant's rows would seem cheap.
	listMissCost = 6
)

// shortlists is the lists that stand in for a tracer's tests.
type shortlists struct {
	tests []*plan.ListTest
	cells []*cell
	// triedAt is the number of the scanner's cells and traces at the last try.
	triedAt int
}

// asList restates a test as one of a list, or gives nil if that could differ or would need a new index.
func (t *keyedTest) asList(sub *plan.Subquery) *plan.ListTest {
	scan := t.scan
	if !sub.Exists || !t.narrowed || plan.Sole(t.sub.Node) != plan.Node(scan) || scan.Narrowed || len(scan.Filter) > 0 {
		return nil
	}
	where := slices.DeleteFunc(slices.Clone(scan.Where), t.isKeyCondition)
	keys := slices.DeleteFunc(slices.Clone(scan.Probes[0].Keys), func(k plan.Key) bool { return k.Column == t.column })
	if len(where) == len(scan.Where) || slices.ContainsFunc(where, t.readsKey) || t.readsKey(scan.Policy) || !isIndexed(scan.Table, keys) {
		return nil
	}
	all := &plan.Scan{
		Table: scan.Table, Probes: []plan.Probe{{Keys: keys}}, Where: where, Policy: scan.Policy, As: scan.As,
		Withholds: scan.Withholds, PolicyProbes: scan.PolicyProbes, Reads: scan.Reads,
	}
	from := plan.Apply{Plan: plan.NewSubplan(&plan.Map{Input: all, Columns: []plan.Expr{&plan.Column{Index: t.column}}}, 1)}
	for i := range sub.Args {
		from.Args = append(from.Args, &plan.Arg{Index: i})
	}
	from.Args[t.arg] = &plan.Const{Value: value.Null}
	return &plan.ListTest{
		Lookup: &plan.Lookup{From: from, Columns: []int{0}, Values: []plan.Expr{&plan.Arg{Index: t.arg}}},
		Asked:  t.sub, Column: sub.Args[t.arg].(*plan.Column).Index,
	}
}

func (t *keyedTest) isKeyCondition(e plan.Expr) bool {
	compare, ok := e.(*plan.Compare)
	if !ok || compare.Op != plan.Equal {
		return false
	}
	column, isColumn := compare.Left.(*plan.Column)
	arg, isArg := compare.Right.(*plan.Arg)
	return isColumn && isArg && column.Index == t.column && arg.Index == t.arg
}

func (t *keyedTest) readsKey(e plan.Expr) (reads bool) {
	if arg, ok := e.(*plan.Arg); ok {
		return arg.Index == t.arg
	}
	plan.Rewrite(e, func(operand plan.Expr) plan.Expr {
		reads = reads || t.readsKey(operand)
		return operand
	})
	return reads
}

// isIndexed reports whether an index starts with a column in which a probe wants an argument.
func isIndexed(table *catalog.Table, keys []plan.Key) bool {
	return slices.ContainsFunc(keys, func(k plan.Key) bool {
		if k.Null {
			return false
		}
		_, isArg := k.Values[0].(*plan.Arg)
		leads := func(index *catalog.Index) bool { return index.Where == "" && index.Columns[0].Column == k.Column }
		return isArg && (len(table.Key) > 0 && table.Key[0] == k.Column || slices.ContainsFunc(table.Indexes, leads))
	})
}

// seekLists must be part of a read. A list that is made amid a commit cannot say what it held before, and a batch may ask that.
func (r *tracer) seekLists(p *Pass) {
	links := r.scanner.links()
	if r.lists != nil && links < listGrowth*r.lists.triedAt {
		return
	}
	if r.lists == nil {
		r.lists = new(shortlists)
	}
	r.lists.triedAt = links
	for _, test := range r.scanner.scan.listable {
		if !slices.Contains(r.lists.tests, test.list) && r.openCells(test.Plan) >= minTracedCells/4 {
			r.tryList(p, test, links*listRowsPerCell)
		}
	}
}

func (r *tracer) openCells(sub *plan.Subplan) (count int) {
	for i := range r.live.links() {
		if runBy(r.live.linkAt(i).cell.key)(sub) {
			count++
		}
	}
	return count
}

// tryList leaves any error to the cells, unless it sticks in the Pass.
func (r *tracer) tryList(p *Pass, test listableTest, rows int) {
	env := plan.Env{Args: p.env.AppendArgs(nil, test.Args)}
	key := p.cellKey(test.list.From.Plan, env.AppendArgs(nil, test.list.From.Args))
	if known := r.set.cells[string(key)]; known != nil && (known.dirty || known.rows.len > rows) {
		return
	}
	var list *cell
	if p.try(rows, func() (err error) { list, err = p.read(test.list.From.Plan, key); return err }) != nil {
		return
	}
	r.lists.tests, r.lists.cells = append(r.lists.tests, test.list), append(r.lists.cells, list)
	for _, c := range r.live.drop(func(c *cell) bool { return c.disposable() && runBy(c.key)(test.Plan) }) {
		if c.readers == nil {
			r.set.idleCells = append(r.set.idleCells, c)
		}
	}
}

func (l *shortlists) outgrown() bool {
	return l != nil && slices.ContainsFunc(l.cells, func(c *cell) bool { return c.rows.len > listGrowth*listRowsPerCell*l.triedAt })
}
