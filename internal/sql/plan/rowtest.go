package plan

import "slices"

// RowTest is a Subquery in an expression over a table's rows, with the way from a change in its answer
// back to the rows that it bears on.
type RowTest struct {
	*Subquery
	Kind TestKind
	// Column is set for a Moment, a Threshold or a Listed.
	Column int
	// List is set for a Listed.
	List *Lookup
}

// TestKind says how a RowTest depends on the row.
type TestKind uint8

const (
	// Constant takes nothing from the row, so a change bears on all.
	Constant TestKind = iota
	// Keyed takes some column as it is. A change bears on the rows with that value.
	Keyed
	// Moment asks whether a time has come that follows from one column.
	Moment
	// Threshold takes nothing from the row, and is compared with a column. A change bears on the rows between its two values.
	Threshold
	// Listed asks whether a column's value is in a list that takes nothing from the row. A change bears on the values that came or went.
	Listed
	// Opaque takes only computed values.
	Opaque
)

// RowTests lists the subqueries of some expressions.
func RowTests(exprs ...Expr) (tests []RowTest) {
	var visit func(Expr) Expr
	visit = func(e Expr) Expr {
		switch e := e.(type) {
		case *Subquery:
			tests = append(tests, newRowTest(e))
		case *Compare:
			column, isColumn := e.Left.(*Column)
			if sub, ok := e.Right.(*Subquery); ok && isColumn && !sub.Exists && newRowTest(sub).Kind == Constant && !readsLocal(sub) {
				tests = append(tests, RowTest{Subquery: sub, Kind: Threshold, Column: column.Index})
				return e
			}
		}
		return Rewrite(e, visit)
	}
	for _, e := range exprs {
		visit(e)
	}
	return tests
}

func newRowTest(sub *Subquery) RowTest {
	var columns []int
	EachColumn(func(column int) { columns = append(columns, column) }, sub.Args...)
	switch {
	case len(columns) == 0:
		return RowTest{Subquery: sub}
	case AsksMoment(sub.Plan) && slices.Min(columns) == slices.Max(columns):
		return RowTest{Subquery: sub, Kind: Moment, Column: columns[0]}
	case len(columns) == 1 && listOf(sub) != nil:
		return RowTest{Subquery: sub, Kind: Listed, Column: columns[0], List: listOf(sub)}
	case slices.ContainsFunc(sub.Args, func(arg Expr) bool { _, ok := arg.(*Column); return ok }):
		return RowTest{Subquery: sub, Kind: Keyed}
	default:
		return RowTest{Subquery: sub, Kind: Opaque}
	}
}

// listOf gives the Lookup of a subquery that only asks whether that has a row for a column, which it uses for nothing else.
func listOf(sub *Subquery) *Lookup {
	if !sub.Exists || slices.ContainsFunc(sub.Args, readsLocal) {
		return nil
	}
	for node := sub.Plan.Node; ; {
		switch n := node.(type) {
		case *Map:
			if node = n.Input; n.Where != nil || slices.ContainsFunc(n.Columns, func(e Expr) bool { _, plain := e.(*Column); return !plain }) {
				return nil
			}
		case *Limit:
			count, _ := n.Count.(*Const)
			if node = n.Input; n.Offset != nil || count == nil || count.Value.Int() < 1 {
				return nil
			}
		case *Lookup:
			key, ok := n.Values[0].(*Arg)
			isKey := func(e Expr) bool { arg, ok := e.(*Arg); return ok && arg.Index == key.Index }
			if !ok || len(n.Values) > 1 || slices.ContainsFunc(n.From.Args, computed) || slices.ContainsFunc(n.From.Args, isKey) {
				return nil
			}
			if _, isColumn := sub.Args[key.Index].(*Column); !isColumn {
				return nil
			}
			return n
		default:
			return nil
		}
	}
}

func readsLocal(e Expr) bool {
	_, reads := e.(*Local)
	Rewrite(e, func(operand Expr) Expr {
		reads = reads || readsLocal(operand)
		return operand
	})
	return reads
}

// AsksMoment reports whether a subplan has a row just when the time in its only argument has come.
func AsksMoment(sub *Subplan) bool {
	node := sub.Node
	if m, ok := node.(*Map); ok && m.Where == nil && len(m.Columns) == 0 {
		node = m.Input
	}
	clock, ok := node.(*Clock)
	if !ok {
		return false
	}
	arg, ok := clock.Reached.(*Arg)
	return ok && arg.Index == 0
}

// FindsRows reports whether the subqueries of some expressions depend on the row, and in a way that lets a
// change to one be followed back to its rows.
func FindsRows(exprs ...Expr) bool {
	tests := RowTests(exprs...)
	return slices.ContainsFunc(tests, func(t RowTest) bool { return t.Kind != Constant }) &&
		!slices.ContainsFunc(tests, func(t RowTest) bool { return t.Kind == Opaque })
}
