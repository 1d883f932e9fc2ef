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

// This file binds json_to_record and its kin, through which PostgREST passes a function's arguments. Each
// column is an expression of the document. So one that comes from a parameter is as good as a parameter.

// makesRecords reports whether a built-in function is one of them.
func makesRecords(name string) bool {
	_, rest, _ := strings.Cut(name, "_")
	return strings.HasPrefix(name, "json") && slices.Contains([]string{"to_record", "to_recordset", "populate_record", "populate_recordset"}, rest)
}

func (s *scope) jsonRecords(in invocation) (*query, operand) {
	s.late++
	kind, _, _ := strings.Cut(in.name, "_")
	refuseIf(len(in.args) > 2 || slices.ContainsFunc(in.labels, func(label string) bool { return label != "" }), in.name+" with named arguments or a third one")
	document, base := s.coerce(in.args[len(in.args)-1], value.Of(value.Base(kind)), builtin.Implicit), operand{expr: logical.Null, typ: recordType}
	refuseIf(s.reuse(1, document.expr).Volatile, "a volatile argument of "+in.name)
	if len(in.args) == 2 {
		base = s.baseRow(in.args[0])
		if in.definitions != nil {
			fail(sqlerr.SyntaxError, "a column definition list is redundant for a function returning a named composite type")
		}
	} else {
		base.shape = s.definedColumns(in)
	}
	q := &query{composite: true, rowType: base.rowType, ordinality: logical.One}
	q.Rel = (&logical.Select{})
	if strings.HasSuffix(in.name, "set") {
		items := s.asList(s.setFunction(kind+"_array_elements", []operand{document}))
		q.Rel, q.ordinality, document = items.Rel, items.ordinality, items.columns[0].operand
	}
	object := document.as(call(builtin.JSONObject(document.typ), document.expr))
	for _, c := range s.expand(base) {
		o := s.jsonColumn(object, c)
		if c.domain != "" { // Without a document, nothing is checked.
			o.expr = logical.If(&plan.IsNull{Value: document.expr}, logical.Null, o.expr)
		}
		q.columns = append(q.columns, &column{name: c.name, operand: o})
	}
	if in.name != kind+"_populate_record" {
		return s.checked(q, everyColumn), operand{}
	}
	return nil, base.as(logical.If(&plan.IsNull{Value: document.expr}, base.expr, s.wholeOf(q.columns).expr))
}

// baseRow gives the first argument of json_populate_record with its fields.
func (s *scope) baseRow(o operand) operand {
	if o.rowType != "" && o.shape != nil {
		return o
	}
	row, known := s.nullRowOf(o.typ)
	refuseIf(!known || o.domain != "" || !isNullConstant(o), "filling a row from JSON, other than a NULL one of a composite type,")
	return row
}

func (s *scope) definedColumns(in invocation) (columns []*column) {
	if in.definitions == nil && s.clause == "functions in FROM" {
		fail(sqlerr.SyntaxError, `a column definition list is required for functions returning "record"`)
	}
	refuseIf(in.definitions == nil, in.name+" without a column definition list")
	for _, node := range in.definitions {
		definition := node.GetColumnDef()
		only(definition, "colname", "type_name", "is_local")
		if s.budget.Spend(len(columns) / 8); slices.ContainsFunc(columns, func(c *column) bool { return c.name == definition.GetColname() }) {
			fail(duplicateColumn, "column name %q specified more than once", definition.GetColname())
		}
		columns = append(columns, &column{name: definition.GetColname(), operand: s.ofType(s.typeNamed(definition.GetTypeName()))})
	}
	return columns
}

// jsonColumn reads a column from an object, as its type's input function would. If there is no such member, it keeps its value.
func (s *scope) jsonColumn(object operand, c *column) operand {
	refuseIf(c.typ.Composite || c.typ.Base == value.BaseRecord || c.typ.Base == value.BaseOpaque && c.typ.Array || c.typ.Base == value.BaseInterval && c.typ.Mod != 0,
		"reading the column "+c.name+" of type "+c.typ.String()+" from JSON")
	s.reuse(2, object.expr)
	member := s.builtin("->", object, operand{expr: &plan.Const{Value: value.Text(c.name)}, typ: textType})
	read := builtin.JSONColumn(member.typ, c.typ.Array, c.typ.Base == value.BaseJSON || c.typ.Base == value.BaseJSONB)
	o := operand{expr: call(s.styled(read), member.expr), typ: read.Result}
	o = s.coerce(s.coerce(o, c.typ.Unmodified(), builtin.Explicit), c.typ, builtin.Assignment)
	if c.expr != logical.Null {
		o.expr = logical.If(&plan.IsNull{Value: member.expr}, c.expr, o.expr)
	}
	return c.as(s.toDomain(o, "", c.domain).expr)
}

// definitionsOf gives the column definition list of a function in FROM, or nil.
func definitionsOf(r *pg.RangeFunction, function []*pg.Node) []*pg.Node {
	inner := function[1].GetList().GetItems()
	if len(inner) == 0 {
		if r.GetOrdinality() && r.GetColdeflist() != nil {
			fail(sqlerr.SyntaxError, "WITH ORDINALITY cannot be used with a column definition list")
		}
		return r.GetColdeflist()
	}
	if r.GetColdeflist() != nil {
		fail(sqlerr.SyntaxError, "multiple column definition lists are not allowed for the same function")
	}
	return inner
}
