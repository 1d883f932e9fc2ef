package ddl

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// checking plans definitions only to see whether they are sound, so nextval needs no body.
var checking = planner.Options{Role: Superuser, Function: func(name string, _ []value.Type) *builtin.Func {
	if name != "nextval" {
		return nil
	}
	return &builtin.Func{Name: name, Args: []value.Type{value.Of(value.BaseText)}, Result: value.Of(value.BaseInt8), Volatile: true}
}}

// withoutBodies is a catalog whose functions return NULL. As in PostgreSQL, a definition depends
// on a function's signature, and not on what its body names. Nor does it matter that a function or a view is refused.
func withoutBodies(cat *catalog.Catalog) *catalog.Catalog {
	shallow := *cat
	shallow.Functions, shallow.Views = nil, nil
	for _, original := range cat.Views {
		v := *original
		v.Unsupported = ""
		shallow.Views = append(shallow.Views, &v)
	}
	for _, original := range cat.Functions {
		f := *original
		f.Language, f.Body = "sql", "SELECT "+nullOf(f.Result)
		if f.Unsupported != sought {
			f.Unsupported = ""
		}
		if len(f.Columns) > 0 {
			var nulls []string
			for _, column := range f.Columns {
				nulls = append(nulls, nullOf(column.Type))
			}
			f.Body = "SELECT " + strings.Join(nulls, ", ")
		}
		shallow.Functions = append(shallow.Functions, &f)
	}
	return &shallow
}

func nullOf(t value.Type) string { return "NULL::" + typeText(t) }

// typeText names a type without its modifier.
func typeText(t value.Type) string {
	text := Quote(string(t.Base))
	if schema, name, ok := strings.Cut(t.Name, "."); ok {
		text = Quote(schema) + "." + Quote(name)
	}
	if t.Array {
		text += "[]"
	}
	return text
}

// checkExpr checks an expression, if there is one, over the rows of t or over none.
func checkExpr(cat *catalog.Catalog, t *catalog.Table, expr string, want value.Type) error {
	if expr == "" {
		return nil
	}
	_, err := planner.Expression(withoutBodies(cat), checking, t, expr, want)
	return err
}

// describe gives the columns of a query.
func describe(cat *catalog.Catalog, query string, params ...value.Type) ([]plan.ResultColumn, error) {
	stmts, err := parse.Script(query)
	if err != nil {
		return nil, err
	}
	options := checking
	options.Params = params
	q, err := planner.Select(withoutBodies(cat), options, stmts[0].Stmt)
	if err != nil {
		return nil, err
	}
	for i, column := range q.Columns {
		if column.Type.Base == value.BaseRecord { // A stored column has no table's name, which may change.
			q.Columns[i].Type.Name = ""
		}
	}
	return q.Columns, nil
}

// checkBody plans a function's body as a query that sees its arguments.
func checkBody(cat *catalog.Catalog, f *catalog.Function, body form) error {
	query := strings.TrimSuffix(strings.TrimPrefix(f.Body, body.before), body.after)
	if !body.query {
		query = "SELECT " + query
	}
	var args []string
	var params []value.Type
	for _, arg := range f.Args {
		params = append(params, arg.Type)
		if arg.Name != "" {
			args = append(args, nullOf(arg.Type)+" AS "+Quote(arg.Name))
		}
	}
	_, err := describe(cat, "SELECT FROM (SELECT "+strings.Join(args, ", ")+") "+Quote(f.Name)+", LATERAL ("+query+") \" body\"", params...)
	return err
}

// constant computes an expression that is built from literals, operators and casts alone.
func (c *change) constant(expr string, want value.Type) (v value.Value, constant bool, err error) {
	tree, err := parse.Expression(expr)
	if err != nil {
		return v, false, err
	}
	constant = true
	Walk(tree, func(m proto.Message) bool {
		switch m.(type) {
		case *pg.FuncCall, *pg.SQLValueFunction, *pg.SubLink:
			constant = false
		}
		return constant
	})
	if !constant {
		return v, false, nil
	}
	scalar, err := planner.Expression(c.cat, checking, nil, expr, want)
	if err != nil {
		return v, false, err
	}
	var env plan.Env
	env.Args = env.AppendArgs(nil, scalar.Args)
	v, err = scalar.Expr.Eval(&env)
	return v, true, err
}
