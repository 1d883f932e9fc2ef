package bind

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	noDataFound   sqlerr.Code = "P0002"
	tooManyRows   sqlerr.Code = "P0003"
	caseNotFound  sqlerr.Code = "20000"
	missingReturn sqlerr.Code = "2F005"
)

// interpreter turns a PL/pgSQL body without loops into one expression. A variable stands for the
// expression that was last assigned to it, and an IF becomes a CASE with the rest of the body in
// each branch.
type interpreter struct {
	*scope
	declarations []declaration
	// outputs numbers the variables that are OUT parameters.
	outputs []int
	// parts are the rows of each RETURN QUERY, and reached has the condition under which it is run.
	parts   []*query
	reached []expr
	// checks are what the statement in hand has computed.
	checks []expr
}

func (s *scope) procedure() expr { return (&interpreter{scope: s}).body() }

// setProcedure gives the rows of a body, which is run only if called is true.
func (s *scope) setProcedure(called expr) *query {
	in := &interpreter{scope: s}
	outcome := in.body()
	whenCalled := func(e expr) expr {
		if logical.Is(called, value.True) {
			return e
		}
		return logical.If(called, e, logical.False)
	}
	// A body that may fail is run before anything else can rule its rows out.
	fails := s.mayFail(outcome)
	for i, part := range in.parts {
		if guard := in.reached[i]; fails {
			s.reuse(1, outcome, called)
			part.Rel = logical.Filter(part.Rel, whenCalled(logical.After([]expr{outcome}, guard)))
		} else {
			part.Rel = logical.Filter(part.Rel, guard)
		}
	}
	sum := logical.Summarize(outcome, called)
	if !fails || !sum.Explicit && len(in.parts) > 0 {
		return in.allParts()
	}
	// It must fail even if there is no row.
	run := whenCalled(logical.Force(outcome))
	if len(sum.Reads) == 0 && len(in.parts) > 0 {
		q := in.allParts()
		q.Rel = logical.Join(&logical.Limit{Input: logical.Filter(&logical.Select{}, logical.Not(run))}, q.Rel)
		return q
	}
	// A join might leave out the rows that it reads first, so it is a part of its own that has no rows.
	none := &query{columns: in.resultColumns()}
	none.Rel = &logical.Limit{Input: logical.Filter(&logical.Select{}, run)}
	in.parts = append(in.parts, none)
	return in.allParts()
}

// allParts gives the rows of each RETURN QUERY in turn.
func (in *interpreter) allParts() *query {
	if len(in.parts) == 1 {
		return in.parts[0]
	}
	q := &query{columns: in.resultColumns()}
	union := &logical.Union{Vars: logical.NewVars(len(q.columns))}
	for i, c := range q.columns {
		c.expr = in.standFor(union.Vars[i], logical.Each(in.parts, func(part *query) expr { return part.columns[i].expr })...)
	}
	if q.Rel = union; len(in.parts) == 0 {
		q.Rel = &logical.Values{Vars: union.Vars}
	}
	for _, part := range in.parts {
		union.Branches = append(union.Branches, logical.Branch{Rel: part.Rel, Exprs: exprsOf(part.columns)})
	}
	q.Order = in.inTurn(union, in.parts)
	return q
}

func (in *interpreter) body() expr {
	f, returns := in.routine, "int"
	if f.ReturnsSet {
		returns = "SETOF int"
	}
	definition := fmt.Sprintf("CREATE FUNCTION %s(%s) RETURNS %s LANGUAGE plpgsql AS '%s'", quoted(f.Name), in.takeParameters(), returns, strings.ReplaceAll(f.Body, "'", "''"))
	in.budget.Spend(len(definition))
	tree := logical.Must(parse.Procedure(definition, f.Body))
	_, block := tree.Action.Unwrap()
	f.label, f.conflicts = block.Label, cmp.Or(tree.Conflicts, strings.ToLower(in.settingText("plpgsql.variable_conflict")))
	f.fields = &fieldTypes{seen: map[[2]string]value.Type{}}
	for _, variable := range tree.Variables[f.parameters:] {
		in.declare(variable)
	}
	return in.after(in.takeChecks(), in.run(append(block.Body, parse.Statement{"return": {}}), logical.True))
}

func (in *interpreter) takeChecks() (checks []expr) {
	checks, in.checks = in.checks, nil
	return checks
}

func (in *interpreter) evaluate(sql string) operand {
	stmt := in.statement("SELECT " + sql).GetSelectStmt()
	r := in.routine
	defer func() { r.generic = false }()
	r.generic = unread(stmt, "target_list", "limit_option", "op") == "" && !holds[*pg.SubLink](stmt)
	q := in.untypedQuery(stmt)
	if _, simple := conditionOf(q.Rel); !simple {
		refuseIf(logical.SummarizeRel(q.Rel).Volatile, "a volatile expression")
	}
	o := in.computed(onlyColumn(q))
	if len(stmt.GetFromClause()) > 0 || stmt.GetWhereClause() != nil {
		o = in.resolve(o)
	}
	return scalar(q.Rel, o)
}

// run gives the value that statements return. They are reached if guard is true.
func (in *interpreter) run(stmts []parse.Statement, guard expr) expr {
	defer func(r *routine) { in.routine = r }(in.routine)
	in.budget.Spend(8)
	kind, st := stmts[0].Unwrap()
	in.routine.fields.statement = fmt.Sprint(kind, st.Variable, cmp.Or(st.Cond.Expr.Query, st.Expr.Expr.Query, st.SQL.Expr.Query, st.Query.Expr.Query, st.Subject.Expr.Query))
	rest := stmts[1:]
	next := func() expr { return in.run(rest, guard) }
	ends := func(e expr) { next = func() expr { return e } }
	parts := len(in.parts)
	err := in.whenRun(func() {
		switch kind {
		case "block":
			rest = slices.Concat(st.Body, rest)
		case "case":
			rest = slices.Concat(in.choose(st), rest)
		case "if":
			condition := logical.Truth(in.convert(in.evaluate(cmp.Or(st.Cond.Expr.Query, st.Expr.Expr.Query)), boolean(nil)).expr)
			in.checks = nil // The branch evaluates it.
			next = func() expr { return in.branch(condition, st, rest, guard) }
		case "return":
			ends(in.result(st))
		case "raise":
			if e := in.raise(st); e != nil {
				ends(e)
			}
		default:
			in.step(kind, st, guard)
		}
	})
	if checks := in.takeChecks(); err == nil {
		return in.after(checks, next())
	}
	in.parts, in.reached = in.parts[:parts], in.reached[:parts]
	return logical.Raise(err)
}

func (in *interpreter) result(st parse.Parts) expr {
	result := in.scope.result()
	switch sql := st.Expr.Expr.Query; {
	case in.routine.ReturnsSet:
		return logical.Null
	case in.routine.returnsVoid():
		return void
	case len(in.outputs) == 1:
		return in.use(in.routine.variables[in.outputs[0]]).expr
	case len(in.outputs) > 1:
		for i, c := range result.shape {
			c.expr = in.use(in.routine.variables[in.outputs[i]]).expr
		}
		return record(result.shape).expr
	case sql == "":
		return logical.Raise(sqlerr.New(missingReturn, "control reached end of function without RETURN"))
	case result.typ != recordType:
		return in.convert(in.evaluate(sql), result).expr
	default:
		o := in.evaluate(sql)
		if o.expr == logical.Null {
			return o.expr
		}
		if o.typ != recordType && !o.typ.Composite {
			err := sqlerr.New(sqlerr.DatatypeMismatch, "cannot return non-composite value from function returning composite type")
			return logical.If(&plan.IsNull{Value: o.expr}, logical.Null, logical.Raise(err))
		}
		in.checks = append(in.checks, exprsOf(in.expand(o))...)
		if result.shape == nil {
			return o.expr
		}
		return in.sameRow(o, result).expr
	}
}

// step runs a statement after which the next one follows.
func (in *interpreter) step(kind string, st parse.Parts, guard expr) {
	switch kind {
	case "assign":
		in.assignText(st.Variable, logical.Must(parse.Assigned(st.Expr.Expr.Query)))
	case "perform":
		q := in.bodyQuery(in.statement(st.Expr.Expr.Query))
		in.checks = append(in.checks, in.runThrough(q))
		in.noteFound(q)
	case "execsql":
		q := in.bodyQuery(in.statement(st.SQL.Expr.Query))
		if st.Strict {
			in.requireOneRow(q)
		}
		in.selectInto(q, st.Target)
		in.noteFound(q)
	case "return_query":
		q := in.bodyQuery(in.statement(st.Query.Expr.Query))
		in.computeAll(q.columns)
		in.noteFound(q)
		declared := in.resultColumns()
		refuseIf(declared[0].typ == recordType, "a function that returns record and has no OUT parameters")
		if !sameFields(q.columns, declared) {
			in.checks = append(in.checks, logical.Raise(sqlerr.New(sqlerr.DatatypeMismatch, "structure of query does not match function result type")))
			return
		}
		for i, c := range declared {
			c.expr = q.columns[i].expr
		}
		in.reuse(1, guard)
		q.columns, in.parts, in.reached = declared, append(in.parts, q), append(in.reached, guard)
	default:
		refuse("the PL/pgSQL statement %s", strings.ToUpper(strings.ReplaceAll(kind, "_", " ")))
	}
}

func (in *interpreter) requireOneRow(q *query) {
	in.reuse(2, &logical.Subquery{Rel: q.Rel})
	second := exists(&logical.Limit{Input: q.Rel, Count: logical.One, Offset: logical.One})
	in.checks = append(in.checks,
		logical.If(exists(q.Rel), logical.Null, logical.Raise(sqlerr.New(noDataFound, "query returned no rows"))),
		logical.If(second, logical.Raise(sqlerr.New(tooManyRows, "query returned more than one row")), logical.Null))
}

func (in *interpreter) selectInto(q *query, target parse.Variable) {
	var numbers []int
	switch {
	case target.Record != nil:
		numbers = []int{target.Record.Variable}
	case target.Row != nil:
		for _, field := range target.Row.Fields {
			numbers = append(numbers, field.Variable)
		}
	default:
		fail(sqlerr.SyntaxError, "query has no destination for result data")
	}
	values, earlier := in.firstRow(q), len(in.checks)
	// A column that cannot fail by itself needs no check but that of the query.
	var harmless []expr
	for i, c := range q.columns {
		if !in.mayFail(c.expr) {
			harmless = append(harmless, values[i].expr)
		}
	}
	if keys := in.failing(logical.Keys(q.Order)...); len(keys) > 0 && len(harmless) == len(values) {
		sorted := &query{Query: q.Query, columns: []*column{{operand: boolean(logical.Force(keys...))}}}
		in.checks = append(in.checks, in.firstRow(sorted)[0].expr)
	}
	if in.declarations[numbers[0]].typ == recordType {
		row := logical.Each(q.columns, func(c *column) *column { return new(*c) })
		for i, c := range row {
			c.operand = values[i]
		}
		values = []operand{record(row)}
	}
	for i, o := range values {
		if i >= len(numbers) {
			in.checks = append(in.checks, o.expr)
			continue
		}
		if o.domain != "" && o.domain == in.declarations[numbers[i]].domain { // The NULL of a missing row is of no domain.
			in.checks = append(in.checks, logical.If(exists(q.Rel), logical.Null, logical.Force(in.guards(o.as(logical.Null), "", o.domain)...)))
		}
		in.set(numbers[i], o)
	}
	for _, number := range numbers[min(len(values), len(numbers)):] {
		in.set(number, operand{expr: logical.Null, typ: unknownType})
	}
	own := slices.DeleteFunc(slices.Clone(in.checks[earlier:]), func(e expr) bool { return slices.Contains(harmless, e) })
	in.checks = slices.Concat(in.checks[:earlier], []expr{exists(q.Rel)}, own)
}

func (in *interpreter) noteFound(q *query) {
	refuseIf(logical.SummarizeRel(q.Rel).Volatile, "a volatile query")
	in.replace(in.routine.parameters, boolean(exists(q.Rel)))
}

// choose restates a CASE as an IF. The parser has each arm compare a hidden variable, which takes
// the subject's type.
func (in *interpreter) choose(st parse.Parts) []parse.Statement {
	if subject := st.Subject.Expr.Query; subject != "" {
		o := in.resolve(in.evaluate(subject))
		in.checks = append(in.checks, o.expr)
		o.collation, o.derivation = in.ofType(o.typ, o.domain).collation, implicit
		in.replace(st.SubjectVariable, in.routine.collated(o))
	}
	if !st.HasElse {
		st.CaseElse = []parse.Statement{{"raise": {Level: parse.LevelError, Condition: string(caseNotFound), Message: new("case not found")}}}
	}
	return chain(st.Whens, st.CaseElse)
}

// chain makes an IF of the first arm, with the others as its ELSIFs.
func chain(arms, otherwise []parse.Statement) []parse.Statement {
	if len(arms) == 0 {
		return otherwise
	}
	_, arm := arms[0].Unwrap()
	return []parse.Statement{{"if": {Cond: arm.Cond, Expr: arm.Expr, Then: arm.Statements, ElsIfs: arms[1:], Else: otherwise}}}
}

func (in *interpreter) branch(condition expr, st parse.Parts, rest []parse.Statement, guard expr) expr {
	then := in.run(slices.Concat(st.Then, rest), logical.And(guard, condition))
	otherwise := in.run(slices.Concat(chain(st.ElsIfs, st.Else), rest), logical.And(guard, logical.Not(logical.IsTrue(condition))))
	either := logical.If(condition, then, otherwise)
	// A condition that makes no difference to whether a row passes would be simplified away.
	if !in.routine.ReturnsSet && in.routine.Result == boolType && in.mayFail(condition) {
		if alike(then, otherwise) || alike(logical.Not(then), logical.Not(otherwise)) {
			return logical.After([]expr{condition}, either)
		}
	}
	return either
}

// alike reports whether two conditions are both always true, or both never.
func alike(a, b expr) bool {
	left, isConstant := logical.Constant(logical.Truth(a))
	return isConstant && logical.Is(logical.Truth(b), left)
}
