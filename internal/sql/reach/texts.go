package reach

import (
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

// outline gives an empty one for a text that is refused for a write, wherever that stands. A function that signs a user in has one.
func (t text) outline() *outline {
	o := &outline{}
	if t.head == "" {
		o.addStatement(t.sql)
	} else if f, err := parse.Procedure(t.head, t.parameters, t.sql); err == nil {
		o.addProcedure(f)
	}
	if o.writes {
		return &outline{}
	}
	return o
}

// addStatement takes only what a query may run: one SELECT, or a body in the standard's form.
func (o *outline) addStatement(sql string) {
	stmts, err := parse.Script(sql)
	if err != nil || len(stmts) != 1 {
		return
	}
	node, part := stmts[0].GetStmt(), &outline{}
	if body := node.GetCreateFunctionStmt().GetSqlBody(); body != nil {
		node = body
	}
	switch node.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_List, *pg.Node_ReturnStmt:
		part.add(&part.uses, node)
	}
	o.writes = o.writes || part.writes
	if !part.writes {
		o.columns, o.subqueries, o.calls = append(o.columns, part.columns...), append(o.subqueries, part.subqueries...), append(o.calls, part.calls...)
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

func (o *outline) addSteps(steps []parse.Statement) {
	for _, step := range steps {
		kind, st := step.Unwrap()
		o.addStep(kind, st)
		o.addSteps(st.Inner())
		wrote := o.writes // A handler that no error can reach is not planned, so its writes refuse nothing.
		o.addSteps(st.Handlers())
		o.writes = wrote
	}
}

// addStep takes a statement of PL/pgSQL, without those inside it.
func (o *outline) addStep(kind string, st parse.Parts) {
	switch kind {
	case "assign":
		if assigned, err := parse.Assigned(st.Expr.Expr.Query, 1); err == nil {
			o.addValue(assigned.Subscript)
			o.addValue(assigned.Value)
		}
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
