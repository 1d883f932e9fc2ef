package bind

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file binds JSON_EXISTS, JSON_VALUE and JSON_QUERY, which swallow errors unless a clause says otherwise.

const noJSONItem sqlerr.Code = "22035"

// jsonClauses are those that the three functions share with a column of JSON_TABLE.
type jsonClauses interface {
	GetWrapper() pg.JsonWrapper
	GetQuotes() pg.JsonQuotes
	GetOnEmpty() *pg.JsonBehavior
	GetOnError() *pg.JsonBehavior
}

// pathSearch is a document with a path to follow in it. The name is that of the syntax.
type pathSearch struct {
	*scope
	name           string
	document, path operand
}

func (s *scope) jsonQuery(node *pg.Node) operand {
	c, name := node.GetJsonFuncExpr(), strings.ToUpper(jsonSyntaxName(node))
	search := s.pathSearch(name, s.jsonDocument(name, c.GetContextItem()), s.expr(c.GetPathspec()))
	switch c.GetOp() {
	case pg.JsonExprOp_JSON_EXISTS_OP:
		return search.exists(s.jsonOutput(c.GetOutput(), boolType), c)
	case pg.JsonExprOp_JSON_VALUE_OP:
		return search.scalar(s.jsonOutput(c.GetOutput(), textType), c)
	default:
		return search.part(s.jsonOutput(c.GetOutput(), jsonbType), c)
	}
}

func (s *scope) jsonDocument(name string, item *pg.JsonValueExpr) operand {
	refuseIf(s.before(17), name+", before PostgreSQL 17,")
	document := s.jsonItem(item)
	refuseIf(document.typ != jsonbType && document.typ != jsonType && document.typ != textType, name+" of type "+document.typ.String())
	return s.coerce(document, jsonbType, builtin.Explicit)
}

func (s *scope) pathSearch(name string, document, path operand) pathSearch {
	path = s.coerce(path, value.Of(value.BaseJSONPath), builtin.Explicit)
	written, isConstant := logical.Constant(path.expr)
	refuseIf(!isConstant || strings.Contains(written.Str(), `$"`), name+" with a computed path or a variable") // A missing one is an error.
	s.reuse(6, document.expr)
	return pathSearch{s, name, document, path}
}

func (s pathSearch) items() operand { return s.builtin("jsonb_path_query_array", s.document, s.path) }

func (s pathSearch) exists(gives value.Type, clauses jsonClauses) operand {
	refuseIf(gives != boolType, s.name+" that tests a path and returns "+gives.String())
	return s.orElse(s.builtin("jsonb_path_exists", s.document, s.path), s.fallback(clauses.GetOnError(), gives, logical.False, "TRUE", "FALSE", "UNKNOWN"))
}

func (s pathSearch) scalar(gives value.Type, clauses jsonClauses) operand {
	refuseIf(gives.Array || gives.Base == value.BaseOpaque || gives.Base == value.BaseRecord || gives == jsonType || gives == jsonbType ||
		gives.Mod != 0 && gives.Base != value.BaseNumeric && gives.Base != value.BaseVarchar, s.name+" that returns "+gives.String())
	item := s.ofType(textType, "").as(call(builtin.OnlyItem(textType), s.items().expr))
	return s.withFallbacks(s.coerce(s.coerce(item, gives.Unmodified(), builtin.Explicit), gives, builtin.Assignment), clauses, "NULL", "DEFAULT")
}

func (s pathSearch) part(gives value.Type, clauses jsonClauses) operand {
	refuseIf(gives != jsonbType && gives != jsonType, s.name+" that returns "+gives.String())
	refuseIf(clauses.GetWrapper() == pg.JsonWrapper_JSW_CONDITIONAL || clauses.GetQuotes() == pg.JsonQuotes_JS_QUOTES_OMIT,
		s.name+" with a conditional wrapper or without quotes")
	o := s.items()
	if clauses.GetWrapper() != pg.JsonWrapper_JSW_UNCONDITIONAL {
		o.expr = call(builtin.OnlyItem(jsonbType), o.expr)
	}
	return s.withFallbacks(s.coerce(o, gives, builtin.Explicit), clauses, "NULL", "DEFAULT", "EMPTY", "EMPTY_ARRAY", "EMPTY_OBJECT")
}

func (s pathSearch) withFallbacks(o operand, clauses jsonClauses, allowed ...string) operand {
	onEmpty := cmp.Or(s.fallback(clauses.GetOnEmpty(), o.typ, logical.Null, allowed...),
		logical.Raise(sqlerr.New(noJSONItem, "no SQL/JSON item found for specified path")))
	o = s.orElse(o, s.fallback(clauses.GetOnError(), o.typ, logical.Null, allowed...))
	if onEmpty == logical.Null && clauses.GetWrapper() != pg.JsonWrapper_JSW_UNCONDITIONAL {
		return o
	}
	return o.as(logical.If(logical.Equals(s.orElse(s.items(), logical.Null).expr, jsonFallbacks["EMPTY"]), onEmpty, o.expr))
}

// orElse gives another value where o fails, unless that value is nil or the document itself fails.
func (s pathSearch) orElse(o operand, otherwise expr) operand {
	if otherwise == nil {
		return o
	}
	return o.as(s.after([]expr{s.document.expr}, logical.If(succeeds(o.expr), o.expr, otherwise)))
}

func succeeds(e expr) expr { return &plan.IsNull{Value: &plan.Caught{Value: e}} }

var jsonFallbacks = map[string]expr{
	"NULL": logical.Null, "UNKNOWN": logical.Null, "TRUE": logical.True, "FALSE": logical.False,
	"EMPTY": &plan.Const{Value: value.JSONB("[]")}, "EMPTY_ARRAY": &plan.Const{Value: value.JSONB("[]")}, "EMPTY_OBJECT": &plan.Const{Value: value.JSONB("{}")},
}

// fallback binds what stands before ON EMPTY or ON ERROR. It gives nil for ERROR.
func (s pathSearch) fallback(clause *pg.JsonBehavior, gives value.Type, usual expr, allowed ...string) expr {
	switch word := strings.TrimPrefix(clause.GetBtype().String(), "JSON_BEHAVIOR_"); {
	case clause == nil:
		return usual
	case word == "ERROR":
		return nil
	case !slices.Contains(allowed, word):
		fail(sqlerr.SyntaxError, "invalid ON EMPTY or ON ERROR behavior for %s", s.name)
	case word != "DEFAULT":
		return jsonFallbacks[word]
	}
	o := s.expr(clause.GetExpr())
	_, isConstant := logical.Constant(o.expr)
	refuseIf(!isConstant || !o.isKnown() || gives.Mod != 0 || !s.converts(o, gives, builtin.Implicit), s.name+" with a DEFAULT that is no constant of its type")
	return s.coerce(o, gives, builtin.Implicit).expr
}
