package bind

import (
	"cmp"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file binds the modifiers of opaque types.

// modifiedExtensionType resolves a name such as geography(Point, 4326), if it is that of an extension's type.
func (s *scope) modifiedExtensionType(name *pg.TypeName) (value.Type, bool) {
	schema, bare := qualified(names(name.GetNames()))
	if len(name.GetTypmods()) == 0 || !value.IsExtensionType(bare) {
		return value.Type{}, false
	}
	id := s.findType(schema, bare)
	if s.rules.Info(id).Kind != resolve.Plain {
		return value.Type{}, false
	}
	t := s.held(id)
	t.Mod = builtin.ExtensionModifier(t, logical.Each(name.GetTypmods(), func(n *pg.Node) string {
		if number := n.GetAConst().GetIval(); number != nil {
			return strconv.Itoa(int(number.GetIval()))
		}
		return cmp.Or(strings.Join(names(n.GetColumnRef().GetFields()), "."), n.GetAConst().GetSval().GetSval())
	}))
	refuseIf(t.Mod == 0, "this modifier on type "+t.String())
	return t, true
}

// fitOpaque casts to an opaque type that has a modifier. A value is checked unless its own type has the same.
func (b *Binder) fitOpaque(o operand, to value.Type, context builtin.CastContext) operand {
	fits := o.typ.Name == to.Name && o.typ.Mod == to.Mod
	o = b.coerce(o, to.Unmodified(), context)
	o.typ.Mod = to.Mod
	if !fits && !isNullConstant(o) {
		o.expr = call(builtin.UnchangedByModifier(o.typ), o.expr)
	}
	return o
}
