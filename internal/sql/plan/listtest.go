package plan

import "slices"

// ListTest is a subquery that only asks whether a column's value is in a list that takes nothing from the row.
type ListTest struct {
	*Lookup
	Asked  *Subplan
	Column int
}

// ListTests finds those among the subqueries of some expressions. It leaves out a subplan that is also asked in another way.
func ListTests(exprs ...Expr) (tests []*ListTest) {
	var others []*Subplan
	for _, e := range exprs {
		EachSubquery(e, func(sub *Subquery) {
			if test := asListTest(sub); test != nil {
				tests = append(tests, test)
			} else {
				others = append(others, sub.Plan)
			}
		})
	}
	return slices.DeleteFunc(tests, func(test *ListTest) bool { return slices.Contains(others, test.Asked) })
}

func asListTest(sub *Subquery) *ListTest {
	list, _ := Sole(sub.Plan.Node).(*Lookup)
	columns := 0
	EachColumn(func(int) { columns++ }, sub.Args...)
	if list == nil || !sub.Exists || columns != 1 || len(list.Values) != 1 || slices.ContainsFunc(sub.Args, readsLocal) {
		return nil
	}
	key, isArg := list.Values[0].(*Arg)
	if !isArg {
		return nil
	}
	column, isColumn := sub.Args[key.Index].(*Column)
	mayReadKey := func(e Expr) bool {
		arg, isArg := e.(*Arg)
		_, isConstant := e.(*Const)
		return !isConstant && (!isArg || arg.Index == key.Index)
	}
	if !isColumn || slices.ContainsFunc(list.From.Args, mayReadKey) {
		return nil
	}
	return &ListTest{Lookup: list, Asked: sub.Plan, Column: column.Index}
}

// Sole gives the lowest node that has a row just when a node has, with nothing between them that can fail.
func Sole(node Node) Node {
	switch n := node.(type) {
	case *Map:
		isComputed := func(e Expr) bool { _, plain := e.(*Column); return !plain }
		if n.Where == nil && !slices.ContainsFunc(n.Columns, isComputed) {
			return Sole(n.Input)
		}
	case *Limit:
		if count, ok := n.Count.(*Const); ok && n.Offset == nil && count.Value.Int() >= 1 {
			return Sole(n.Input)
		}
	}
	return node
}

func readsLocal(e Expr) bool {
	_, reads := e.(*Local)
	Rewrite(e, func(operand Expr) Expr {
		reads = reads || readsLocal(operand)
		return operand
	})
	return reads
}
