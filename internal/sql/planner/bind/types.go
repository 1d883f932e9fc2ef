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
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var (
	unknownType = value.Of(value.BaseUnknown)
	boolType    = value.Of(value.BaseBool)
	int4Type    = value.Of(value.BaseInt4)
	int8Type    = value.Of(value.BaseInt8)
	textType    = value.Of(value.BaseText)
	recordType  = value.Of(value.BaseRecord)
)

// operand is an expression with its type. One of unknown type is a constant or a parameter.
type operand struct {
	expr expr
	typ  value.Type
	// collation is nil for the database's own.
	collation  *catalog.Collation
	derivation derivation
	// sortedAs, if set, has the collation in which the value sorts, where that is not the one in which
	// it compares. PostgreSQL settles the second before it inlines a function, and the first after.
	sortedAs *operand
	// domain names the domain that the value is of, as catalog.DomainOf reads it.
	domain string
	// shape has the names and types of a record's fields, if they are known.
	shape []*column
	// inner has the types of the values inside records whose fields are not known, at any depth.
	inner []value.Type
	// rowType is the qualified name of the table or view that a record is a row of.
	rowType string
}

func boolean(e expr) operand { return operand{expr: e, typ: boolType} }

// as is another expression of the same type and collation.
func (o operand) as(e expr) operand {
	o.expr = e
	return o
}

// result is an expression of type t that is computed from inputs.
func result(e expr, t value.Type, inputs ...operand) operand {
	o := operand{expr: e, typ: t}
	if o.refuseOpaque(inputs); t.Base == value.BaseRecord {
		o.inner = typesInside(inputs...)
	}
	if o.collatable() {
		return o.from(inputs...)
	}
	return o
}

func typesOf(operands []operand) []value.Type {
	return logical.Each(operands, func(o operand) value.Type { return o.typ })
}

func call(f *builtin.Func, args ...expr) expr {
	if f == nil {
		return args[0]
	}
	return &plan.Call{Func: f, Args: args}
}

func (s *scope) constant(v value.Value, t value.Type) operand {
	if s.fromUser && s.mode == Live && !v.IsNull() {
		return operand{expr: &logical.Literal{Value: v}, typ: t}
	}
	return operand{expr: &plan.Const{Value: v}, typ: t}
}

func (b *Binder) coerce(o operand, to value.Type, context builtin.CastContext) operand {
	if o.domain = ""; o.typ == to {
		return o
	}
	if to.Base == value.BaseOpaque {
		return b.toOpaque(o, to)
	}
	if param, ok := o.expr.(*plan.Param); ok && o.typ == unknownType {
		if b.params[param.Index] == unknownType {
			b.params[param.Index] = to.Unmodified()
		} else if b.params[param.Index] != to.Unmodified() {
			fail(ambiguousParameter, "inconsistent types deduced for parameter $%d", param.Index+1)
		}
		o.typ = b.params[param.Index]
		return b.coerce(o, to, context)
	}
	cast := b.styled(b.castFunction(o, to, context), o)
	convert := func(e expr) expr {
		if e = call(cast, e); to.Base == value.BaseEnum && o.typ.Name != to.Name {
			return call(builtin.EnumCheck(to, b.labels(to)), e)
		}
		return e
	}
	text, isConstant := logical.Constant(o.expr)
	if !isConstant || o.typ != unknownType {
		return result(convert(o.expr), to, o)
	}
	// As in PostgreSQL, a bad literal fails the statement at once.
	v := b.budget.Keep(logical.Must(convert(&plan.Const{Value: text}).Eval(&plan.Env{})))
	if _, isLiteral := o.expr.(*logical.Literal); isLiteral {
		return result(&logical.Literal{Value: v}, to, o)
	}
	return result(&plan.Const{Value: v}, to, o)
}

// coerceAll casts each operand to its type, implicitly.
func (b *Binder) coerceAll(operands []operand, types []value.Type) []expr {
	exprs := make([]expr, len(operands))
	for i, o := range operands {
		exprs[i] = b.coerce(o, types[i], builtin.Implicit).expr
	}
	return exprs
}

// resolve takes a value of unknown type as text.
func (b *Binder) resolve(o operand) operand {
	if o.typ != unknownType {
		return o
	}
	if param, ok := o.expr.(*plan.Param); ok && b.params[param.Index] != unknownType {
		return b.coerce(o, b.params[param.Index], builtin.Implicit)
	}
	return b.coerce(o, textType, builtin.Implicit)
}

// assign casts a value that is stored or returned. The place names what takes it.
func (b *Binder) assign(o operand, to value.Type, place string) operand {
	if !b.converts(o, to, builtin.Assignment) {
		fail(sqlerr.DatatypeMismatch, "%s is of type %s but expression is of type %s", place, to, o.typ)
	}
	return b.coerce(o, to, builtin.Assignment)
}

// unify casts operands to their common type. It gives them, and an operand to model the result on.
func (b *Binder) unify(operands []operand) ([]expr, operand) {
	id := logical.Must(b.commonType(operands))
	common := b.held(id, operands...)
	if !slices.ContainsFunc(operands, func(o operand) bool { return o.typ != operands[0].typ || o.typ.Unmodified() != common }) {
		common = operands[0].typ
	}
	return b.coerceAll(operands, slices.Repeat([]value.Type{common}, len(operands))), b.typed(result(nil, common, operands...), id)
}

func (b *Binder) commonType(operands []operand) (resolve.Type, error) {
	types := b.identities(operands)
	common, clashing := b.rules.Common(types)
	if clashing != "" {
		return "", sqlerr.New(sqlerr.DatatypeMismatch, "types %s and %s cannot be matched", b.spell(common), b.spell(clashing))
	}
	for _, t := range types {
		if !b.rules.Converts(t, common, resolve.Implicit) {
			return "", sqlerr.New(cannotCoerce, "could not convert type %s to %s", b.spell(t), b.spell(common))
		}
	}
	return common, nil
}

func (s *scope) condition(node *pg.Node, construct string) expr {
	sets := s.setCalls
	o := s.expr(node)
	s.requireNoSet(sets, construct)
	return s.asCondition(o, construct)
}

func (s *scope) asCondition(o operand, construct string) expr {
	if o.typ != boolType && o.typ != unknownType {
		fail(sqlerr.DatatypeMismatch, "argument of %s must be type boolean, not type %s", construct, o.typ)
	}
	return s.coerce(o, boolType, builtin.Implicit).expr
}

func (b *Binder) labels(t value.Type) []string {
	if enum := b.catalog.EnumOf(t.Name); enum != nil {
		return enum.Labels
	}
	return nil
}

func (s *scope) collate(clause *pg.CollateClause) operand {
	o := s.expr(clause.GetArg())
	if !o.collatable() {
		fail(sqlerr.DatatypeMismatch, "collations are not supported by type %s", o.typ)
	}
	schema, name := qualified(names(clause.GetCollname()))
	refuseIf(schema != "" && schema != systemSchema, "the collation "+schema+"."+name)
	collation := catalog.Collation{Provider: "libc", Locale: name}
	switch locale, icu := strings.CutSuffix(name, "-x-icu"); {
	case name == "default":
		collation = s.catalog.Collation
	case name == "ucs_basic":
		collation.Locale = "C"
	case name == "pg_c_utf8":
		collation = catalog.Collation{Provider: "builtin", Locale: "C.UTF-8"}
	case name == "unicode":
		collation = catalog.Collation{Provider: "icu", Locale: "und"}
	case icu:
		collation = catalog.Collation{Provider: "icu", Locale: locale}
	}
	// A collation that the user created is not in the catalog, so its rules are unknown.
	logical.Must(builtin.SortKey(textType, collation, nil))
	if o.collation, o.derivation = &collation, explicit; name == "default" {
		o.collation = nil
	}
	return o
}

// typeNamed resolves a type. For a domain, or an array of one, it gives the base type and the domain's name.
func (s *scope) typeNamed(name *pg.TypeName) (t value.Type, written string) {
	refuseIf(name.GetPctType(), "%TYPE")
	t, domain := s.elementType(name)
	if domain != nil {
		written = domain.Schema + "." + domain.Name
	}
	if len(name.GetArrayBounds()) > 0 {
		refuseIf(t.Array, "an array of a domain over an array")
		if t.Array = true; domain != nil {
			written += "[]"
		}
	}
	return t, written
}

func (s *scope) elementType(name *pg.TypeName) (value.Type, *catalog.Domain) {
	given, bare := qualified(names(name.GetNames()))
	mods := logical.Each(name.GetTypmods(), func(n *pg.Node) int32 {
		if n.GetAConst().GetIval() == nil {
			fail(sqlerr.SyntaxError, "type modifiers must be simple constants")
		}
		return n.GetAConst().GetIval().GetIval()
	})
	id := s.findType(given, bare)
	switch element, _ := id.Element(); {
	case id == "":
		fail(sqlerr.UndefinedObject, "type %q does not exist", dotted(given, bare))
	case id == "regclass" && s.mode > Live: // The stand-in's nextval takes a name.
		return textType, nil
	case value.Base(element).Known():
		return logical.Must(value.LookupType(bare, mods)), nil
	}
	t := s.held(id)
	refuseIf(len(mods) > 0 && t.Base == value.BaseOpaque, "a modifier on type "+t.String())
	if len(mods) > 0 {
		fail(sqlerr.SyntaxError, "type modifier is not allowed for type %q", bare)
	}
	domain, array := s.catalog.DomainOf(string(id))
	if domain == nil {
		return t, nil
	}
	refuseIf(array, "the type name "+bare)
	return domain.Type, domain
}

// findType gives the type that a name stands for, or "". That of an array is its element's after a _.
func (s *scope) findType(given, name string) resolve.Type {
	in := func(schema, name string) resolve.Type {
		if name == "citext" && s.hasCIText(schema) {
			return "citext"
		} else if s.database.typeIn(schema, name).Kind != 0 {
			return typeID(schema, name)
		}
		return s.rules.Types[resolve.Name{Schema: schema, Name: name}]
	}
	for _, schema := range s.existingSchemas(given) {
		if t := in(schema, name); t != "" {
			return t
		}
		if element, isArray := strings.CutPrefix(name, "_"); isArray && in(schema, element) != "" {
			return in(schema, element).Array()
		}
	}
	return ""
}

func (s *scope) typeCast(cast *pg.TypeCast) operand {
	// PostgreSQL writes a whole row as name.*::its_table, also under an alias that renames its columns.
	if ref := cast.GetArg().GetColumnRef(); isStar(ref) {
		e, to := s.mustEntry(names(ref.GetFields()[:len(ref.GetFields())-1])), cast.GetTypeName()
		if _, name := qualified(names(to.GetNames())); s.printed() && name == e.relation && e.rowType == "" {
			return s.wholeRow(e)
		}
	}
	return s.castTo(cast.GetTypeName(), func(to value.Type) operand {
		if array := cast.GetArg().GetAArrayExpr(); array != nil && to.Array {
			return s.array(array, to)
		}
		return s.expr(cast.GetArg())
	})
}

// castTo is an explicit cast of a value, which may be made to suit the type.
func (s *scope) castTo(name *pg.TypeName, arg func(to value.Type) operand) operand {
	to, domain := s.typeNamed(name)
	o := arg(to)
	if o.isRowOf(to) && domain == "" {
		return o
	}
	s.inferDomain(o, s.database.identify(to, domain))
	return s.toDomain(s.coerce(o, to, builtin.Explicit), o.domain, domain)
}
