package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// maxBits bounds the length in a cast to a bit string.
const maxBits = 1 << 16

// castToBits binds a cast to bit or varbit, which may have a length.
func (s *scope) castToBits(cast *pg.TypeCast) (operand, bool) {
	name := cast.GetTypeName()
	schema, bare := qualified(names(name.GetNames()))
	if bare != "bit" && bare != "varbit" || len(name.GetArrayBounds()) > 0 {
		return operand{}, false
	}
	to := builtin.OperandType(s.findType(schema, bare))
	if !builtin.IsBits(to) {
		return operand{}, false
	}
	length := 0
	for i, modifier := range name.GetTypmods() {
		length = int(modifier.GetAConst().GetIval().GetIval())
		refuseIf(i > 0 || length < 1 || length > maxBits, "this length of a bit string")
	}
	o := s.inferred(s.expr(cast.GetArg()))
	if _, isParam := o.expr.(*plan.Param); isParam && o.typ == unknownType {
		o = s.coerce(o, to, builtin.Explicit)
	}
	from, target := s.rules.Base(s.typeOf(o)), s.database.identify(to, "")
	if !s.converts(o, to, builtin.Explicit) {
		fail(cannotCoerce, "cannot cast type %s to %s", s.spell(from), bare)
	}
	refuseIf(s.database.ownCast(from, target) != nil || s.altered(bare, nil) != nil, "the changed cast from "+s.spell(from)+" to "+bare)
	switch o.typ.Unmodified() {
	case int4Type, int8Type:
		o.expr = call(builtin.BitsOfInteger(o.typ, max(length, 1)), o.expr)
	case unknownType, textType, value.Of(value.BaseVarchar):
		o.expr = call(builtin.ReadBits, s.resolve(o).expr)
	default:
		refuseIf(!builtin.IsBits(o.typ), "a cast from "+s.spell(from)+" to "+bare)
	}
	if length > 0 {
		o.expr = call(builtin.FitBits(to, length), o.expr)
		to.Mod = int32(length) + 1
	}
	return operand{expr: o.expr, typ: to}, true
}
