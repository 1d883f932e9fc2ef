package check

import "github.com/fanlight/fanlight/internal/sql/plan"

// neverNull says for a node's leading columns whether they are sure to have a value. Whole is set if those are all of them.
func neverNull(node plan.Node) (sure []bool, whole bool) {
	switch node := node.(type) {
	case *plan.Scan:
		for _, column := range node.Table.Columns {
			sure = append(sure, column.NotNull)
		}
		return sure, node.Derived == nil
	case *plan.Limit:
		return neverNull(node.Input)
	case *plan.Lookup:
		return neverNull(node.From.Plan.Node)
	case *plan.Map:
		if node.Columns == nil {
			return neverNull(node.Input)
		}
		return passedOn(node.Input, node.Columns), true
	case *plan.Group:
		sure = passedOn(node.Input, node.Keys)
		for _, aggregate := range node.Aggregates {
			sure = append(sure, aggregate.Func.Name == "count")
		}
		return sure, true
	case *plan.Join:
		sure, whole = neverNull(node.Left)
		if !whole {
			return sure, false
		}
		right := make([]bool, node.Right.Plan.Width)
		if !node.Outer {
			known, _ := neverNull(node.Right.Plan.Node)
			copy(right, known)
		}
		return append(sure, right...), true
	default:
		return nil, false
	}
}

func passedOn(input plan.Node, exprs []plan.Expr) []bool {
	from, _ := neverNull(input)
	sure := make([]bool, len(exprs))
	for i, expr := range exprs {
		column, plain := expr.(*plan.Column)
		sure[i] = plain && column.Index < len(from) && from[column.Index]
	}
	return sure
}
