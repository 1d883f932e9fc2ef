package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// context is whose text is being bound, and with what rights.
type context struct {
	// user is current_user. The reader is the role whose grants and policies apply to tables,
	// which inside a view is the view's owner.
	user, reader *catalog.Authority
	path         []string
	// qualifier is the schema that the operator or function being applied was named with.
	qualifier string
	// implied is set for an operator that stored text does not show.
	implied bool
	// bindings is what the names of stored text were resolved to, if that is known.
	bindings *catalog.Bindings
	// fromUser marks the statement's own text. Its literals become arguments.
	fromUser bool
	// stored marks text whose names PostgreSQL resolved when it was created, so that using it
	// takes no privilege on their schemas.
	stored bool
	// unfiltered is row_security = off, under which a table that has policies is an error.
	unfiltered bool
	// inPolicy marks the functions that a policy calls, and all that they use.
	inPolicy bool
	// enclosure is the one that the text is in, if any.
	enclosure *enclosure
	// routine is the function whose body this is.
	routine *routine
	// expanding lists the tables whose policies enclose this text. The last is reentered if it
	// appears twice, and its policies may then hold no subquery.
	expanding []*catalog.Table
	reentered bool
}

// scope is what names mean at one level of a query.
type scope struct {
	*Binder
	context
	parent *scope
	namespace
	cte *cte
	// clause names the place for errors, where it allows no aggregates or window functions.
	clause string
	// calls collects the aggregates and the like of a query that allows them.
	calls *calls
	// resolved counts the references to this level's columns.
	resolved int
	// setCalls counts the calls of set-returning functions at this level.
	setCalls int
	// volatileCalls counts those of functions that are declared volatile, at this level and below.
	volatileCalls int
	// ruledOut is set once an arm with a denied call has been dropped at this level.
	ruledOut bool
	// standIns is set for a query with GROUP BY.
	standIns *standIns
	// outputName is that of the only OUT parameter of the function that was last called at this level.
	outputName string
}

// namespace is the relations of a FROM clause.
type namespace struct {
	entries []*entry
	// columns are those that * stands for, and that need no qualifier.
	columns []*column
}

// entry is a relation that has a name.
type entry struct {
	name, schema string
	// rowType is its qualified name.
	rowType string
	// fields has the names that a whole row keeps, if an alias renamed the columns.
	fields  []string
	columns []*column
	// present is not NULL unless an outer join padded the row. It is nil if nothing is known yet.
	present  expr
	nullable bool
	// scalar marks a function's only result, which the entry's own name also stands for.
	scalar bool
	// relabeled is set if its alias names columns.
	relabeled bool
	// merged marks the alias of a USING clause, whose columns are those of other entries.
	merged bool
	// hidden has the relations of a join, if this is its alias.
	hidden []*entry
	// function is set for a call of the application's set function.
	function *catalog.Function
	// These are set for a table.
	table *catalog.Table
	row   []*logical.Var
	scan  *logical.Scan
	// read is set once a column is used. A write then needs the SELECT policies too.
	read bool
}

// column is a named value.
type column struct {
	name string
	operand
	// onUse checks the privilege to read the column.
	onUse func()
	// These mark an item of a select list that calls a function which is declared volatile, or which returns a set.
	volatile, expands bool
	// untyped marks a field of ROW that is a bare literal. It is held as text.
	untyped bool
	// eitherSide marks a column that FULL JOIN merges.
	eitherSide bool
	// remerged marks one that USING makes of such a column.
	remerged bool
	// phrase is the text of an item of a select list.
	phrase *phrase
}

func (s *scope) noteVolatile() {
	for level := s; level != nil; level = level.parent {
		level.volatileCalls++
	}
}

func (b *Binder) use(c *column) operand {
	c.demand()
	b.reuse(1, c.expr)
	return c.operand
}

func exprsOf(columns []*column) []expr {
	return logical.Each(columns, func(c *column) expr { return c.expr })
}

func (s *scope) child() *scope { return &scope{Binder: s.Binder, context: s.context, parent: s} }

// seeing is a level below s in which only the given relations are visible.
func (s *scope) seeing(names namespace, clause string) *scope {
	inner := s.child()
	inner.namespace, inner.clause = names, clause
	return inner
}

// boundBy is the scope of stored text whose names PostgreSQL has resolved.
func (s *scope) boundBy(bindings *catalog.Bindings) *scope {
	inner := *s
	inner.bindings = bindings
	return &inner
}

// storedText is the scope of a policy, view, default or constraint.
func (s *scope) storedText() *scope {
	return &scope{Binder: s.Binder, context: context{user: s.user, reader: s.reader, path: s.path, stored: true, expanding: s.expanding, unfiltered: s.unfiltered, inPolicy: s.inPolicy, enclosure: s.enclosure}}
}

func (n namespace) and(other namespace) namespace {
	for _, e := range other.entries {
		if e.name != "" && slices.ContainsFunc(n.entries, func(old *entry) bool {
			return old.name == e.name && (old.schema == e.schema || old.schema == "" || e.schema == "")
		}) {
			fail(duplicateAlias, "table name %q specified more than once", e.name)
		}
	}
	return n.beside(other)
}

// beside is what a lateral item sees. Its names may repeat, since an alias around it may yet hide them.
func (n namespace) beside(other namespace) namespace {
	return namespace{entries: slices.Concat(n.entries, other.entries), columns: slices.Concat(n.columns, other.columns)}
}

func (e *entry) namespace() namespace { return namespace{entries: []*entry{e}, columns: e.columns} }

// withHidden adds the relations that the alias of a join hides.
func withHidden(entries []*entry) []*entry {
	all := slices.Clip(entries)
	for _, e := range entries {
		all = append(all, withHidden(e.hidden)...)
	}
	return all
}

func findColumn(columns []*column, name string) *column {
	var found *column
	for _, c := range columns {
		if c.name == name {
			if found != nil {
				fail(ambiguousColumn, "column reference %q is ambiguous", name)
			}
			found = c
		}
	}
	return found
}

// lookUpColumn is findColumn among the columns of relations, which a migration can add to.
func (b *Binder) lookUpColumn(columns []*column, name string) *column {
	b.catalog.NoteColumn(name)
	return findColumn(columns, name)
}

// noteWholeRows records that any new column of some relations could matter.
func (b *Binder) noteWholeRows(entries ...*entry) {
	for _, e := range withHidden(entries) {
		if e.table != nil {
			b.catalog.NoteWholeRow(e.table.Name)
		}
	}
}

func (s *scope) columnNamed(name string) *column {
	for level := s; level != nil; level = level.parent {
		s.budget.Spend(len(level.columns) / 64)
		if c := s.lookUpColumn(level.columns, name); c != nil {
			level.resolved++
			return c
		}
		refuseSystemColumn(name, level.entries...)
	}
	return nil
}

// entryNamed finds a relation by its name, or by its schema and name.
func (s *scope) entryNamed(qualifier []string) *entry {
	schema, name := qualified(qualifier)
	for level := s; level != nil; level = level.parent {
		matches := func(e *entry) bool { return e.name == name && (schema == "" || e.schema == schema) }
		if i := slices.IndexFunc(level.entries, matches); i >= 0 {
			if slices.ContainsFunc(level.entries[i+1:], matches) {
				fail(ambiguousAlias, "table reference %q is ambiguous", name)
			}
			level.resolved++
			return level.entries[i]
		}
	}
	return nil
}

func (s *scope) mustEntry(qualifier []string) *entry {
	e := s.entryNamed(qualifier)
	if e == nil {
		name := qualifier[len(qualifier)-1]
		for level := s; level != nil && s.printed(); level = level.parent { // PostgreSQL 18 prints some that are not valid SQL.
			hidden := slices.ContainsFunc(withHidden(level.entries), func(e *entry) bool { return e.name == name })
			refuseIf(hidden, "a stored definition that aggregates or groups over a join's alias")
		}
		fail(sqlerr.UndefinedTable, "missing FROM-clause entry for table %q", name)
	}
	return e
}

func isStar(ref *pg.ColumnRef) bool {
	fields := ref.GetFields()
	return len(fields) > 0 && fields[len(fields)-1].GetAStar() != nil
}

func (s *scope) columnRef(ref *pg.ColumnRef) operand {
	parts := names(ref.GetFields())
	qualifier, name := parts[:len(parts)-1], parts[len(parts)-1]
	if isStar(ref) {
		if row := s.routine.variable(qualifier); row != nil && row.typ == recordType && s.prefersVariable(qualifier, s.entryNamed(qualifier) != nil) {
			return s.use(row)
		}
		return s.wholeRow(s.mustEntry(qualifier))
	}
	if variable := s.variableRef(parts); variable != nil {
		if taken := s.routine.conflicts != useVariable && s.namesColumn(qualifier, name); !taken || s.routine.conflicts != useColumn {
			o := variable()
			s.prefersVariable(parts, taken)
			return o
		}
	}
	if len(qualifier) == 0 {
		return s.bareName(name)
	}
	e := s.mustEntry(qualifier)
	if c := s.lookUpColumn(e.columns, name); c != nil {
		return s.useGrouped(c)
	}
	refuseSystemColumn(name, e)
	like := operand{expr: logical.Null, typ: recordType, rowType: e.rowType}
	if e.scalar {
		like = e.columns[0].operand
	}
	return s.computedField(name, like, func() operand { return s.wholeRow(e) }, strings.Join(parts, "."))
}

func (s *scope) namesColumn(qualifier []string, name string) bool {
	if len(qualifier) == 0 {
		return s.columnNamed(name) != nil || s.entryNamed([]string{name}) != nil
	}
	e := s.entryNamed(qualifier)
	return e != nil && s.lookUpColumn(e.columns, name) != nil
}

// prefersVariable reports whether a variable's name stands for it, given that a column or a table may have it too.
func (s *scope) prefersVariable(parts []string, taken bool) bool {
	if taken && s.routine.conflicts != useColumn && s.routine.conflicts != useVariable {
		fail(ambiguousColumn, "column reference %q is ambiguous: it could also be a PL/pgSQL variable", strings.Join(parts, "."))
	}
	return !taken || s.routine.conflicts == useVariable
}

func (s *scope) bareName(name string) operand {
	if c := s.columnNamed(name); c != nil {
		return s.useGrouped(c)
	}
	e := s.entryNamed([]string{name})
	if e == nil {
		fail(sqlerr.UndefinedColumn, "column %q does not exist", name)
	}
	return s.wholeRow(e)
}

// starred lists the columns that * or name.* stands for.
func (s *scope) starred(ref *pg.ColumnRef) []*column {
	columns, entries := s.columns, s.entries
	qualifier := names(ref.GetFields()[:len(ref.GetFields())-1])
	switch row := s.routine.variable(qualifier); {
	case row != nil && (row.typ == recordType || row.typ.Composite) && s.prefersVariable(qualifier, s.entryNamed(qualifier) != nil):
		refuseIf(s.assignedRow(row).shape == nil || row.rowType == "", "expanding a record variable with *")
		return s.expand(row.operand)
	case len(qualifier) > 0:
		entries = []*entry{s.mustEntry(qualifier)}
		columns = entries[0].columns
	case len(s.entries) == 0:
		fail(sqlerr.SyntaxError, "SELECT * with no tables specified is not valid")
	}
	s.noteWholeRows(entries...)
	return columns
}

func (b *Binder) used(c *column) *column { return &column{name: c.name, operand: b.use(c)} }

func (b *Binder) useAll(columns []*column) []*column { return logical.Each(columns, b.used) }

func (s *scope) wholeRow(e *entry) operand {
	if e.scalar {
		s.noteColumn(e.columns[0])
		return s.use(e.columns[0])
	}
	s.noteWholeRows(e)
	fields := s.useAll(e.columns)
	s.computeAll(fields)
	for i, name := range s.fieldNames(e) {
		fields[i].name = name
	}
	s.refuseOutdatedRow(e)
	row := record(fields)
	row.listed = true
	// A USING alias stands for ROW of its columns, which no outer join makes NULL. Before version 16, so does a join's alias.
	spelledOut := e.merged || e.hidden != nil && s.catalog.Release != 0 && s.catalog.Release < 16
	row.rowType = e.rowType
	if e.nullable && !spelledOut {
		row.expr = logical.If(&plan.IsNull{Value: e.present}, logical.Null, row.expr)
	}
	s.noteRow(e, row)
	return row
}

func (s *scope) paramRef(number int) operand {
	const maxParams = 1<<16 - 1
	switch {
	case s.routine != nil && number >= 1 && number <= s.routine.parameters:
		return s.use(s.routine.variables[number-1])
	case !s.fromUser || number < 1 || number > maxParams:
		fail(undefinedParameter, "there is no parameter $%d", number)
	}
	for len(s.params) < number {
		s.params = append(s.params, value.Of(value.BaseUnknown))
	}
	return s.toDomain(s.paramValue(number-1), "", s.paramDomains[number-1])
}

// paramValue is a parameter, as the base type of its domain if it has one.
func (s *scope) paramValue(index int) operand {
	o := operand{expr: &plan.Param{Index: index}, typ: s.params[index]}
	if written := s.paramDomains[index]; written != "" {
		domain, array := s.domainOf(written)
		t := domain.Type
		t.Array = t.Array || array
		return s.coerce(s.canonicalParam(o), t, builtin.Implicit)
	}
	return s.canonicalParam(o)
}

func names(nodes []*pg.Node) []string {
	return logical.Each(nodes, func(n *pg.Node) string { return n.GetString_().GetSval() })
}

func qualified(parts []string) (schema, name string) {
	refuseIf(len(parts) > 2, "a name that includes a database")
	if len(parts) == 2 {
		schema = parts[0]
	}
	return schema, parts[len(parts)-1]
}

// expression parses an expression from the catalog. A policy is bound for each use of its table.
func (b *Binder) expression(sql string) *pg.Node {
	if b.parsed[sql] == nil {
		b.parsed[sql] = vetted(logical.Must(parse.Expression(sql)))
	}
	return b.parsed[sql]
}

// statement parses the one statement of a view or a function.
func (b *Binder) statement(sql string) *pg.Node {
	key := ";" + sql
	if b.parsed[key] == nil {
		stmts := logical.Must(parse.Script(sql))
		refuseIf(len(stmts) != 1, "a body with several statements")
		b.parsed[key] = vetted(stmts[0].GetStmt())
	}
	return b.parsed[key]
}
