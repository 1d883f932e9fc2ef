package reach

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// outline is what a stored text says of names, in the scopes that its parse tree gives them. It depends on no catalog,
// and is much smaller than that tree, so it is kept from one migration to the next.
type outline struct {
	uses
	calls []name
	// writes is set if planning surely meets a statement that changes anything, which no query may. It also meets each call in sureCalls.
	writes    bool
	sureCalls []name
	// buildsText is set if it runs a text that it computes.
	buildsText bool
}

// name has no schema if it is looked up along a search path.
type name struct{ schema, name string }

// uses is what some expressions refer to.
type uses struct {
	columns    []reference
	subqueries []*query
}

// reference is to a column or a whole row. Its relation is empty if it is not qualified, and its column if that is a *.
type reference struct {
	relation, column string
	hasSchema        bool
}

// query is one level of a SELECT.
type query struct {
	with      []*item
	recursive bool
	// arms are those of a set operation.
	arms []*query
	from []*item
	// outputs has the name of each item of the select list, as a reference's column. It is nil for one whose name is not known.
	outputs []*reference
	// sorted and grouped have the bare names of ORDER BY and DISTINCT ON, and of GROUP BY. They may be those of outputs.
	sorted, grouped []string
	uses
}

// item is one of FROM, or a query of WITH. It has a table, a query, two sides, or else is a function.
type item struct {
	table       name
	query       *query
	lateral     bool
	left, right *item
	natural     bool
	using       []string
	usingAlias  string
	alias       string
	renamed     []string
	// uses is a join's condition, or the arguments of anything else.
	uses
}

// add takes any part of a tree.
func (o *outline) add(into *uses, tree proto.Message) {
	switch n := tree.(type) {
	case *pg.A_Const, *pg.String, *pg.TypeName:
		return
	case *pg.ColumnRef:
		into.columns = append(into.columns, referenceOf(n))
		return
	case *pg.SelectStmt:
		into.subqueries = append(into.subqueries, o.query(n))
		return
	case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt:
		o.writes = true
		return
	case *pg.FuncCall:
		o.calls = append(o.calls, nameOf(n))
	case *pg.A_Indirection: // A field of any value may be a function of it.
		for _, field := range words(n.GetIndirection()) {
			o.calls = append(o.calls, name{name: field})
		}
	}
	tree.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := range v.List().Len() {
				o.add(into, v.List().Get(i).Message().Interface())
			}
		default:
			o.add(into, v.Message().Interface())
		}
		return true
	})
}

func (o *outline) addAll(into *uses, nodes ...*pg.Node) {
	for _, node := range nodes {
		if node != nil {
			o.add(into, node)
		}
	}
}

// words gives the empty text for a node that is no word, such as a *.
func words(nodes []*pg.Node) (all []string) {
	for _, node := range nodes {
		all = append(all, node.GetString_().GetSval())
	}
	return all
}

func nameOf(call *pg.FuncCall) name {
	parts := append([]string{""}, words(call.GetFuncname())...)
	return name{parts[len(parts)-2], parts[len(parts)-1]}
}

func referenceOf(ref *pg.ColumnRef) reference {
	parts := append([]string{""}, words(ref.GetFields())...)
	return reference{relation: parts[len(parts)-2], column: parts[len(parts)-1], hasSchema: len(parts) > 3}
}

func (o *outline) query(stmt *pg.SelectStmt) *query {
	q := &query{recursive: stmt.GetWithClause().GetRecursive()}
	for _, node := range stmt.GetWithClause().GetCtes() {
		cte := node.GetCommonTableExpr()
		with := &item{alias: cte.GetCtename(), renamed: words(cte.GetAliascolnames()), query: o.query(cte.GetCtequery().GetSelectStmt())}
		q.with, o.writes = append(q.with, with), o.writes || cte.GetCtequery().GetSelectStmt() == nil
	}
	if stmt.GetLarg() != nil {
		q.arms = []*query{o.query(stmt.GetLarg()), o.query(stmt.GetRarg())}
	}
	for _, node := range stmt.GetFromClause() {
		q.from = append(q.from, o.item(node))
	}
	for _, node := range stmt.GetTargetList() {
		q.outputs = append(q.outputs, outputOf(node.GetResTarget()))
	}
	if len(stmt.GetValuesLists()) > 0 {
		q.outputs = append(q.outputs, nil)
	}
	for _, node := range stmt.GetSortClause() {
		q.sorted = o.addKey(q, q.sorted, node.GetSortBy().GetNode())
	}
	for _, node := range stmt.GetDistinctClause() {
		q.sorted = o.addKey(q, q.sorted, node)
	}
	for _, node := range stmt.GetGroupClause() {
		q.grouped = o.addKey(q, q.grouped, node)
	}
	o.addAll(&q.uses, stmt.GetWhereClause(), stmt.GetHavingClause(), stmt.GetLimitCount(), stmt.GetLimitOffset())
	for _, list := range [][]*pg.Node{stmt.GetTargetList(), stmt.GetValuesLists(), stmt.GetWindowClause()} {
		o.addAll(&q.uses, list...)
	}
	return q
}

// addKey adds a key of sorting or grouping to the bare names, if it is one.
func (o *outline) addKey(q *query, bare []string, key *pg.Node) []string {
	if fields := words(key.GetColumnRef().GetFields()); len(fields) == 1 && fields[0] != "" {
		return append(bare, fields[0])
	}
	o.addAll(&q.uses, key)
	return bare
}

func outputOf(target *pg.ResTarget) *reference {
	value := target.GetVal()
	if ref := value.GetColumnRef(); ref != nil && referenceOf(ref).column == "" {
		return new(referenceOf(ref))
	}
	if target.GetName() != "" && value.GetAIndirection() == nil {
		return &reference{column: target.GetName()}
	}
	for value.GetTypeCast() != nil {
		value = value.GetTypeCast().GetArg()
	}
	parts := words(append(value.GetColumnRef().GetFields(), value.GetFuncCall().GetFuncname()...))
	if len(parts) == 0 || parts[len(parts)-1] == "" {
		return nil
	}
	return &reference{column: parts[len(parts)-1]}
}

func (o *outline) item(node *pg.Node) *item {
	it := &item{}
	var alias *pg.Alias
	switch n := node.GetNode().(type) {
	case *pg.Node_RangeVar:
		it.table, alias = name{n.RangeVar.GetSchemaname(), n.RangeVar.GetRelname()}, n.RangeVar.GetAlias()
		it.alias = it.table.name
	case *pg.Node_RangeSubselect:
		it.query, it.lateral, alias = o.query(n.RangeSubselect.GetSubquery().GetSelectStmt()), n.RangeSubselect.GetLateral(), n.RangeSubselect.GetAlias()
	case *pg.Node_JoinExpr:
		join := n.JoinExpr
		it.left, it.right, it.natural, it.using, alias = o.item(join.GetLarg()), o.item(join.GetRarg()), join.GetIsNatural(), words(join.GetUsingClause()), join.GetAlias()
		it.usingAlias = join.GetJoinUsingAlias().GetAliasname()
		o.addAll(&it.uses, join.GetQuals())
	case *pg.Node_RangeTableSample:
		it = o.item(n.RangeTableSample.GetRelation())
		o.addAll(&it.uses, append(n.RangeTableSample.GetArgs(), n.RangeTableSample.GetRepeatable())...)
	default:
		it.lateral, alias = true, node.GetRangeFunction().GetAlias()
		o.add(&it.uses, node)
	}
	if alias != nil {
		it.alias, it.renamed = alias.GetAliasname(), words(alias.GetColnames())
	}
	return it
}
