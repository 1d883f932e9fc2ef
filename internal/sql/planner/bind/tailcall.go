package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// A body that ends by calling itself, as in RETURN may_open(parent), is a loop over its parameters.

// wholeBody labels that loop. No text has a zero byte, so no other label is alike.
const wholeBody = "\x00"

// tailCall gives the call in a RETURN that has the function's own name and number of arguments, or nil.
func (in *interpreter) tailCall(kind string, st parse.Parts) *pg.FuncCall {
	r := in.routine
	if kind != "return" || st.Expr.Expr.Query == "" || r.ReturnsSet || in.handles || len(in.outputs) > 0 || r.ResultDomain != "" {
		return nil
	}
	stmts, err := parse.Statements("SELECT " + st.Expr.Expr.Query)
	if err != nil || len(stmts) != 1 {
		return nil
	}
	stmt := stmts[0].GetStmt().GetSelectStmt()
	if len(stmt.GetTargetList()) != 1 || unread(stmt, "target_list", "limit_option", "op") != "" {
		return nil
	}
	c := stmt.GetTargetList()[0].GetResTarget().GetVal().GetFuncCall()
	if c == nil || unread(c, "funcname", "args", "funcformat") != "" || len(c.GetArgs()) != len(r.Args) || !slices.Contains(names(c.GetFuncname()), r.Name) {
		return nil
	}
	return vetted(c)
}

// looped gives a body's block, inside a loop if it may call itself so.
func (in *interpreter) looped(block parse.Statement) parse.Statement {
	parse.Walk([]parse.Statement{block}, func(kind string, st parse.Parts) {
		in.recurs = in.recurs || strings.Contains(strings.ToLower(st.Expr.Expr.Query), strings.ToLower(in.routine.Name)) && in.tailCall(kind, st) != nil
	})
	if !in.recurs {
		return block
	}
	return parse.Statement{"loop": {Label: wholeBody, Body: []parse.Statement{block, {"return": {}}}}}
}

// startAgain runs a tail call, or gives nil if that is of another function after all.
func (in *interpreter) startAgain(c *pg.FuncCall, rest []parse.Statement) sequel {
	r, call := in.routine, in.invocation(c)
	chosen, err := in.candidatesFor(call).Function(in.rules)
	if err != nil || chosen.Of.own != r.Function || chosen.Places != nil || chosen.Spread {
		return nil
	}
	for i, arg := range call.args {
		if arg.collatable() && r.input != nil && inputCollation(call.args...).collation != r.input.collation || in.declarations[i].typ == recordType {
			return nil
		}
	}
	in.require(in.user.May("EXECUTE", &r.Object), "function", r.Name)
	var nulls []expr
	for i, arg := range call.args {
		if in.set(i, arg); r.Strict {
			nulls = append(nulls, &plan.IsNull{Value: in.routine.variables[i].expr})
		}
	}
	in.replace(r.parameters, boolean(logical.False))
	return func(guard expr) expr {
		again := in.jump(rest, exitTarget(parse.Parts{Label: wholeBody}, rest), guard)
		if nulls == nil {
			return again
		}
		in.put(in.returned, &column{operand: operand{expr: logical.Null, typ: unknownType}})
		return logical.If(logical.Or(nulls...), in.jump(rest, target{1, noHandler}, guard), again)
	}
}
