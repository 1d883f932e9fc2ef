package bind

import (
	"cmp"
	"errors"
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

// interpreter turns a PL/pgSQL body into one expression. A variable stands for the expression that was
// last assigned to it, and an IF becomes a CASE with the rest of the body in each branch.
type interpreter struct {
	*scope
	// variables is as the parser has them. Each has a declaration once its block has been entered.
	variables    []parse.Variable
	declarations []declaration
	// outputs numbers the variables that are OUT parameters.
	outputs []int
	// returned and output number two variables without names: the value of a RETURN, and the rows that a round has put out.
	returned, output int
	// parts are the rows that the function may return, and reached has the condition under which it does each.
	parts   []*query
	reached []expr
	// called is the condition under which a set function is run at all.
	called expr
	// checks are what the statement in hand has computed, and torn the variables that it may have assigned when one fails.
	checks []expr
	torn   []int
	// shared has what it computes once for all that follows, and protected says that a handler is in force.
	shared    []logical.Def
	protected bool
	// fetched is set if it has a query that sets FOUND before the statement can fail.
	fetched *fetch
	// loop is the innermost one.
	loop *loop
	// watched has the variables whose onUse only tells a loop that they are read.
	watched map[*column]bool
	// handles is set if the body has an EXCEPTION clause, and quoting while the parts of a RAISE are bound.
	handles, quoting bool
	// recurs is set if it may have a tail call.
	recurs bool
}

// fetch is the query of a SELECT INTO. It has set FOUND unless one of the values that it computes fails.
type fetch struct {
	found    expr
	computes []expr
}

func (s *scope) procedure() expr { return (&interpreter{scope: s}).body() }

func (in *interpreter) body() expr {
	f := in.routine
	head, _ := f.Head()
	in.takeParameters()
	tree := in.bodies[[2]string{head, f.Body}]
	if tree == nil {
		in.budget.Spend(len(head) + len(f.Body))
		tree = logical.Must(parse.Procedure(head, f.parameters, f.Body))
		in.bodies[[2]string{head, f.Body}] = tree
	}
	in.budget.Spend(len(f.Body) / 16)
	f.conflicts = cmp.Or(tree.Conflicts, strings.ToLower(in.settingText("plpgsql.variable_conflict")))
	f.fields = &fieldTypes{seen: map[[2]string]value.Type{}}
	f.aliases = tree.Aliases
	in.reserve(tree.Variables)
	for i, c := range f.variables {
		refuseIf(f.aliases[c.name] > 0 && f.aliases[c.name] != i+1, "an ALIAS that hides another name")
	}
	in.watched = map[*column]bool{}
	parse.Walk([]parse.Statement{tree.Action}, func(_ string, st parse.Parts) { in.handles = in.handles || len(st.Handlers()) > 0 })
	in.settings.catching = in.settings.catching || in.handles
	return in.run([]parse.Statement{in.looped(tree.Action), {resultMark: {}}}, logical.True)
}

func (in *interpreter) takeChecks() (checks []expr) {
	checks, in.checks = in.checks, nil
	return checks
}

func (in *interpreter) evaluate(sql string) operand {
	stmt := in.statement("SELECT " + sql).GetSelectStmt()
	r := in.routine
	defer func() { r.generic = false }()
	r.generic = unread(stmt, "target_list", "limit_option", "op") == "" && !holds[*pg.SubLink](in.Binder, stmt)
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

// sequel gives the value that is returned after a statement, which has passed if guard is true.
type sequel func(guard expr) expr

func endsWith(e expr) sequel { return func(expr) expr { return e } }

// run gives the value that statements return. They are reached if guard is true.
func (in *interpreter) run(stmts []parse.Statement, guard expr) expr {
	before := in.routine
	defer func(path []string, around settings) { in.routine, in.path, in.settings.own = before, path, around.own }(in.path, in.settings)
	in.budget.Spend(8)
	kind, st := stmts[0].Unwrap()
	if in.mustJoin(kind, st, stmts[1:]) {
		return in.joined(kind, st, stmts[1:], guard)
	}
	in.routine.fields.statement = fmt.Sprint(kind, st.Variable, cmp.Or(st.Cond.Expr.Query, st.Expr.Expr.Query, st.SQL.Expr.Query, st.Query.Expr.Query, st.Subject.Expr.Query))
	var next sequel
	in.torn, in.fetched = nil, nil
	err, refusal := logical.Catch(func() error { return in.whenRun(func() { next = in.step(kind, st, stmts[1:]) }) })
	shared := in.shared
	in.shared = nil
	if errors.Is(refusal, errUnquoted) {
		in.checks = nil
		return logical.Raise(sqlerr.New(sqlerr.FeatureNotSupported, "%s, in function %s", refusal, in.routine.Name))
	} else if refusal != nil {
		logical.Fail(refusal)
	}
	if err != nil {
		next = endsWith(logical.Raise(err))
		if len(in.handlers(stmts[1:])) > 0 {
			in.checks = []expr{next(nil)}
		} else {
			in.checks = nil
		}
	} else if in.sharing() {
		next = in.sharingAssigned(before, next)
	}
	return computing(shared, in.protect(in.takeChecks(), in.tear(before), stmts[1:], guard, next))
}

// tear gives the variables as a handler finds them.
func (in *interpreter) tear(before *routine) *routine {
	defer func(after *routine) { in.routine = after }(in.routine)
	in.routine = before
	for _, number := range in.torn {
		c := *in.routine.variables[number]
		c.onUse = func() { refuse("reading %s after an error amid the assignment of several variables", c.name) }
		in.put(number, &c)
	}
	if in.fetched != nil && in.handles {
		earlier := before.variables[before.parameters]
		found := *earlier
		found.expr = in.fetched.found
		if risky := in.failing(in.fetched.computes...); len(risky) > 0 {
			found.expr = logical.If(&plan.IsNull{Value: &plan.Caught{Value: logical.Force(risky...)}}, found.expr, earlier.expr)
		}
		in.watched[&found] = in.watched[earlier]
		in.put(before.parameters, &found)
	}
	return in.routine
}

// step runs a statement. What it computes is among the checks if a handler may have to take its error.
func (in *interpreter) step(kind string, st parse.Parts, rest []parse.Statement) sequel {
	protected := len(in.handlers(rest)) > 0
	in.protected = protected
	computed := func(e expr) expr {
		if protected {
			in.checks = append(in.checks, e)
		}
		return e
	}
	if next := in.byText(kind, st, rest); next != nil {
		return next
	}
	var inner []parse.Statement
	var rows *query
	switch kind {
	case "block":
		inner = in.enterBlock(st)
		if in.isInert(st, inner, rest) {
			return endsWith(void)
		}
	case "case":
		inner = in.choose(st)
	case "assert":
		inner = in.assertion(st)
	case "if":
		condition := logical.Truth(in.convert(in.evaluate(cmp.Or(st.Cond.Expr.Query, st.Expr.Expr.Query)), boolean(nil)).expr)
		in.checks = nil // The branch evaluates it.
		computed(condition)
		return func(guard expr) expr { return in.branch(condition, st, rest, guard) }
	case "loop", "while", "fori", "fors", "foreach_a":
		r := in.rounds(kind, st, protected)
		return func(guard expr) expr { return in.runLoop(kind, st, r, rest, guard) }
	case "exit":
		if st.Cond.Expr.Query == "" {
			return func(guard expr) expr { return in.jump(rest, exitTarget(st, rest), guard) }
		}
		inner = []parse.Statement{{"if": {Cond: st.Cond, Then: []parse.Statement{{"exit": {IsExit: st.IsExit, Label: st.Label}}}}}}
	case "return":
		if in.recurs && in.tailCall(kind, st) != nil {
			if next := in.startAgain(in.tailCall(kind, st), rest); next != nil {
				return next
			}
		}
		if sql := st.Expr.Expr.Query; sql != "" && !in.routine.ReturnsSet && !in.routine.returnsVoid() && len(in.outputs) == 0 {
			o := in.evaluate(sql)
			computed(o.expr)
			in.put(in.returned, &column{operand: o})
		}
		return func(guard expr) expr { return in.jump(rest, target{1, noHandler}, guard) }
	case "raise":
		if e := in.raise(st, rest); e != nil {
			return endsWith(computed(e))
		}
	case "return_query":
		rows = in.returnQuery(st, protected)
	case "return_next":
		rows = in.returnNext(st)
	case takeMark:
		in.loop.take()
	case roundMark:
		return endsWith(in.endRound())
	case joinMark:
		return endsWith(in.leaveLoop(target{len(rest), noHandler}))
	case endMark:
		in.leave([]parse.Statement{{endMark: st}})
	case resultMark:
		return endsWith(in.result())
	default:
		in.assignment(kind, st, rest, protected)
	}
	return func(guard expr) expr {
		if rows != nil {
			in.emit(rows, guard)
		}
		return in.run(slices.Concat(inner, rest), guard)
	}
}

func (in *interpreter) result() expr {
	result := in.scope.result()
	switch o := in.routine.variables[in.returned].operand; {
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
	case o.expr == nil:
		return logical.Raise(sqlerr.New(missingReturn, "control reached end of function without RETURN"))
	case result.typ != recordType:
		return in.convert(o, result).expr
	default:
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

// spelledKinds has the SQL for the kinds of statement whose names do not say it.
var spelledKinds = map[string]string{"forc": "for over a cursor"}

// assignment runs a statement that only sets variables.
func (in *interpreter) assignment(kind string, st parse.Parts, rest []parse.Statement, protected bool) {
	switch kind {
	case "assign":
		dots := 0
		if in.variables[st.Variable].Field != nil {
			dots++
		}
		assigned := logical.Must(parse.Assigned(st.Expr.Expr.Query, dots))
		if assigned.Subscript != "" {
			in.assignElement(st.Variable, assigned)
		} else {
			in.assignText(st.Variable, assigned.Value)
		}
	case "getdiag":
		in.diagnose(st, rest)
	case "perform":
		q := in.bodyQuery(in.statement(st.Expr.Expr.Query))
		in.checks = append(in.checks, in.runThrough(q))
		in.noteFound(q)
	case "execute":
		in.execute(st, protected)
	case "execsql":
		if in.routine.Volatility == "volatile" && in.mode == Live && (tuning.MatchString(st.SQL.Expr.Query) || in.setsPath(st.SQL.Expr.Query)) {
			return
		}
		q := in.bodyQuery(in.statement(st.SQL.Expr.Query))
		in.fetched = &fetch{found: exists(q.Rel), computes: []expr{exists(q.Rel)}}
		if st.Strict {
			in.requireOneRow(q)
		}
		q = in.shareFirstRow(q)
		in.selectInto(q, st.Target, protected)
		in.noteFound(q)
	default:
		refuse("the PL/pgSQL statement %s", strings.ToUpper(cmp.Or(spelledKinds[kind], kind)))
	}
}

func (in *interpreter) requireOneRow(q *query) {
	in.reuse(2, &logical.Subquery{Rel: q.Rel})
	second := exists(&logical.Limit{Input: q.Rel, Count: logical.One, Offset: logical.One})
	in.fetched.computes = append(in.fetched.computes, second)
	in.checks = append(in.checks,
		logical.If(exists(q.Rel), logical.Null, logical.Raise(sqlerr.New(noDataFound, "query returned no rows"))),
		logical.If(second, logical.Raise(sqlerr.New(tooManyRows, "query returned more than one row")), logical.Null))
}

// targetsOf numbers the variables after INTO or FOR.
func targetsOf(target parse.Variable) (numbers []int) {
	if target.Record != nil {
		return []int{target.Record.Variable}
	}
	if target.Row != nil {
		for _, field := range target.Row.Fields {
			numbers = append(numbers, field.Variable)
		}
	}
	return numbers
}

func (in *interpreter) selectInto(q *query, target parse.Variable, protected bool) {
	numbers := targetsOf(target)
	if numbers == nil {
		fail(sqlerr.SyntaxError, "query has no destination for result data")
	}
	values, earlier := in.firstRow(q), len(in.checks)
	// A column that cannot fail by itself needs no check but that of the query.
	var harmless []expr
	for i, c := range q.columns {
		in.fetched.computes = append(in.fetched.computes, values[i].expr)
		if !protected && !in.mayFail(c.expr) {
			harmless = append(harmless, values[i].expr)
		}
	}
	if keys := in.failing(logical.Keys(q.Order)...); len(keys) > 0 && len(harmless) == len(values) {
		sorted := &query{Query: q.Query, columns: []*column{{operand: boolean(logical.Force(keys...))}}}
		in.checks = append(in.checks, in.firstRow(sorted)[0].expr)
	}
	in.setRow(numbers, q.columns, values, exists(q.Rel))
	own := slices.DeleteFunc(slices.Clone(in.checks[earlier:]), func(e expr) bool { return slices.Contains(harmless, e) })
	in.checks = slices.Concat(in.checks[:earlier], []expr{exists(q.Rel)}, own)
}

// setRow assigns the values of some columns to variables, or to one record. They are NULL unless found is true or nil.
func (in *interpreter) setRow(numbers []int, columns []*column, values []operand, found expr) {
	if in.declarationOf(numbers[0]).typ == recordType {
		row := logical.Each(columns, func(c *column) *column { return new(*c) })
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
		if found != nil && o.domain != "" && o.domain == in.declarationOf(numbers[i]).domain { // The NULL of a missing row is of no domain.
			in.checks = append(in.checks, logical.If(found, logical.Null, logical.Force(in.guards(o.as(logical.Null), "", o.domain)...)))
		}
		earlier := len(in.checks)
		if in.set(numbers[i], o); in.handles && slices.ContainsFunc(in.checks[earlier:], func(e expr) bool { return e != o.expr && in.mayFail(e) }) {
			in.torn = logical.Each(numbers[:i], in.holder)
		}
	}
	for _, number := range numbers[min(len(values), len(numbers)):] {
		in.set(number, operand{expr: logical.Null, typ: unknownType})
	}
}

// assertion restates an ASSERT as an IF.
func (in *interpreter) assertion(st parse.Parts) []parse.Statement {
	if !in.settingIsOn("plpgsql.check_asserts") {
		return nil
	}
	raise := parse.Parts{Level: parse.LevelError, Condition: string(logical.AssertFailure), Message: &parse.Message{Text: "assertion failed"}}
	if st.Message != nil {
		raise.Message, raise.Params = &parse.Message{Text: "%"}, []parse.Fragment{st.Message.Fragment}
	}
	return []parse.Statement{{"if": {Cond: st.Cond, Else: []parse.Statement{{"raise": raise}}}}}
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
		st.CaseElse = []parse.Statement{{"raise": {Level: parse.LevelError, Condition: string(caseNotFound), Message: &parse.Message{Text: "case not found"}}}}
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
	if in.options.Compact && !in.settings.inert && in.denial.standing() == nil { // A refusal in one branch could tell what is denied.
		if known, err := in.fold(condition); err == nil && known.IsTrue() {
			return in.run(slices.Concat(st.Then, rest), guard)
		} else if err == nil {
			return in.run(slices.Concat(chain(st.ElsIfs, st.Else), rest), guard)
		}
	}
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
