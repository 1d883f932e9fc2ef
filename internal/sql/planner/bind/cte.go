package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// cte is a query of a WITH clause. Each reference gets its own copy, so that conditions can be
// pushed into it, unless it writes, locks or is volatile.
type cte struct {
	definition *pg.CommonTableExpr
	// read makes a copy. It is nil until the query has been bound.
	read func() *query
	// references has the names in the text that read the query. One may be bound several times.
	references map[*pg.RangeVar]bool
	// denial is that of the part that has the WITH clause.
	denial *denial
	// denied and columns are the first copy's. Each column has its own privileges.
	denied  error
	columns []*column
	// define binds the query. It is nil once that has begun.
	define func()
}

// with is a level below s that has the queries of a WITH clause. Each sees those before it, or all
// of them under RECURSIVE.
func (s *scope) with(clause *pg.WithClause) *scope {
	var all []*cte
	for _, node := range clause.GetCtes() {
		c := &cte{definition: node.GetCommonTableExpr(), references: map[*pg.RangeVar]bool{}, denial: s.denial}
		name := c.definition.GetCtename()
		s.budget.Spend(len(all) / 8)
		if slices.ContainsFunc(all, func(other *cte) bool { return other.definition.GetCtename() == name }) {
			fail(duplicateAlias, "WITH query name %q specified more than once", name)
		}
		visible := s
		c.define = func() {
			c.define = nil
			if clause.GetRecursive() {
				visible = s
			}
			c.read = visible.define(c, clause.GetRecursive())
		}
		all, s = append(all, c), s.child()
		s.cte = c
	}
	for _, c := range all {
		if c.define != nil {
			c.define()
		}
	}
	return s.child()
}

func (s *scope) define(c *cte, recursive bool) func() *query {
	definition := c.definition
	if definition.GetCtequery().GetSelectStmt() == nil {
		step, columns := s.write(definition.GetCtequery())
		read := s.output(step, &query{columns: columns})
		return func() *query {
			refuseIf(columns == nil, "reading a WITH query that has no RETURNING clause")
			return read()
		}
	}
	// A query that nothing reads takes no privileges, so the first copy's denial waits for a reader.
	steps, calls, current, configures := len(s.steps), s.volatileCalls, s.own.scans, s.own.configures
	var first *query
	var constants []expr
	c.denied = s.apart(func() { constants = s.withheld(func() { first = s.withQuery(definition, recursive, s.prunable) }) })
	if !onlyCalls(c.denied) {
		s.unread.add(c.denied)
	}
	c.columns = slices.Clone(first.columns)
	renameColumns(definition.GetCtename(), first.columns, definition.GetAliascolnames())
	volatile := logical.SummarizeRel(first.Rel).Volatile
	// An INSERT takes such rows one by one, so each call sees the writes before it.
	lazy := s.own.scans > current && s.own.isOnlySource(definition.GetCtename())
	if len(s.steps) > steps || volatile && s.mode == Writing && !lazy {
		s.denial.add(c.denied)
		s.useAll(first.columns)
		s.own.configures = configures // The step has ended when the next one reads its settings.
		return s.keep(first)
	}
	hint := definition.GetCtematerialized()
	materialized := hint == pg.CTEMaterialize_CTEMaterializeAlways || s.volatileCalls > calls
	return func() *query {
		q := first
		s.constants = append(s.constants, constants...)
		first = nil
		if q == nil {
			refuseIf(volatile, "reading a volatile WITH query twice")
			q, materialized = s.withQuery(definition, recursive, s.query), materialized || hint != pg.CTEMaterialize_CTEMaterializeNever
		} else {
			s.denial.add(c.denied)
		}
		if !materialized {
			return s.checked(q, volatileColumn)
		}
		q = s.whole(q)
		q.Rel = fenced(q.Rel)
		return q
	}
}

func (s *scope) cteNamed(name *pg.RangeVar) *cte {
	for level := s; level != nil && name.GetSchemaname() == ""; level = level.parent {
		if level.cte != nil && level.cte.definition.GetCtename() == name.GetRelname() {
			return level.cte
		}
	}
	return nil
}

// plannedAlone reports whether PostgreSQL plans the query with its WITH clause, and not where it is read.
// It then takes its privileges even if each reference is dropped.
func (c *cte) plannedAlone() bool {
	hint := c.definition.GetCtematerialized()
	return hint == pg.CTEMaterialize_CTEMaterializeAlways || len(c.references) > 1 && hint != pg.CTEMaterialize_CTEMaterializeNever
}

func (s *scope) readCTE(c *cte, reference *pg.RangeVar) *query {
	if c.define != nil {
		c.define()
	}
	refuseIf(c.read == nil, "mutual recursion between WITH queries")
	c.references[reference] = true
	if c.plannedAlone() {
		c.denial.add(s.apart(func() {
			s.denial.add(c.denied)
			for _, column := range c.columns {
				column.demand()
			}
		}))
	}
	q := c.read()
	renameColumns(c.definition.GetCtename(), q.columns, c.definition.GetAliascolnames())
	return q
}

// keep computes a query once, in a step of its own.
func (s *scope) keep(q *query) func() *query {
	return s.output(s.addStep(&logical.Step{Action: plan.Keep, Source: q.Rel, Order: q.Order}, q), q)
}

// addStep adds a step that returns the columns of q.
func (s *scope) addStep(step *logical.Step, q *query) *logical.Step {
	step.Returning = exprsOf(q.columns)
	reads := logical.Summarize(&logical.Subquery{Rel: step.Source}).Reads.With(step.Returning...)
	refuseIf(!reads.Within(logical.SetOf(slices.Concat(step.Source.Exposed(), step.Target, step.New))), "a write or a lock in a correlated subquery")
	s.steps = append(s.steps, step)
	return step
}

// output gives a step a table for its rows, which are q's columns in q's order. It returns the
// function that reads the table.
func (s *scope) output(step *logical.Step, q *query) func() *query {
	step.Output, step.Unread = plan.FirstStepTable+catalog.TableID(slices.Index(s.steps, step)), true
	step.Returning = append(step.Returning, logical.Keys(q.Order)...)
	table := &catalog.Table{ID: step.Output, Columns: logical.Each(step.Returning, func(expr) *catalog.Column { return &catalog.Column{} })}
	return func() *query {
		step.Unread = false
		scan := s.newScan(table)
		rows := &query{}
		rows.Rel, rows.Sorted = scan, q.Sorted
		for i, c := range q.columns {
			rows.columns = append(rows.columns, &column{name: c.name, operand: c.as(scan.Vars[i])})
		}
		for i, key := range q.Order {
			key.Expr = scan.Vars[len(q.columns)+i]
			rows.Order = append(rows.Order, key)
		}
		return rows
	}
}

var strengths = map[pg.LockClauseStrength]plan.Strength{
	pg.LockClauseStrength_LCS_FORUPDATE: plan.ForUpdate, pg.LockClauseStrength_LCS_FORNOKEYUPDATE: plan.ForNoKeyUpdate,
	pg.LockClauseStrength_LCS_FORSHARE: plan.ForShare, pg.LockClauseStrength_LCS_FORKEYSHARE: plan.ForKeyShare,
}

// lock makes a SELECT with a locking clause a step, which also applies its LIMIT and OFFSET.
func (s *selection) lock(q *query, count, offset expr) *query {
	refuseIf(s.mode != Writing || !s.fromUser, "FOR UPDATE or FOR SHARE")
	clauses := s.stmt.GetLockingClause()
	clause, locked := clauses[0].GetLockingClause(), s.entries
	if len(clause.GetLockedRels()) > 0 {
		locked = logical.Each(clause.GetLockedRels(), func(n *pg.Node) *entry { return s.mustEntry([]string{n.GetRangeVar().GetRelname()}) })
	}
	refuseIf(len(clauses) > 1 || len(locked) != 1, "locking other than one table, which FOR UPDATE OF can name,")
	e, rows := locked[0], logical.Join(q.Rel)
	refuseIf(e.scan == nil || !slices.Contains(rows.Items, logical.Item{Rel: e.scan}), "locking rows that are grouped, padded or not a table's")
	s.require(slices.ContainsFunc(e.table.Columns, func(c *catalog.Column) bool { return s.reader.MayColumn("UPDATE", &e.table.Object, c) }), "table", e.table.Name)
	s.secure(e.scan, e.table, e.row, "UPDATE")
	for _, c := range q.columns {
		c.operand = s.resolve(c.operand)
	}
	wait := clause.GetWaitPolicy()
	step := &logical.Step{
		Action: plan.Lock, Table: e.table, Source: rows, Order: q.Order, Target: e.row, Recheck: recheck(e.scan, rows.Where...),
		Locking: &plan.Locking{
			SkipLocked: wait == pg.LockWaitPolicy_LockWaitSkip, NoWait: wait == pg.LockWaitPolicy_LockWaitError, Count: count, Offset: offset,
			Strength: strengths[clause.GetStrength()], SortKeys: len(q.Order),
		},
	}
	step.Joined = s.joinedColumns(e.row, rows)
	if s.stmt != s.root && s.own.scans > 0 && logical.Summarize(exprsOf(q.columns)...).Volatile { // Each call is to see the rows written before it.
		step.Locking.Late = true
		return s.computedLater(q, step)
	}
	return s.output(s.addStep(step, q), q)()
}
