package bind

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// lookup finds the table or the view that a name stands for. reader is the role that is to read its rows, if any.
func (s *scope) lookup(name *pg.RangeVar, reader string) (*catalog.Table, *catalog.View) {
	refuseIf(name.GetCatalogname() != "", "a name that includes a database")
	if name.GetSchemaname() == "" {
		s.catalog.NoteSearch(name.GetRelname())
	}
	if s.followsServer(name.GetSchemaname()) {
		s.catalog.NoteServersPath(name.GetRelname(), reader)
		s.noteFailure("search_path")
	}
	for _, schema := range s.schemas(name.GetSchemaname()) {
		table, view := s.catalog.TableNamed(schema, name.GetRelname()), s.catalog.View(schema, name.GetRelname())
		if table != nil || view != nil {
			return table, view
		}
		switch other := s.catalog.Relation(schema, name.GetRelname()); {
		case other != nil && (other.Kind == "index" || other.Kind == "composite type"):
			fail(wrongObjectType, "cannot open the %s %s.%s", other.Kind, schema, other.Name)
		case other != nil:
			refuse("the %s %s.%s", other.Kind, schema, other.Name)
		case s.rules.Relations[resolve.Name{Schema: schema, Name: name.GetRelname()}]:
			refuse("the system relation %s.%s", schema, name.GetRelname())
		}
	}
	s.missingRelation(name.GetSchemaname(), name.GetRelname())
	fail(sqlerr.UndefinedTable, "relation %q does not exist", dotted(name.GetSchemaname(), name.GetRelname()))
	return nil, nil
}

func (s *scope) rangeVar(name *pg.RangeVar) source {
	if c := s.cteNamed(name); c != nil {
		return derived(s.readCTE(c, name), &entry{name: name.GetRelname()}, name.GetAlias())
	}
	table, view := s.lookup(name, s.reader.Name)
	if view != nil {
		return derived(s.view(view), &entry{name: view.Name, schema: view.Schema, rowType: view.Schema + "." + view.Name}, name.GetAlias())
	}
	s.requireAny("table", &table.Object, table.Columns)
	rel, row := s.rowsOf(table, name.GetInh())
	e := s.tableEntry(table, row, name.GetAlias())
	e.scan, _ = rel.(*logical.Scan)
	if e.hasHeirs() {
		e.present = nil
	}
	return source{rel: rel, namespace: e.namespace()}
}

// hasHeirs reports whether a table's entry has rows of tables that inherit from it. Unlike a
// partition's, those need not keep its constraints.
func (e *entry) hasHeirs() bool {
	return e.scan == nil && !e.table.Partitioned && len(e.table.Children) > 0
}

// requireAny checks the privilege that even count(*) takes.
func (s *scope) requireAny(kind string, o *catalog.Object, columns []*catalog.Column) {
	if s.reader.May("SELECT", o) {
		return
	}
	var readable []string
	for _, c := range columns {
		if !c.Dropped && s.reader.MayColumn("SELECT", o, c) {
			readable = append(readable, c.Name)
		}
	}
	if readable == nil { // The grant of any column would do.
		s.catalog.NoteWholeRow(o.Name)
	} else {
		s.grantedColumns = append(s.grantedColumns, readable)
	}
	s.require(readable != nil, kind, o.Name)
}

func newRow(t *catalog.Table) []*logical.Var {
	return logical.Each(t.Columns, func(c *catalog.Column) *logical.Var { return &logical.Var{Name: c.Name} })
}

func (b *Binder) newScan(t *catalog.Table) *logical.Scan {
	if t.Unsupported != "" && !b.isDenied() {
		refuseFor("table "+t.Name, t.Unsupported)
	}
	b.budget.Spend(8 + len(t.Columns)/4)
	return &logical.Scan{Table: b.asScanned(t), Vars: newRow(t), Current: b.own.isCurrent()}
}

// isDenied reports whether the text in hand lacks a privilege. Nodes hold nothing that no client may read, and its query gets PostgreSQL's own error.
func (b *Binder) isDenied() bool {
	err := b.denial.standing()
	return err != nil && !onlyCalls(err)
}

func (b *Binder) refuseUnheld(t *catalog.Table, c *catalog.Column) {
	if !b.isDenied() && !b.AllHeld {
		b.MetUnheld = true
		refuseFor(fmt.Sprintf("column %s of table %s", c.Name, t.Name),
			"nodes do not hold it, since fanlight setup --leave-out names it, or none of the reading node's --roles can reach it")
	}
}

// refuseFor refuses an object if the catalog gives a reason to.
func refuseFor(object, reason string) {
	if reason != "" {
		fail(sqlerr.FeatureNotSupported, "%s is not supported: %s", object, reason)
	}
}

// rowsOf reads the rows of a table that the reader may see, with those of its descendants.
func (s *scope) rowsOf(t *catalog.Table, descendants bool) (logical.Rel, []*logical.Var) {
	if scanned := s.asOneScan(t, descendants); scanned != nil {
		scan := s.newScan(scanned)
		s.markSecrets(t, scan.Vars)
		s.hideKey(t, scan, scan.Vars)
		s.secure(scan, t, scan.Vars, "SELECT")
		return scan, scan.Vars
	}
	union := &logical.Union{Vars: s.newScan(t).Vars, OneTable: true}
	s.markSecrets(t, union.Vars)
	for _, v := range union.Vars {
		if s.encloses() {
			v.Hidden = &logical.Hidden{Veil: s.enclosure.veil(t.ID).Veil}
		}
	}
	listed := map[*catalog.Table]bool{}
	for family := []*catalog.Table{t}; len(family) > 0; family = family[1:] {
		member := family[0]
		for _, id := range member.Children {
			child := s.catalog.Table(id)
			refuseIf(child == nil, "table "+t.Name+", with a partition that is not published,")
			if descendants && !listed[child] {
				family, listed[child] = append(family, child), true
			}
		}
		if member.Partitioned {
			continue
		}
		refuseIf(!generatesAlike(t, member), "table "+t.Name+", whose child "+member.Name+" generates a column in another way,")
		scan := s.newScan(member)
		// A dropped column has no match, and is never read.
		row := logical.Each(t.Columns, func(c *catalog.Column) *logical.Var { return scan.Vars[max(member.ColumnIndex(c.Name), 0)] })
		s.markSecrets(t, row)
		s.hideKey(t, scan, row)
		s.secure(scan, t, row, "SELECT")
		union.Branches = append(union.Branches, logical.Branch{Rel: scan, Exprs: logical.Exprs(row)})
	}
	if len(union.Branches) == 0 {
		return &logical.Values{Vars: union.Vars}, union.Vars
	}
	return union, union.Vars
}

// asOneScan gives the table that has all those rows, or nil if they take a union.
func (s *scope) asOneScan(t *catalog.Table, descendants bool) *catalog.Table {
	switch {
	case t.Partitioned && descendants:
		return s.catalog.AsOne(t)
	case t.Partitioned, descendants && len(t.Children) > 0:
		return nil
	}
	return t
}

func generatesAlike(parent, child *catalog.Table) bool {
	return !slices.ContainsFunc(parent.Columns, func(c *catalog.Column) bool {
		i := child.ColumnIndex(c.Name)
		return i >= 0 && child.Columns[i].Generated != c.Generated
	})
}

// rowEntry names the columns of a table's row, for text that needs no privilege to read them.
func (s *scope) rowEntry(t *catalog.Table, row []*logical.Var) *entry {
	e := &entry{name: t.Name, schema: t.Schema, rowType: t.Schema + "." + t.Name, table: t, row: row}
	var generated []*column
	for i, c := range t.Columns {
		if c.Dropped {
			continue
		}
		named := &column{name: c.Name, operand: operand{expr: s.cell(t, row, i), typ: c.Type, domain: c.Domain, collation: c.Collation}}
		named.onUse = func() { s.catalog.NoteColumn(c.Name) }
		e.columns = append(e.columns, named)
		switch {
		case c.Unheld:
			named.onUse = func() { s.catalog.NoteColumn(c.Name); s.refuseUnheld(t, c) }
		case c.Generated != "":
			generated = append(generated, named)
		case c.NotNull && e.present == nil:
			s.catalog.NoteColumn(c.Name) // A new one may have been NULL at first.
			e.present = row[i]
		}
	}
	for _, c := range generated {
		s.generate(e, c)
	}
	return e
}

// generate computes a generated column. If that is refused, so are only the queries that read it.
func (s *scope) generate(e *entry, c *column) {
	text := s.storedText().seeing(e.namespace(), "column generation expressions")
	defer func(constants []expr) { s.constants = constants }(s.constants)
	defer s.restoreMutable(s.mutable)
	computed, err := logical.Catch(func() operand {
		defer func(outer *denial) { s.denial = outer }(s.denial)
		s.denial = &denial{waived: true} // Reading the column takes no privilege on what computes it.
		return inside(s.Binder, "generated column "+c.name, func() operand {
			definition := e.table.Columns[e.table.ColumnIndex(c.name)]
			if definition.Unsupported != "" {
				fail(sqlerr.FeatureNotSupported, "the value is not known: %s", definition.Unsupported)
			}
			s.styledBy, s.zonesUsed = 0, nil
			result := text.assign(text.boundBy(definition.Bindings).expr(s.expression(definition.Generated)), c.typ, "the column")
			s.checkStored(e.table, c.name)
			return result
		})
	})
	if err != nil {
		// PostgreSQL has accepted the expression, so whatever is wrong with it is a limit of the planner.
		c.onUse = func() { fail(sqlerr.FeatureNotSupported, "%s", err) }
	} else if c.expr = computed.expr; s.forSubscriber() && s.reuse(1, c.expr).Reads.HasSecret() {
		c.expr = s.withholdValue(computed)
	}
}

// overRow is the scope of a table's policies, constraints and indexes.
func (s *scope) overRow(t *catalog.Table, row []*logical.Var) *scope {
	return s.storedText().seeing(s.rowEntry(t, row).namespace(), "policy expressions and constraints")
}

// tableEntry is rowEntry for text that needs the privilege on each column that it reads.
func (s *scope) tableEntry(t *catalog.Table, row []*logical.Var, alias *pg.Alias) *entry {
	e, denial := s.rowEntry(t, row), s.denial
	for _, c := range e.columns {
		definition, use := t.Columns[t.ColumnIndex(c.name)], c.onUse
		c.onUse = func() {
			denial.require(s.reader.MayColumn("SELECT", &t.Object, definition), "table", t.Name)
			use()
			e.read = true
		}
	}
	if len(alias.GetColnames()) > 0 { // They go by place.
		s.noteWholeRows(e)
	}
	e.rename(alias)
	return e
}

// secure adds to a scan the conditions under which a command sees a row of t.
func (s *scope) secure(scan *logical.Scan, t *catalog.Table, row []*logical.Var, command string) {
	if s.reader.Bypasses(t) {
		return
	}
	s.noteFailure("row_security")
	if s.unfiltered {
		fail(sqlerr.InsufficientPrivilege, "query would be affected by row-level security policy for table %q", t.Name)
	}
	conditions := []expr{s.policy(t, row, command, using)}
	if scan.Policy != nil {
		conditions = append(conditions, scan.Policy)
	}
	scan.Policy = logical.And(conditions...)
	scan.As += fmt.Sprintf("%s %d as %q by %q%s;", command, t.ID, s.reader.Name, s.user.Name, s.settings.changes())
	if scan.Policy == logical.True {
		scan.Policy = nil
	}
}

func using(p *catalog.Policy) string { return p.Using }

func withCheck(p *catalog.Policy) string {
	if p.WithCheck != "" {
		return p.WithCheck
	}
	return p.Using
}

// policy combines one clause of the policies for a command: every restrictive one, and any
// permissive one. Those without subqueries come first, as they are the cheapest.
func (s *scope) policy(t *catalog.Table, row []*logical.Var, command string, clause func(*catalog.Policy) string) expr {
	text := s.overRow(t, row)
	text.reentered = slices.Contains(s.expanding, t)
	text.expanding = append(slices.Clip(s.expanding), t)
	policies := slices.DeleteFunc(s.reader.Policies(t, command), func(p *catalog.Policy) bool { return clause(p) == "" })
	if !slices.ContainsFunc(policies, func(p *catalog.Policy) bool { return !p.Restrictive }) {
		return logical.False
	}
	var restrictive []expr
	var permissive []permission
	for _, p := range policies {
		if p.Unsupported != "" {
			refuseFor(fmt.Sprintf("policy %q on table %s", p.Name, t.Name), p.Unsupported)
		}
		if applied := (plan.TablePolicy{Table: t, Policy: p}); !slices.Contains(s.policies, applied) {
			s.policies = append(s.policies, applied)
		}
		condition := func() expr {
			return inside(s.Binder, fmt.Sprintf("policy %q on table %s", p.Name, t.Name), func() expr {
				return logical.Truth(text.boundBy(p.Bindings).condition(s.expression(clause(p)), "POLICY"))
			})
		}
		if p.Restrictive {
			restrictive = append(restrictive, condition())
			continue
		}
		one, before := permission{name: p.Name}, s.varying
		one.denied = s.apart(func() { one.constants = s.withheld(func() { one.expr = condition() }) })
		one.constant = s.varying == before
		if one.denied != nil && !onlyCalls(one.denied) {
			one.expr, one.constants = logical.False, nil
		}
		permissive = append(permissive, one)
	}
	return logical.And(cheapFirst(append(restrictive, s.permitted(permissive)))...)
}

// permission is the condition of a permissive policy.
type permission struct {
	name string
	arm
}

// permitted is true if any permission is. PostgreSQL folds them from the last name to the first, and drops all
// others once it comes to one that is always true.
func (s *scope) permitted(all []permission) expr {
	var denied denial
	for _, p := range slices.SortedFunc(slices.Values(all), func(a, b permission) int { return strings.Compare(b.name, a.name) }) {
		if s.computed(p.operand); p.denied == nil && s.is(p.arm, value.Value.IsTrue) {
			return logical.True
		}
		denied.add(p.denied)
	}
	s.denial.add(denied.err)
	return logical.Or(cheapFirst(logical.Each(all, func(p permission) expr { return p.expr }))...)
}

func cheapFirst(conditions []expr) []expr {
	var cheap, costly []expr
	for _, e := range conditions {
		if logical.Summarize(e).Subquery {
			costly = append(costly, e)
		} else {
			cheap = append(cheap, e)
		}
	}
	return append(cheap, costly...)
}

func (s *scope) view(v *catalog.View) *query {
	s.requireAny("view", &v.Object, v.Columns)
	refuseFor("view "+v.Name, v.Unsupported)
	body := s.storedText().boundBy(v.Bindings)
	body.reader = s.user
	if !v.SecurityInvoker {
		body.reader = s.owner(&v.Object, "view")
	}
	enclosure := s.encloseView(body, v)
	q := inside(s.Binder, "view "+v.Name, func() *query {
		return body.checked(body.prunable(s.viewQuery(v)), volatileColumn)
	})
	if v.SecurityBarrier {
		q.Rel = fenced(q.Rel)
	} else if s.hidesFromSubscriber(body.reader) {
		q.Rel, s.viewBarriers = logical.AsView(q.Rel), true
	}
	readable := func(i int) bool { return i < len(v.Columns) && s.reader.MayColumn("SELECT", &v.Object, v.Columns[i]) }
	if s.hidesFromSubscriber(body.reader) {
		withholdInColumns(q)
		s.withholdColumns(q, readable)
	}
	// A * in the view's text does not take in columns that were added to its table later.
	q.columns = q.columns[:min(len(v.Columns), len(q.columns))]
	denial := s.denial
	var shown []expr
	for i, c := range q.columns {
		granted := s.reader.MayColumn("SELECT", &v.Object, v.Columns[i])
		if granted {
			shown = append(shown, c.expr)
		}
		q.columns[i] = &column{name: v.Columns[i].Name, operand: s.masked(granted, c.operand), onUse: func() {
			c.demand()
			denial.require(granted, "view", v.Name)
		}}
	}
	s.close(enclosure, q, shown)
	return q
}

// hidesFromSubscriber reports whether text that reads with these rights may withhold rows from a subscriber. Even a
// plain view then needs a barrier. PostgreSQL has none there, but its users do not all send SQL. A policy's errors quote no value.
func (s *scope) hidesFromSubscriber(reader *catalog.Authority) bool {
	return s.forSubscriber() && reader.Name != s.options.Role
}

// forSubscriber reports whether the text in hand is part of a subscriber's query, and not of a policy.
func (s *scope) forSubscriber() bool {
	return (s.mode == Live || s.options.Subscriber) && !s.inPolicy && len(s.expanding) == 0
}

// viewQuery refuses what PostgreSQL prints and its grammar cannot read back, such as the values of CYCLE.
func (b *Binder) viewQuery(v *catalog.View) *pg.SelectStmt {
	node, err := logical.Catch(func() *pg.Node { return b.statement(v.Query) })
	if err != nil && sqlerr.From(err).Code == sqlerr.SyntaxError {
		refuse("a definition that cannot be read (%s)", sqlerr.From(err).Message)
	}
	return selectOf(logical.Must(node, err))
}

// refuseSystemColumn fails if a name is that of a column that every table has, and one is in sight.
func refuseSystemColumn(name string, entries ...*entry) {
	switch name {
	case "tableoid", "ctid", "xmin", "xmax", "cmin", "cmax":
		refuseIf(slices.ContainsFunc(entries, func(e *entry) bool { return e.table != nil }), "the system column "+name)
	}
}
