package bind

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	raiseException sqlerr.Code = "P0001"
	noDataFound    sqlerr.Code = "P0002"
	tooManyRows    sqlerr.Code = "P0003"
	caseNotFound   sqlerr.Code = "20000"
	missingReturn  sqlerr.Code = "2F005"
)

// interpreter turns a PL/pgSQL body without loops into one expression. A variable stands for the
// expression that was last assigned to it, and an IF becomes a CASE with the rest of the body in
// each branch.
type interpreter struct {
	*scope
	// declarations are the variables as they were at the start.
	declarations []*column
	// parts are the rows of each RETURN QUERY, under the condition that it is reached.
	parts []*query
	// checks evaluate what the latest statement computed, if that may raise an error.
	checks []expr
}

func (s *scope) procedure() expr { return (&interpreter{scope: s}).body() }

func (s *scope) setProcedure() *query {
	in := &interpreter{scope: s}
	outcome := in.body()
	refuseIf(len(in.parts) == 0, "returning a set other than by RETURN QUERY")
	q := in.parts[0]
	if len(in.parts) > 1 {
		q = s.unionAll(in.parts...)
	}
	if logical.Summarize(outcome).Raises {
		q.Rel = logical.Join(&logical.Limit{Input: logical.Filter(&logical.Select{}, &plan.IsNull{Value: outcome})}, q.Rel)
	}
	return q
}

func (in *interpreter) body() expr {
	f := in.routine
	refuseIf(strings.Contains(f.Body, "use_variable"), "#variable_conflict use_variable")
	args := logical.Each(f.args, func(c *column) string {
		if c.name == "" {
			return "int"
		}
		return `"` + strings.ReplaceAll(c.name, `"`, `""`) + `" int`
	})
	returns := "int"
	if f.ReturnsSet {
		returns = "SETOF int"
	}
	// The parser needs the arguments' names, and not their types.
	definition := fmt.Sprintf("CREATE FUNCTION f(%s) RETURNS %s LANGUAGE plpgsql AS '%s'", strings.Join(args, ", "), returns, strings.ReplaceAll(f.Body, "'", "''"))
	in.budget.Spend(len(definition))
	tree := logical.Must(parse.Procedure(definition, f.Body))
	for _, variable := range tree.Variables[len(f.args):] {
		in.declare(variable)
	}
	in.declarations = slices.Concat(f.args, f.locals)
	_, block := tree.Action.Unwrap()
	refuseIf(block.Exceptions != nil, "EXCEPTION")
	return in.run(append(block.Body, parse.Statement{"return": {}}), logical.True)
}

func (in *interpreter) evaluate(sql string) operand {
	stmt := in.statement("SELECT " + sql).GetSelectStmt()
	q := in.untypedQuery(stmt)
	if _, simple := conditionOf(q.Rel); !simple {
		refuseIf(logical.SummarizeRel(q.Rel).Volatile, "a volatile expression")
	}
	o := onlyColumn(q)
	if len(stmt.GetFromClause()) > 0 || stmt.GetWhereClause() != nil {
		o = in.resolve(o)
	}
	return scalar(q.Rel, o)
}

// run gives the value that statements return. They are reached if guard is true.
func (in *interpreter) run(stmts []parse.Statement, guard expr) expr {
	defer func(r *routine) { in.routine = r }(in.routine)
	if in.routine.ReturnsSet {
		return in.sequence(stmts, guard)
	}
	return in.denyWhenRun(func() expr { return in.sequence(stmts, guard) })
}

func (in *interpreter) sequence(stmts []parse.Statement, guard expr) expr {
	for i, stmt := range stmts {
		if len(in.checks) > 0 {
			failed := logical.Or(in.checks...)
			in.checks = nil
			return logical.If(failed, logical.Null, in.run(stmts[i:], logical.And(guard, logical.Not(failed))))
		}
		in.budget.Spend(8)
		kind, st := stmt.Unwrap()
		switch rest := stmts[i+1:]; kind {
		case "block":
			refuseIf(st.Exceptions != nil, "EXCEPTION")
			return in.run(slices.Concat(st.Body, rest), guard)
		case "case":
			return in.choose(st, rest, guard)
		case "if":
			arms := append([]parse.Statement{{"if": {Cond: st.Cond, Statements: st.Then}}}, st.ElsIfs...)
			return in.branch(arms, st.Else, rest, guard)
		case "return":
			return in.result(st)
		case "raise":
			if st.Level >= parse.LevelError {
				return in.raise(st)
			}
		default:
			in.step(kind, st, guard)
		}
	}
	panic("bind: a PL/pgSQL body does not end in RETURN")
}

func (in *interpreter) result(st parse.Parts) expr {
	switch {
	case in.routine.ReturnsSet:
		return logical.Null
	case strings.HasSuffix(in.routine.Result.Name, ".void"):
		return &plan.Const{Value: value.Text("")}
	case st.Expr.Expr.Query == "":
		refuseIf(len(in.routine.Columns) > 0, "an OUT parameter")
		return logical.Raise(sqlerr.New(missingReturn, "control reached end of function without RETURN"))
	default:
		return in.convert(in.evaluate(st.Expr.Expr.Query), in.routine.result()).expr
	}
}

// step runs a statement after which the next one follows.
func (in *interpreter) step(kind string, st parse.Parts, guard expr) {
	switch kind {
	case "assign":
		target, source, _ := strings.Cut(st.Expr.Expr.Query, "=")
		refuseIf(strings.ContainsAny(target, ".["), "assigning to part of a variable")
		in.set(st.Variable, in.evaluate(source))
	case "perform":
		q := in.bodyQuery(in.statement(st.Expr.Expr.Query))
		for _, c := range q.columns {
			if in.reuse(2, c.expr, &logical.Subquery{Rel: q.Rel}); logical.Summarize(c.expr).Fallible {
				in.checks = append(in.checks, exists(logical.Filter(q.Rel, logical.Force(c.expr))))
			}
		}
		in.noteFound(q)
	case "execsql":
		q := in.bodyQuery(in.statement(st.SQL.Expr.Query))
		if st.Strict {
			in.requireOneRow(q)
		}
		in.selectInto(q, st.Target)
		in.noteFound(q)
	case "return_query":
		refuseIf(st.Query.Expr.Query == "", "RETURN QUERY EXECUTE")
		q := in.returned(in.bodyQuery(in.statement(st.Query.Expr.Query)))
		in.noteFound(q)
		in.reuse(1, guard)
		q.Rel = logical.Filter(q.Rel, guard)
		in.parts = append(in.parts, q)
	default:
		refuse("the PL/pgSQL statement %s", strings.ToUpper(kind))
	}
}

func (in *interpreter) requireOneRow(q *query) {
	in.reuse(2, &logical.Subquery{Rel: q.Rel})
	second := exists(&logical.Limit{Input: q.Rel, Count: logical.One, Offset: logical.One})
	in.checks = append(in.checks,
		logical.If(exists(q.Rel), logical.False, logical.Raise(sqlerr.New(noDataFound, "query returned no rows"))),
		logical.If(second, logical.Raise(sqlerr.New(tooManyRows, "query returned more than one row")), logical.False))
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
		refuse("a SELECT without INTO")
	}
	values := in.firstRow(q)
	if in.declarations[numbers[0]].typ == recordType {
		row := logical.Each(q.columns, func(c *column) *column { return new(*c) })
		for i, c := range row {
			c.operand = values[i]
		}
		values = []operand{record(row)}
	}
	for i, number := range numbers {
		o := operand{expr: logical.Null, typ: unknownType}
		if i < len(values) {
			o = values[i]
		}
		in.set(number, o)
	}
}

func (in *interpreter) noteFound(q *query) {
	refuseIf(logical.SummarizeRel(q.Rel).Volatile, "a volatile query")
	in.set(len(in.routine.args), boolean(exists(q.Rel))) // FOUND follows the arguments.
}

// choose runs a CASE. The parser has each arm compare a hidden variable, which takes the subject's type.
func (in *interpreter) choose(st parse.Parts, rest []parse.Statement, guard expr) expr {
	if subject := st.Subject.Expr.Query; subject != "" {
		o := in.resolve(in.evaluate(subject))
		in.declarations[st.SubjectVariable] = &column{operand: o}
		in.set(st.SubjectVariable, o)
		st.Subject = parse.Fragment{}
		return in.run(append([]parse.Statement{{"case": st}}, rest...), guard)
	}
	if !st.HasElse {
		st.CaseElse = []parse.Statement{{"raise": {Level: parse.LevelError, Condition: string(caseNotFound), Message: "case not found"}}}
	}
	return in.branch(st.Whens, st.CaseElse, rest, guard)
}

func (in *interpreter) branch(arms, otherwise, rest []parse.Statement, guard expr) expr {
	bound := &plan.Case{}
	for _, wrapped := range arms {
		_, arm := wrapped.Unwrap()
		condition := logical.Truth(in.convert(in.evaluate(cmp.Or(arm.Cond.Expr.Query, arm.Expr.Expr.Query)), boolean(nil)).expr)
		bound.Conditions = append(bound.Conditions, condition)
		bound.Results = append(bound.Results, in.run(slices.Concat(arm.Statements, rest), logical.And(guard, condition)))
		guard = logical.And(guard, logical.Not(logical.IsTrue(condition)))
	}
	bound.Else = in.run(slices.Concat(otherwise, rest), guard)
	return bound
}

// raise leaves the message's placeholders as they are, since their values may be hidden ones.
func (in *interpreter) raise(st parse.Parts) expr {
	code, condition := raiseException, st.Condition
	for _, option := range st.Options {
		if _, parts := option.Unwrap(); parts.Option == parse.OptionErrCode {
			condition = in.expression(parts.Expr.Expr.Query).GetAConst().GetSval().GetSval()
		}
	}
	switch {
	case condition == "insufficient_privilege":
		code = sqlerr.InsufficientPrivilege
	case len(condition) == len(code):
		code = sqlerr.Code(condition)
	case condition != "":
		refuse("RAISE with the condition %s", condition)
	}
	return logical.Raise(sqlerr.New(code, "%s", st.Message))
}
