package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// uniqueIndex is an index that ON CONFLICT may name.
type uniqueIndex struct {
	name, where string
	origin      catalog.Origin
	// columns is a set, with -1 for any expression.
	columns []int
}

func columnSet(columns []int) []int { return slices.Compact(slices.Sorted(slices.Values(columns))) }

func (w *writer) uniqueIndexes() (all []uniqueIndex) {
	for _, index := range w.table.Indexes {
		if index.Unique {
			columns := logical.Each(index.Columns, func(o value.Order) int { return o.Column })
			all = append(all, uniqueIndex{index.Name, index.Where, index.Origin, columnSet(columns)})
		}
	}
	for _, index := range w.table.OtherIndexes {
		if index.Unique { // It may be over a generated column.
			columns := logical.Each(index.Exprs, func(text string) int {
				if fields := w.expression(text).GetColumnRef().GetFields(); len(fields) > 0 {
					return w.table.ColumnIndex(fields[len(fields)-1].GetString_().GetSval())
				}
				return -1
			})
			all = append(all, uniqueIndex{index.Name, index.Where, index.Origin, columnSet(columns)})
		}
	}
	return all
}

// arbiters names the unique indexes whose conflicts the statement handles.
func (w *writer) arbiters(infer *pg.InferClause) (names []string) {
	var wanted []int
	for _, node := range infer.GetIndexElems() {
		element := node.GetIndexElem()
		refuseIf(element.GetName() == "", "ON CONFLICT with an expression")
		if wanted = append(wanted, w.table.ColumnIndex(element.GetName())); slices.Contains(wanted, -1) {
			fail(sqlerr.UndefinedColumn, "column %q does not exist", element.GetName())
		}
	}
	unproven := false
	for _, index := range w.uniqueIndexes() {
		named := index.name == infer.GetConname() && index.origin != catalog.ByCreateIndex
		if !named && !slices.Equal(index.columns, columnSet(wanted)) {
			continue
		}
		if index.where != "" && !w.clauseImplies(infer.GetWhereClause(), index.where) {
			unproven = infer.GetWhereClause() != nil
			continue
		}
		names = append(names, index.name)
		for _, i := range index.columns {
			w.use(findColumn(w.target.columns, w.table.Columns[i].Name))
		}
	}
	switch {
	case names != nil:
	case infer.GetConname() != "":
		fail(sqlerr.UndefinedObject, "constraint %q for table %q does not exist", infer.GetConname(), w.table.Name)
	case unproven:
		refuse("ON CONFLICT with a WHERE that does not repeat its index's condition")
	default:
		fail(invalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification")
	}
	return names
}

// clauseImplies reports whether all rows that pass the WHERE of a conflict's target are in a partial index.
func (w *writer) clauseImplies(clause *pg.Node, predicate string) bool {
	if clause == nil {
		return false
	}
	defer func(constants []expr) { w.constants = constants }(w.constants) // Neither is computed.
	row := w.tableEntry(w.table, w.step.Target, w.alias)
	given := w.storedText().seeing(row.namespace(), "index predicates").condition(clause, "WHERE")
	return w.implies(given, w.overRow(w.table, w.step.Target).condition(w.expression(predicate), "WHERE"))
}

// implies reports whether wanted is true wherever given is, as far as their AND and OR show that.
func (b *Binder) implies(given, wanted expr) bool {
	given, wanted = bareTest(given), bareTest(wanted)
	from := func(term expr) bool { return b.implies(term, wanted) }
	to := func(term expr) bool { return b.implies(given, term) }
	all := func(terms []expr, holds func(expr) bool) bool {
		return !slices.ContainsFunc(terms, func(term expr) bool { return !holds(term) })
	}
	if and, ok := wanted.(*plan.And); ok {
		return all(and.Terms, to)
	}
	if or, ok := given.(*plan.Or); ok {
		return all(or.Terms, from)
	}
	if and, ok := given.(*plan.And); ok && slices.ContainsFunc(and.Terms, from) {
		return true
	}
	if or, ok := wanted.(*plan.Or); ok {
		return slices.ContainsFunc(or.Terms, to)
	}
	return b.budget.Equal(given, wanted)
}

// bareTest writes a list as OR, and a comparison with a Boolean constant without that.
func bareTest(e expr) expr {
	anyOf := func(subject expr, list []expr) expr {
		return logical.Or(logical.Each(list, func(item expr) expr { return logical.Equals(subject, item) })...)
	}
	switch e := e.(type) {
	case *plan.In:
		return anyOf(e.Value, e.List)
	case *plan.Quantified:
		if array, ok := closed(e.Array); ok && e.Func == nil && e.Op == plan.Equal && !e.All {
			if list, err := array.Eval(&plan.Env{}); err == nil && !list.IsNull() {
				return anyOf(e.Value, logical.Each(list.Elements(), func(v value.Value) expr { return &plan.Const{Value: v} }))
			}
		}
	case *plan.Compare:
		if v, _ := logical.Constant(e.Right); e.Op == plan.Equal && v == value.True {
			return e.Left
		} else if e.Op == plan.Equal && v == value.False {
			return logical.Not(e.Left)
		}
	}
	return e
}
