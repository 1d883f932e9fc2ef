package bind

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// writer binds the parts that INSERT, UPDATE and DELETE share.
type writer struct {
	*scope
	table *catalog.Table
	alias *pg.Alias
	step  *logical.Step
	// target and created name the rows before and after the change.
	target, created *entry
	// set lists the columns of the SET clause.
	set []int
}

// write binds an INSERT, UPDATE or DELETE. It gives the step, and the columns that it returns.
func (s *scope) write(node *pg.Node) (*logical.Step, []*column) {
	if s.mode != Writing || !s.fromUser {
		refuseNode(node)
	}
	var w *writer
	var columns []*column
	switch n := node.GetNode().(type) {
	case *pg.Node_InsertStmt:
		w = s.with(n.InsertStmt.GetWithClause()).writer(plan.Insert, n.InsertStmt.GetRelation())
		columns = w.insert(n.InsertStmt)
	case *pg.Node_UpdateStmt:
		w = s.with(n.UpdateStmt.GetWithClause()).writer(plan.Update, n.UpdateStmt.GetRelation())
		columns = w.update(n.UpdateStmt)
	case *pg.Node_DeleteStmt:
		w = s.with(n.DeleteStmt.GetWithClause()).writer(plan.Delete, n.DeleteStmt.GetRelation())
		columns = w.delete(n.DeleteStmt)
	default:
		refuseNode(node)
	}
	return s.addStep(w.step, &query{columns: columns}), columns
}

func (s *scope) writer(action plan.Action, name *pg.RangeVar) *writer {
	t, _ := s.lookup(name, "")
	refuseIf(t == nil, "writing to a view")
	w := &writer{scope: s, table: t, alias: name.GetAlias()}
	scan := s.newScan(t)
	w.step = &logical.Step{Action: action, Table: t, Target: scan.Vars, New: newRow(t)}
	w.target, w.created = s.tableEntry(t, scan.Vars, w.alias), s.tableEntry(t, w.step.New, w.alias)
	w.target.scan = scan
	return w
}

func (w *writer) update(stmt *pg.UpdateStmt) []*column {
	from := w.from(stmt.GetFromClause(), namespace{})
	inner := w.seeing(w.target.namespace().and(from.namespace), "UPDATE")
	where := inner.where(stmt.GetWhereClause())
	columns := w.returning(stmt.GetReturningList(), w.created.namespace().and(from.namespace))
	w.step.Change.Row = w.assignments(inner, stmt.GetTargetList())
	w.step.Change.Checks = w.checks("UPDATE")
	w.find("UPDATE", from.rel, where)
	return columns
}

func (w *writer) delete(stmt *pg.DeleteStmt) []*column {
	w.require(w.reader.May("DELETE", &w.table.Object), "table", w.table.Name)
	from := w.from(stmt.GetUsingClause(), namespace{})
	visible := w.target.namespace().and(from.namespace)
	where := w.seeing(visible, "").where(stmt.GetWhereClause())
	columns := w.returning(stmt.GetReturningList(), visible)
	w.find("DELETE", from.rel, where)
	return columns
}

// reads reports whether the statement reads the table, and so is under its SELECT policies too.
func (w *writer) reads() bool { return w.target.read || w.created.read }

// find makes the source of an UPDATE or DELETE.
func (w *writer) find(command string, from logical.Rel, where expr) {
	scan := w.target.scan
	w.secure(scan, w.table, scan.Vars, command)
	if w.reads() {
		w.secure(scan, w.table, scan.Vars, "SELECT")
	}
	w.step.Source = logical.Filter(logical.Join(scan, from), where)
	w.step.Recheck, w.step.Joined = recheck(scan, where), w.joinedColumns(scan.Vars, logical.Join(w.step.Source))
}

func (w *writer) returning(list []*pg.Node, visible namespace) []*column {
	columns := w.seeing(visible, "RETURNING").targetList(list, nil)
	for _, c := range columns {
		c.operand = w.resolve(c.operand)
	}
	return columns
}

// written resolves a column that a statement sets, and adds it to those already seen.
func (w *writer) written(target *pg.ResTarget, privilege string, seen []int) []int {
	refuseIf(len(target.GetIndirection()) > 0, "setting part of a column")
	i := w.table.ColumnIndex(target.GetName())
	switch {
	case i < 0:
		fail(sqlerr.UndefinedColumn, "column %q of relation %q does not exist", target.GetName(), w.table.Name)
	case slices.Contains(seen, i) && privilege == "INSERT":
		fail(duplicateColumn, "column %q specified more than once", target.GetName())
	case slices.Contains(seen, i):
		fail(sqlerr.SyntaxError, "multiple assignments to same column %q", target.GetName())
	}
	w.require(w.reader.MayColumn(privilege, &w.table.Object, w.table.Columns[i]), "table", w.table.Name)
	return append(seen, i)
}

func (w *writer) stored(o operand, c *catalog.Column) operand {
	return w.assign(o, c.Type, "column "+strconv.Quote(c.Name))
}

func (w *writer) defaultOf(c *catalog.Column) operand {
	if c.Default == "" || c.Generated != "" || c.Dropped {
		return operand{expr: logical.Null, typ: c.Type}
	}
	refuseFor("the default of column "+c.Name, c.Unsupported)
	return inside(w.Binder, "the default of column "+c.Name, func() operand {
		return w.stored(w.storedText().seeing(namespace{}, "DEFAULT expressions").expr(w.expression(c.Default)), c)
	})
}

// assignments gives the target row after a SET clause.
func (w *writer) assignments(inner *scope, list []*pg.Node) []expr {
	row := logical.Exprs(w.step.Target)
	var seen []int
	for _, item := range list {
		seen = w.written(item.GetResTarget(), "UPDATE", seen)
		i := seen[len(seen)-1]
		c := w.table.Columns[i]
		o, isDefault := inner.assigned(item.GetResTarget().GetVal())
		switch {
		case isDefault:
			o = w.defaultOf(c)
		case c.Generated != "" || c.Identity == "always":
			fail(generatedAlways, "column %q can only be updated to DEFAULT", c.Name)
		}
		row[i] = w.stored(o, c).expr
	}
	w.set = seen
	return row
}

// assigned binds the value in a SET clause, which may be one of a row's or a subquery's.
func (s *scope) assigned(node *pg.Node) (o operand, isDefault bool) {
	multiple := node.GetMultiAssignRef()
	if multiple == nil {
		if node.GetSetToDefault() != nil {
			return operand{}, true
		}
		return s.expr(node), false
	}
	expect := func(count int) int {
		if count != int(multiple.GetNcolumns()) {
			fail(sqlerr.SyntaxError, "number of columns does not match number of values")
		}
		return int(multiple.GetColno()) - 1
	}
	if row := multiple.GetSource().GetRowExpr(); row != nil {
		return s.assigned(row.GetArgs()[expect(len(row.GetArgs()))])
	}
	refuseIf(multiple.GetSource().GetSubLink() == nil, "setting several columns from other than a row or a subquery")
	q := s.subquery(multiple.GetSource().GetSubLink())
	refuseIf(logical.SummarizeRel(q.Rel).Volatile, "setting several columns from a volatile subquery")
	return scalar(q.Rel, q.columns[expect(len(q.columns))].operand), false
}

// checks lists what a new row must pass.
func (w *writer) checks(command string) []plan.Check {
	var checks []plan.Check
	t, row := w.table, w.overRow(w.table, w.step.New)
	for _, c := range row.columns {
		i := t.ColumnIndex(c.name)
		given, generated := command == "INSERT" || slices.Contains(w.set, i), t.Columns[i].Generated != ""
		if generated {
			w.requireGenerator(t.Columns[i], given)
		}
		if given || generated {
			checks = append(checks, w.domainChecks(t.Columns[i].Domain, c.operand)...)
		}
	}
	checks = append(checks, w.policyChecks(w.step.New, command, withCheck, "")...)
	for _, check := range t.Checks {
		checks = append(checks, plan.Check{
			Holds: row.constraint(check),
			Err:   sqlerr.New(checkViolation, "new row for relation %q violates check constraint %q", t.Name, check.Name),
		})
	}
	return checks
}

// requireGenerator asks for the privileges on what computes a column, if the column is given or reads one that is set.
func (w *writer) requireGenerator(c *catalog.Column, computed bool) {
	row := w.overRow(w.table, w.step.New)
	for _, input := range row.columns {
		input.onUse = func() { computed = computed || slices.Contains(w.set, w.table.ColumnIndex(input.name)) }
	}
	defer func(constants []expr, outer *denial) { w.constants, w.denial = constants, outer }(w.constants, w.denial)
	outer, inner := w.denial, &denial{}
	w.denial = inner
	// Only its readers are told of an expression that is refused.
	_, _ = logical.Catch(func() operand { return row.boundBy(c.Bindings).expr(w.expression(c.Generated)) })
	if computed && onlyCalls(inner.err) {
		outer.add(inner.err)
	}
}

func (w *writer) policyChecks(row []*logical.Var, command string, clause func(*catalog.Policy) string, detail string) []plan.Check {
	if w.reader.Bypasses(w.table) {
		return nil
	}
	holds := w.policy(w.table, row, command, clause)
	if w.reads() {
		holds = logical.And(holds, w.policy(w.table, row, "SELECT", using))
	}
	err := sqlerr.New(sqlerr.InsufficientPrivilege, "new row violates row-level security policy%s for table %q", detail, w.table.Name)
	return []plan.Check{{Holds: holds, Err: err}}
}
