package reach

import (
	"slices"
	"strings"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
)

// text is a stored definition. What the planner cannot parse it refuses, so such a text reads nothing.
type text struct {
	sql string
	// head is set for a body in PL/pgSQL, which has so many parameters.
	head       string
	parameters int
}

// lastOutlines has those that the last walk used. Commits wait for each walk, and a migration changes few texts.
var lastOutlines atomic.Pointer[map[text]*outline]

func expression(sql string) text { return text{sql: "SELECT (" + sql + "\n)"} }

func bodyOf(f *catalog.Function) text {
	switch {
	case f.Language == "plpgsql":
		head, parameters := f.Head()
		return text{f.Body, head, parameters}
	case f.Language != "sql":
		return text{}
	case f.HasStandardBody():
		return text{sql: "CREATE FUNCTION f() RETURNS int " + f.StandardBody()}
	}
	return text{sql: f.Body}
}

func (t text) outline() *outline {
	o := &outline{}
	if t.head == "" {
		o.addStatement(t.sql)
	} else if f, err := parse.Procedure(t.head, t.parameters, t.sql); err == nil {
		o.addProcedure(f)
	}
	return o
}

// addStatement takes only what a query may run: one SELECT, or a body in the standard's form.
func (o *outline) addStatement(sql string) {
	stmts, err := parse.Script(sql)
	if err != nil || len(stmts) != 1 {
		o.writes = o.writes || len(stmts) > 1
		return
	}
	node, part := stmts[0].GetStmt(), &outline{}
	if body := node.GetCreateFunctionStmt().GetSqlBody(); body != nil {
		node = body
	}
	switch node.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_List, *pg.Node_ReturnStmt:
		part.add(&part.uses, node)
	case *pg.Node_VariableSetStmt: // The planner passes over some.
	default:
		part.writes = true
	}
	if part.writes {
		o.writes = true
		return
	}
	o.columns, o.subqueries, o.calls = append(o.columns, part.columns...), append(o.subqueries, part.subqueries...), append(o.calls, part.calls...)
	for _, target := range node.GetSelectStmt().GetTargetList() {
		if call := target.GetResTarget().GetVal().GetFuncCall(); call != nil {
			o.sureCalls = append(o.sureCalls, nameOf(call))
		}
	}
}

func (o *outline) addValues(fragments ...parse.Fragment) {
	for _, f := range fragments {
		o.addValue(f.Expr.Query)
	}
}

func (o *outline) addValue(sql string) {
	if strings.TrimSpace(sql) != "" {
		o.addStatement("SELECT " + sql)
	}
}

func (o *outline) addProcedure(f *parse.Function) {
	for _, v := range f.Variables {
		if v.Scalar != nil {
			o.addValues(v.Scalar.Default)
		}
	}
	o.addSteps([]parse.Statement{f.Action})
}

// addSteps reports whether they may end the function or a loop on every way through them. What follows is then not surely planned.
func (o *outline) addSteps(steps []parse.Statement) (ends bool) {
	for i, step := range steps {
		kind, st := step.Unwrap()
		o.addStep(kind, st)
		ends = kind == "return" || kind == "raise" && st.Level >= parse.LevelError || kind == "exit" && st.Cond.Expr.Query == ""
		if kind == "if" || kind == "case" {
			ends = o.addArms(kind, st)
		} else if o.addSteps(st.Inner()) && kind == "block" || kind == "loop" {
			ends = true
		}
		o.addUnsure(st.Handlers()) // One that no error can reach is not planned.
		if ends {
			o.addUnsure(steps[i+1:])
			return true
		}
	}
	return false
}

// addArms is addSteps for the inside of an IF or a CASE.
func (o *outline) addArms(kind string, st parse.Parts) bool {
	ends := kind == "case" || o.addSteps(st.Then)
	for _, arm := range slices.Concat(st.ElsIfs, st.Whens) {
		armKind, parts := arm.Unwrap()
		o.addStep(armKind, parts)
		ends = o.addSteps(parts.Statements) && ends
	}
	return (o.addSteps(slices.Concat(st.Else, st.CaseElse)) || kind == "case" && !st.HasElse) && ends
}

// addUnsure takes steps whose writes may refuse nothing.
func (o *outline) addUnsure(steps []parse.Statement) {
	writes, sureCalls := o.writes, o.sureCalls
	o.addSteps(steps)
	o.writes, o.sureCalls = writes, sureCalls
}

// addStep takes a statement of PL/pgSQL, without those inside it.
func (o *outline) addStep(kind string, st parse.Parts) {
	switch kind {
	case "assign":
		if assigned, err := parse.Assigned(st.Expr.Expr.Query, 1); err == nil {
			o.addValue(assigned.Subscript)
			o.addValue(assigned.Value)
		}
	case "call", "commit", "rollback":
		o.writes = true
		return
	case "perform":
		o.addStatement(st.Expr.Expr.Query)
	default:
		o.addValues(st.Expr)
	}
	o.addValues(append([]parse.Fragment{st.Cond, st.Subject, st.Lower, st.Upper, st.Step}, st.Params...)...)
	for _, option := range st.Options {
		_, parts := option.Unwrap()
		o.addValues(parts.Expr)
	}
	if st.Message != nil {
		o.addValues(st.Message.Fragment)
	}
	if st.Dynamic.Expr.Query != "" {
		o.addComputed(st.Dynamic.Expr.Query)
	} else if sql := st.SQL.Expr.Query + st.Query.Expr.Query; sql != "" {
		o.addStatement(sql)
	}
}

// addComputed takes the expression that gives the text for an EXECUTE.
func (o *outline) addComputed(sql string) {
	node, _ := parse.Expression(sql)
	if constant := node.GetAConst().GetSval(); constant != nil {
		o.addStatement(constant.GetSval())
		return
	}
	o.addValue(sql)
	o.buildsText = true
}
