package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file binds the functions, operators and casts of the extensions that bring types of their own.

func withoutSchema(t resolve.Type) resolve.Type { return t[strings.LastIndexByte(string(t), '.')+1:] }

// implement notes what computes a callee of such an extension, if anything does. An operator calls a function.
func (b *Binder) implement(c *callee, calls string) *callee {
	f := builtin.OfExtension(c.origin, c.Name.Name, logical.Each(c.Args, withoutSchema))
	if f != nil {
		c.extension, c.system = f, &resolve.Routine{Result: b.extensionType(c, f.Result), Calls: calls}
	}
	return c
}

// extensionType adds the schema to a type of the callee's extension, or of one that it builds on.
func (b *Binder) extensionType(c *callee, name resolve.Type) resolve.Type {
	if element, _ := name.Element(); b.rules.Types[resolve.Name{Schema: systemSchema, Name: string(element)}] != "" {
		return name
	}
	if c.origin == "earthdistance" && name == value.CubeType {
		return b.rules.Base(c.Args[0])
	}
	return typeID(c.Schema, string(name))
}

// callExtension takes arguments that have been cast.
func (s *scope) callExtension(c *choice, args []operand, returns resolve.Type) (*query, operand) {
	if c.Places != nil {
		args = inPlaces(c, args, slices.Max(c.Places)+1)
		refuseIf(slices.ContainsFunc(args, func(o operand) bool { return o.expr == nil }), "skipping an argument of "+c.Of.Name.Name)
	}
	// Those casts are implemented without the modifier that they take.
	if c.Of.origin == "vector" && len(args) == 3 {
		s.refuseCallee(c.Of)
	}
	if f := c.Of.extension.SetFunc(typesOf(args)); f != nil {
		return s.asList(s.expansionOf(f, args)), operand{}
	}
	gives := s.held(returns, args...)
	for i := range args {
		args[i].typ.Structured = false // The extension's own functions know the JSON form.
	}
	f := c.Of.extension.Func(typesOf(args), gives)
	if err := f.CheckShapes(); err != nil {
		logical.Fail(err)
	}
	return nil, s.unlessNull(s.typed(s.withPrefix(s.apply(f, args...)), returns), args)
}

// withPrefix adds to a test for an ancestor in an ltree what it implies of their texts, which a scan can probe.
func (b *Binder) withPrefix(o operand) operand {
	test := o.expr.(*plan.Call)
	path, ancestor, ok := builtin.TestsAncestor(test.Func)
	if !ok || b.reuse(1, test).Volatile {
		return o
	}
	startsWith := logical.Must(builtin.Function("starts_with", []value.Type{textType, textType}))
	return o.as(logical.And(call(startsWith, test.Args[path], test.Args[ancestor]), test))
}

// extensionCast gives what computes one of an extension's casts, or nil.
func (b *Binder) extensionCast(cast *catalog.Cast) *builtin.ExtensionFunc {
	if cast == nil {
		return nil
	}
	for _, f := range b.catalog.SignaturesOf(cast.Calls.Schema, cast.Calls.Name) {
		if f.ID == cast.Calls.ID && !f.Restricted {
			return builtin.OfExtension(b.catalog.OriginOf(f), f.Name, logical.Each(identities(f.Args), withoutSchema))
		}
	}
	return nil
}

// inJSONForm opens a composite value and applies an extension's cast to json, as the functions that make JSON do, also to the fields of a row.
func (s *scope) inJSONForm(o operand) operand {
	hasForm := func(t value.Type) bool { return t.Structured && !t.Array && t.Understood() != "" }
	changes := func(t value.Type) bool { return hasForm(t) || s.listedType(t).Composite }
	switch read, inner := s.deepReader(o.typ); {
	case read != nil:
		return operand{expr: call(read, o.expr), typ: read.Result, inner: inner}
	case hasForm(o.typ):
		return s.coerce(o, value.Of(value.BaseJSON), builtin.Explicit)
	case o.typ != recordType || o.shape == nil || !slices.ContainsFunc(typesInside(o), changes):
		return o
	}
	return s.once(o, func(o operand) operand {
		row := record(logical.Each(s.expand(o), func(c *column) *column { return &column{name: c.name, operand: s.inJSONForm(c.operand)} }))
		return row.as(logical.If(&plan.IsNull{Value: o.expr}, logical.Null, row.expr))
	})
}

// opaqueSubscript binds a coordinate of a point, or an item of an hstore.
func (s *scope) opaqueSubscript(o operand, indices []*pg.A_Indices) operand {
	var f *builtin.Func
	switch o.typ.Understood() {
	case value.PointType:
		f = builtin.Coordinate
	case value.HStoreType:
		f = builtin.OfExtension("hstore", "->", []resolve.Type{value.HStoreType, resolve.Text}).Func([]value.Type{o.typ, textType}, textType)
	}
	refuseIf(f == nil || len(indices) > 1 || indices[0].GetIsSlice(), "a subscript of type "+o.typ.String())
	return s.apply(f, o, s.assign(s.expr(indices[0].GetUidx()), f.Args[1], "a subscript"))
}
