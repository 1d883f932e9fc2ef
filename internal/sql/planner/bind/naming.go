package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// columnName is the name that PostgreSQL gives a column without an alias. A weak name yields to
// that of a cast around it.
func (b *Binder) columnName(node *pg.Node) (name string, strong bool) {
	last := func(nodes []*pg.Node) string { return nodes[len(nodes)-1].GetString_().GetSval() }
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		parts := slices.DeleteFunc(names(n.ColumnRef.GetFields()), func(part string) bool { return part == "" })
		return strings.Join(parts[max(len(parts)-1, 0):], ""), true
	case *pg.Node_FuncCall:
		return last(n.FuncCall.GetFuncname()), true
	case *pg.Node_AIndirection:
		for _, name := range slices.Backward(names(n.AIndirection.GetIndirection())) {
			if name != "" {
				return name, true
			}
		}
		return b.columnName(n.AIndirection.GetArg())
	case *pg.Node_CollateClause:
		return b.columnName(n.CollateClause.GetArg())
	case *pg.Node_TypeCast:
		return b.strongOr(n.TypeCast.GetArg(), last(n.TypeCast.GetTypeName().GetNames()))
	case *pg.Node_CaseExpr:
		return b.strongOr(n.CaseExpr.GetDefresult(), "case")
	case *pg.Node_AArrayExpr:
		return "array", true
	case *pg.Node_JsonObjectConstructor, *pg.Node_JsonArrayConstructor, *pg.Node_JsonFuncExpr, *pg.Node_JsonArrayAgg, *pg.Node_JsonObjectAgg:
		return jsonSyntaxName(node), true
	case *pg.Node_GroupingFunc:
		return "grouping", true
	case *pg.Node_RowExpr:
		return "row", true
	case *pg.Node_CoalesceExpr:
		return "coalesce", true
	case *pg.Node_MinMaxExpr:
		return strings.ToLower(strings.TrimPrefix(n.MinMaxExpr.GetOp().String(), "IS_")), true
	case *pg.Node_SqlvalueFunction:
		return valueFunctionName(n.SqlvalueFunction), true
	case *pg.Node_SubLink:
		return b.subLinkName(n.SubLink)
	case *pg.Node_AExpr:
		if n.AExpr.GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif", true
		}
	}
	return "?column?", false
}

func (b *Binder) strongOr(node *pg.Node, weak string) (name string, strong bool) {
	if name, strong := b.columnName(node); strong {
		return name, true
	}
	return weak, false
}

func (b *Binder) subLinkName(link *pg.SubLink) (name string, strong bool) {
	switch link.GetSubLinkType() {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return "exists", true
	case pg.SubLinkType_ARRAY_SUBLINK:
		return "array", true
	case pg.SubLinkType_EXPR_SUBLINK:
		if name, bound := b.scalarNames[link]; bound { // Only binding tells what * stands for.
			return name, true
		}
		stmt := link.GetSubselect().GetSelectStmt()
		for stmt.GetLarg() != nil {
			stmt = stmt.GetLarg()
		}
		if targets := stmt.GetTargetList(); len(targets) > 0 {
			return b.targetName(targets[0].GetResTarget()), true
		}
		return "column1", true
	default:
		return "?column?", false
	}
}

func (b *Binder) targetName(target *pg.ResTarget) string {
	if target.GetName() != "" {
		return target.GetName()
	}
	name, _ := b.columnName(target.GetVal())
	return name
}
