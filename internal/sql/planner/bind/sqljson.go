package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file binds the standard's syntax for JSON, by the functions that do the same.

var jsonType, jsonbType = value.Of(value.BaseJSON), value.Of(value.BaseJSONB)

// jsonSyntaxName is also that of the column. It is empty for any other node.
func jsonSyntaxName(node *pg.Node) string {
	switch n := node.GetNode().(type) {
	case *pg.Node_JsonObjectConstructor:
		return "json_object"
	case *pg.Node_JsonArrayConstructor:
		return "json_array"
	case *pg.Node_JsonArrayAgg:
		return "json_arrayagg"
	case *pg.Node_JsonObjectAgg:
		return "json_objectagg"
	case *pg.Node_JsonFuncExpr:
		return strings.ToLower(strings.TrimSuffix(n.JsonFuncExpr.GetOp().String(), "_OP"))
	}
	return ""
}

func (s *scope) jsonObject(c *pg.JsonObjectConstructor) operand {
	var args []operand
	for _, pair := range c.GetExprs() {
		args = append(args, s.expr(pair.GetJsonKeyValue().GetKey()), s.jsonItem(pair.GetJsonKeyValue().GetValue()))
	}
	f := s.jsonBuilder("object", c.GetOutput(), args)
	return s.apply(f, args...)
}

func (s *scope) jsonArray(c *pg.JsonArrayConstructor) operand {
	args := logical.Each(c.GetExprs(), func(n *pg.Node) operand { return s.jsonItem(n.GetJsonValueExpr()) })
	f := s.jsonBuilder("array", c.GetOutput(), args)
	o := s.apply(f, args...)
	if built := o.expr.(*plan.Call); c.GetAbsentOnNull() {
		o.expr = &plan.Call{Func: builtin.WithoutNullArguments(built.Func), Args: built.Args}
	}
	return o
}

func (s *scope) jsonItem(item *pg.JsonValueExpr) operand {
	return s.resolve(s.expr(unformatted(item))) // Unlike a key, a value without a type is text.
}

func unformatted(item *pg.JsonValueExpr) *pg.Node {
	refuseIf(item.GetFormat().GetFormatType() != pg.JsonFormatType_JS_FORMAT_DEFAULT, "FORMAT JSON")
	return item.GetRawExpr()
}

// jsonResult gives the type of what is built of some values.
func (s *scope) jsonResult(output *pg.JsonOutput, args []operand) value.Type {
	usual := jsonType
	if slices.ContainsFunc(args, func(o operand) bool { return o.typ == jsonbType && o.domain == "" }) {
		usual = jsonbType
	}
	gives := s.jsonOutput(output, usual)
	refuseIf(gives != jsonType && gives != jsonbType, "building JSON as type "+gives.String())
	return gives
}

// jsonBuilder finds the function that builds an object or an array, and makes the arguments fit for it.
func (s *scope) jsonBuilder(kind string, output *pg.JsonOutput, args []operand) *builtin.Func {
	refuseIf(s.before(16), "JSON_"+strings.ToUpper(kind)+", before PostgreSQL 16,")
	gives := s.jsonResult(output, args)
	for i, arg := range args {
		s.leaveUntyped(arg)
		args[i] = s.inJSONForm(s.resolve(arg))
	}
	s.refuseOwnJSON(args)
	return logical.Must(builtin.Function(string(gives.Base)+"_build_"+kind, typesOf(args)))
}

func (s *scope) jsonOutput(output *pg.JsonOutput, usual value.Type) value.Type {
	s.late++
	s.mutable = true
	if output == nil {
		return usual
	}
	t, domain := s.typeNamed(output.GetTypeName())
	refuseIf(domain != "" || output.GetReturning().GetFormat().GetFormatType() != pg.JsonFormatType_JS_FORMAT_DEFAULT, "RETURNING a domain or a FORMAT")
	return t
}

func (s *scope) jsonArrayAgg(c *pg.JsonArrayAgg) operand {
	refuseIf(s.before(16), "JSON_ARRAYAGG, before PostgreSQL 16,")
	if c.GetAbsentOnNull() {
		return s.jsonAggregate("_agg_strict", c.GetConstructor(), unformatted(c.GetArg()))
	}
	return s.jsonAggregate("_agg", c.GetConstructor(), unformatted(c.GetArg()))
}

func (s *scope) jsonObjectAgg(c *pg.JsonObjectAgg) operand {
	refuseIf(s.before(16), "JSON_OBJECTAGG, before PostgreSQL 16,")
	return s.jsonAggregate("_object_agg", c.GetConstructor(), c.GetArg().GetKey(), unformatted(c.GetArg().GetValue()))
}

// jsonAggregate calls the aggregate whose name is json or jsonb followed by a suffix.
func (s *scope) jsonAggregate(suffix string, c *pg.JsonAggConstructor, args ...*pg.Node) operand {
	gives := s.jsonResult(c.GetOutput(), logical.Each(args, s.unphrased))
	return s.funcCall(&pg.FuncCall{
		Funcname: []*pg.Node{pg.MakeStrNode(systemSchema), pg.MakeStrNode(string(gives.Base) + suffix)},
		Args:     args, AggFilter: c.GetAggFilter(), AggOrder: c.GetAggOrder(), Over: c.GetOver(),
	})
}

// isJSON binds IS JSON.
func (s *scope) isJSON(test *pg.JsonIsPredicate) operand {
	refuseIf(s.before(16), "IS JSON, before PostgreSQL 16,")
	o := s.resolve(s.expr(test.GetExpr()))
	refuseIf(!slices.Contains([]value.Type{textType, value.Of(value.BaseVarchar), jsonType, jsonbType}, o.typ.Unmodified()), "IS JSON on type "+o.typ.String())
	return boolean(call(builtin.IsJSON(o.typ, strings.ToLower(strings.TrimPrefix(test.GetItemType().String(), "JS_TYPE_"))), o.expr))
}
