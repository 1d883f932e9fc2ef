package bind

import (
	"slices"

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
	// listed marks a ROW or a relation's whole row, where it is written. PostgreSQL casts no other record.
	listed bool
	// elements is the shape of the rows in an array, if that is known.
	elements []*column
	// inner has the types of the values inside records whose fields are not known, at any depth.
	inner []value.Type
	// rowType is the qualified name of the table or view that a record is a row of.
	rowType string
	// known is expr if PostgreSQL folds that into a constant.
	known expr
	// subquery is set if it is written as one. PostgreSQL makes no copies of that.
	subquery bool
	// constants are those of a column of a subquery, which are folded only if it is read.
	constants []expr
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
	if (s.fromUser || s.routine != nil && s.routine.usersText) && s.mode == Live && !v.IsNull() {
		return operand{expr: &logical.Literal{Value: v}, typ: t}
	}
	return operand{expr: &plan.Const{Value: v}, typ: t}
}

func (b *Binder) coerce(o operand, to value.Type, context builtin.CastContext) operand {
	b.noteCoercion(o, to)
	if o.domain != "" && o.typ == to && to.Mod != 0 { // PostgreSQL applies the modifier again.
		b.refuseAlteredCast(string(to.Base), resolve.Type(to.Base))
	}
	o.domain = ""
	if o.typ == to {
		return o
	}
	if to.Base == value.BaseOpaque && to.Mod != 0 {
		return b.fitOpaque(o, to, context)
	}
	if to.Base == value.BaseOpaque {
		if held, ok := b.alreadyOpaque(o, to); ok {
			return held
		}
	}
	if held, ok := b.asHeld(o, to); ok {
		return held
	}
	if read, ok := b.readOwnRange(o, to); ok {
		return read
	}
	if param, ok := o.expr.(*plan.Param); ok && o.typ == unknownType {
		if b.params[param.Index] == unknownType {
			b.params[param.Index] = to.Unmodified()
		} else if b.params[param.Index] != to.Unmodified() {
			fail(ambiguousParameter, "inconsistent types deduced for parameter $%d", param.Index+1)
		}
		o.typ = b.params[param.Index]
		return b.coerce(b.canonicalParam(o), to, context)
	}
	cast := b.styled(b.castFunction(o, to, context), o)
	convert := func(e expr) expr {
		e = call(cast, e)
		if to.Base == value.BaseEnum && o.typ.Name != to.Name {
			return call(builtin.EnumCheck(to, b.labels(to)), e)
		}
		if to.Base == value.BaseOpaque && to.Understood() == "" && !builtin.IsOperandType(o.typ) {
			return call(b.styled(builtin.OpaqueCheck(to)), e)
		}
		if to.Base == value.BaseJSONPath {
			return call(b.styled(builtin.PathCheck(to)), e)
		}
		return e
	}
	text, isConstant := logical.Constant(o.expr)
	if !isConstant || o.typ != unknownType {
		o.typ.Structured = false // A cast to JSON is that form itself.
		converted := result(convert(o.expr), to, o)
		b.noteLateLiteral(o, converted)
		return converted
	}
	// As in PostgreSQL, a bad literal fails the statement at once. One that breaks only the modifier fails when it is folded.
	v, err := convert(&plan.Const{Value: text}).Eval(&plan.Env{})
	if err != nil && to.Mod != 0 && to.Base != value.BaseInterval {
		return b.asConstant(b.coerce(b.coerce(o, to.Unmodified(), context), to, context))
	}
	v = b.budget.Keep(logical.Must(v, err))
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
func (s *scope) unify(operands []operand) ([]expr, operand) {
	id := logical.Must(s.commonType(operands))
	common := s.held(id, operands...)
	if !slices.ContainsFunc(operands, func(o operand) bool { return o.typ != operands[0].typ || o.typ.Unmodified() != common }) {
		common = operands[0].typ
	}
	cast := func(o operand) expr { return s.convertImplicitly(o, common, id).expr }
	return logical.Each(operands, cast), s.typed(result(nil, common, operands...), id)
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
