package bind

import (
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// converts reports whether PostgreSQL has a cast for a context.
func (b *Binder) converts(o operand, to value.Type, context builtin.CastContext) bool {
	return o.typ == to || b.rules.Converts(b.typeOf(o), b.database.identify(to, ""), context)
}

// castFunction finds what computes the cast that PostgreSQL would apply. It is nil if nothing changes.
func (b *Binder) castFunction(o operand, to value.Type, context builtin.CastContext) *builtin.Func {
	from, target := b.typeOf(o), b.database.identify(to, "")
	if !b.rules.Converts(from, target, context) {
		fail(cannotCoerce, "cannot cast type %s to %s", b.spell(from), b.spell(target))
	}
	cast, _ := b.rules.Path(from, target, context)
	if cast.Method == resolve.ByElement {
		from, _ = from.Element()
		target, _ = target.Element()
		cast, _ = b.rules.Path(from, target, context)
	}
	switch {
	case cast.Own && cast.Method == resolve.ThroughText && b.rules.IsString(from) != b.rules.IsString(target) && (to.Mod == 0 || context == builtin.Explicit):
		context = builtin.Explicit // It only allows elsewhere what an explicit cast does anyway.
	case cast.Own, from == "xml": // The cast of xml keeps a declaration that its output drops.
		refuse("the cast from %s to %s", b.spell(from), b.spell(target))
	case cast.Function != "":
		b.refuseAlteredCast(cast.Function, from)
	}
	f, err := builtin.Cast(o.typ, to, context)
	refuseIf(err != nil, "a cast from "+b.spell(from)+" to "+b.spell(target))
	return f
}

// refuseAlteredCast refuses a cast whose function has been replaced, or that not everyone may call.
func (b *Binder) refuseAlteredCast(function string, from resolve.Type) {
	for _, f := range b.catalog.SignaturesOf(systemSchema, function) {
		if f.ID < firstOwnID && resolve.Type(f.Args[0]) == from {
			refuse("a cast through %s%s, whose definition or privileges were changed,", function, b.spellAll(identities(f.Args)))
		}
	}
}
