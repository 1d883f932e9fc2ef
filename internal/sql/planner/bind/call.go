package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// invocation is a call with its arguments bound.
type invocation struct {
	schema, name string
	args         []operand
	// labels has the name of each argument, or "" if it is given by position.
	labels []string
}

func (s *scope) invocation(c *pg.FuncCall) invocation {
	refuseIf(c.GetFuncVariadic(), "VARIADIC")
	var in invocation
	in.schema, in.name = qualified(names(c.GetFuncname()))
	for _, arg := range c.GetArgs() {
		named := arg.GetNamedArgExpr()
		if named != nil {
			arg = named.GetArg()
		}
		in.args, in.labels = append(in.args, s.expr(arg)), append(in.labels, named.GetName())
	}
	return in
}

func (s *scope) funcCall(c *pg.FuncCall) operand {
	schema, name := qualified(names(c.GetFuncname()))
	switch system := schema == "" || schema == systemSchema; {
	case c.GetAggWithinGroup():
		refuseIf(!system || c.GetOver() != nil, name+" WITHIN GROUP")
		return s.orderedSetCall(name, c)
	case c.GetOver() != nil:
		return s.windowCall(name, c)
	case system && builtin.IsAggregate(name):
		return s.aggregateCall(name, c)
	case system && builtin.IsWindow(name):
		fail(wrongObjectType, "window function %s requires an OVER clause", name)
	case c.GetAggStar() || c.GetAggDistinct() || c.GetAggFilter() != nil || len(c.GetAggOrder()) > 0:
		fail(wrongObjectType, "%s is not an aggregate function that Fanlight supports", name)
	}
	in := s.invocation(c)
	q, o := s.invoke(in)
	if q == nil {
		return o
	}
	return s.joinSet(in, q)
}

func (s *scope) sameCall(a, b invocation) bool {
	same := func(a, b operand) bool { return a.typ == b.typ && s.budget.Equal(a.expr, b.expr) }
	return a.schema == b.schema && a.name == b.name && slices.Equal(a.labels, b.labels) && slices.EqualFunc(a.args, b.args, same)
}

// invoke calls a function. It gives a query if that returns rows, and otherwise its value.
func (s *scope) invoke(in invocation) (*query, operand) {
	f, args := s.userFunction(in)
	if f != nil && (in.schema != "" || shadows(f, in)) {
		return s.inline(f, args)
	}
	var q *query
	o, err := logical.Catch(func() (o operand) {
		q, o = s.systemFunction(in)
		return o
	})
	if err != nil && f != nil && sqlerr.From(err).Code == sqlerr.UndefinedFunction {
		return s.inline(f, args)
	}
	return q, logical.Must(o, err)
}

// systemFunction calls a built-in function. An extension's may be named with any schema.
func (s *scope) systemFunction(in invocation) (*query, operand) {
	if in.schema != "" && in.schema != systemSchema && s.catalog.Schema(in.schema) == nil {
		fail(invalidSchemaName, "schema %q does not exist", in.schema)
	}
	if slices.ContainsFunc(in.labels, func(label string) bool { return label != "" }) {
		in.args = s.positional(in)
	}
	if s.options.Function != nil {
		if f := s.options.Function(in.name, typesOf(in.args)); f != nil {
			return nil, s.apply(f, in.args...)
		}
	}
	switch name := in.name; {
	case builtin.IsSetFunc(name):
		return s.setFunction(name, in.args), operand{}
	case len(in.args) == 0 && slices.Contains([]string{"now", "transaction_timestamp", "statement_timestamp"}, name):
		return nil, s.now()
	case len(in.args) == 1 && name == "age":
		today := s.coerce(s.coerce(s.now(), value.Of(value.BaseDate), builtin.Explicit), in.args[0].typ, builtin.Explicit)
		return nil, s.builtin(name, today, in.args[0])
	case len(in.args) == 1 && name == "enum_range" && !in.args[0].typ.Array && in.args[0].typ.Base == value.BaseEnum:
		labels := logical.Each(s.labels(in.args[0].typ), value.Text)
		return nil, operand{expr: &plan.Const{Value: value.Array(labels)}, typ: in.args[0].typ.ArrayOf()}
	case name == "current_setting" && (len(in.args) == 1 || len(in.args) == 2):
		return nil, s.setting(in.args)
	case slices.Contains([]string{"set_config", "nextval", "setval", "currval", "pg_sleep", "clock_timestamp"}, name):
		refuse("the volatile function %s", name)
	case strings.HasPrefix(name, "regexp_"):
		in.args = s.qualifiedBy(in.schema).asOperands(in.args...)
	case slices.Contains([]string{"array", "subscript", "slice"}, name):
		fail(sqlerr.UndefinedFunction, "function %s does not exist", name)
	}
	return nil, s.builtinOrCast(in)
}

// builtinOrCast also reads a call such as date(x) as a cast.
func (s *scope) builtinOrCast(in invocation) operand {
	f, err := builtin.Function(in.name, typesOf(in.args))
	if err != nil && len(in.args) == 1 {
		if t, err := value.LookupType(in.name, nil); err == nil {
			return s.coerce(in.args[0], t, builtin.Explicit)
		}
	}
	return s.apply(logical.Must(f, err), in.args...)
}

// positional orders named arguments, for the one built-in function that is often called with them.
func (s *scope) positional(in invocation) []operand {
	if in.name != "make_interval" {
		fail(sqlerr.UndefinedFunction, "function %s does not exist with named arguments", in.name)
	}
	labels := []string{"years", "months", "weeks", "days", "hours", "mins", "secs"}
	args := slices.Repeat([]operand{{expr: &plan.Const{Value: value.Int(0)}, typ: int4Type}}, len(labels))
	for i, arg := range in.args {
		if in.labels[i] != "" {
			i = slices.Index(labels, in.labels[i])
		}
		if i < 0 || i >= len(args) {
			fail(sqlerr.UndefinedFunction, "function make_interval has no such argument")
		}
		args[i] = arg
	}
	return args
}

func (s *scope) builtin(name string, args ...operand) operand {
	return s.apply(logical.Must(builtin.Function(name, typesOf(args))), args...)
}

func (s *scope) apply(f *builtin.Func, args ...operand) operand {
	if f.Volatile && s.mode == Live {
		refuse("the volatile function %s in a live query", f.Name)
	}
	return result(&plan.Call{Func: s.collated(f, args...), Args: s.coerceAll(args, f.Args)}, f.Result, args...)
}

func (b *Binder) collated(f *builtin.Func, args ...operand) *builtin.Func {
	return b.underCollation(f, args)
}

func (s *scope) setFunction(name string, args []operand) *query {
	f := logical.Must(builtin.LookupSetFunc(name, typesOf(args)))
	rows := &logical.Expand{Func: f, Args: s.coerceAll(args, f.Args), Vars: logical.NewVars(len(f.Results) + 1)}
	q := &query{ordinality: rows.Vars[len(f.Results)]}
	q.Rel = rows
	for i, t := range f.Results {
		q.columns = append(q.columns, &column{name: f.Columns[i], operand: result(rows.Vars[i], t, args...)})
	}
	return q
}

func (s *scope) now() operand {
	s.readsNow = true
	o := operand{expr: &plan.Now{}, typ: value.Of(value.BaseTimestampTZ)}
	if s.mode == Live {
		o.expr = &logical.Time{}
	}
	return o
}

func valueFunctionName(f *pg.SQLValueFunction) string {
	return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(f.GetOp().String(), "SVFOP_"), "_N"))
}

func (s *scope) valueFunction(f *pg.SQLValueFunction) operand {
	name := valueFunctionName(f)
	if slices.Contains([]string{"current_user", "current_role", "user"}, name) {
		return operand{expr: &plan.Const{Value: value.Text(s.user.Name)}, typ: value.Of(value.BaseName)}
	}
	typeName, ok := map[string]string{
		"current_date": "date", "current_timestamp": "timestamptz", "localtime": "time", "localtimestamp": "timestamp",
	}[name]
	if !ok {
		if s.options.Function == nil || s.options.Function(name, nil) == nil {
			refuse("%s", strings.ToUpper(name))
		}
		return s.apply(s.options.Function(name, nil))
	}
	var mods []int32
	if f.GetTypmod() >= 0 {
		mods = []int32{f.GetTypmod()}
	}
	return s.coerce(s.now(), logical.Must(value.LookupType(typeName, mods)), builtin.Explicit)
}
