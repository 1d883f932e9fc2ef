package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func (w *writer) insert(stmt *pg.InsertStmt) []*column {
	given := w.insertSource(stmt)
	w.step.Change.Row = make([]expr, len(w.table.Columns))
	for i, c := range w.table.Columns {
		ignored := c.Identity != "" && stmt.GetOverride() == pg.OverridingKind_OVERRIDING_USER_VALUE
		w.step.Change.Row[i] = given[i]
		if given[i] == nil || ignored {
			w.step.Change.Row[i] = w.defaultOf(c).expr
		}
	}
	columns := w.returning(stmt.GetReturningList(), w.created.namespace())
	if clause := stmt.GetOnConflictClause(); clause != nil {
		w.step.Conflict = w.conflict(clause)
	}
	w.step.Change.Checks = w.checks("INSERT")
	return columns
}

// insertSource binds the rows to insert. It gives the value of each column that they set.
func (w *writer) insertSource(stmt *pg.InsertStmt) map[int]expr {
	var targets []int
	for _, node := range stmt.GetCols() {
		targets = w.written(node.GetResTarget(), "INSERT", targets)
	}
	for i, c := range w.table.Columns {
		if len(stmt.GetCols()) == 0 && !c.Dropped {
			targets = append(targets, i)
		}
	}
	columnAt := func(position int) *catalog.Column {
		if position >= len(targets) {
			fail(sqlerr.SyntaxError, "INSERT has more expressions than target columns")
		}
		c := w.table.Columns[targets[position]]
		w.require(w.reader.MayColumn("INSERT", &w.table.Object, c), "table", w.table.Name)
		return c
	}
	explicit := func(o operand, c *catalog.Column) operand {
		if c.Generated != "" || c.Identity == "always" && stmt.GetOverride() == pg.OverridingKind_OVERRIDING_NOT_SET {
			fail(generatedAlways, "cannot insert a non-DEFAULT value into column %q", c.Name)
		}
		return w.stored(o, c)
	}

	var q *query
	switch source := stmt.GetSelectStmt().GetSelectStmt(); {
	case source == nil:
		w.require(slices.ContainsFunc(w.table.Columns, func(c *catalog.Column) bool { return w.reader.MayColumn("INSERT", &w.table.Object, c) }), "table", w.table.Name)
		q = w.values([][]operand{nil})
	case isBareValues(source):
		q = w.values(w.valuesRows(source.GetValuesLists(), func(s *scope, position int, node *pg.Node) operand {
			if node.GetSetToDefault() != nil {
				return w.defaultOf(columnAt(position))
			}
			return explicit(s.expr(node), columnAt(position))
		}))
	default:
		q = w.untypedQuery(source)
		for position, c := range q.columns {
			c.operand = explicit(c.operand, columnAt(position))
		}
	}
	if len(q.columns) < len(stmt.GetCols()) {
		fail(sqlerr.SyntaxError, "INSERT has more target columns than expressions")
	}
	w.step.Source = q.Rel
	if w.own.scans == 0 || lastSort(q.Rel, q.Order) == nil { // Sorting again would compute all rows before the first is written.
		w.step.Order = q.Order
	}
	given := map[int]expr{}
	for position, c := range q.columns {
		given[targets[position]] = c.expr
	}
	return given
}

func isBareValues(stmt *pg.SelectStmt) bool {
	return len(stmt.GetValuesLists()) > 0 && len(stmt.GetSortClause())+len(stmt.GetLockingClause()) == 0 &&
		stmt.GetLimitCount() == nil && stmt.GetLimitOffset() == nil && stmt.GetWithClause() == nil
}

func (w *writer) conflict(clause *pg.OnConflictClause) *plan.Conflict {
	conflict := &plan.Conflict{}
	if clause.GetInfer() != nil {
		conflict.Indexes = w.arbiters(clause.GetInfer())
	}
	if clause.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE {
		return conflict
	}
	if clause.GetInfer() == nil {
		fail(sqlerr.SyntaxError, "ON CONFLICT DO UPDATE requires inference specification or constraint name")
	}
	excluded := w.tableEntry(w.table, w.step.New, &pg.Alias{Aliasname: "excluded"})
	inner := w.seeing(w.target.namespace().and(excluded.namespace()), "UPDATE")
	conflict.Where = inner.where(clause.GetWhereClause())
	conflict.Row = w.assignments(inner, clause.GetTargetList())
	conflict.Set = w.set
	conflict.Existing = w.policyChecks(w.step.Target, "UPDATE", using, " (USING expression)")
	conflict.Checks = w.checks("UPDATE")
	return conflict
}
