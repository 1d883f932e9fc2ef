package bind

import (
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// converts reports whether PostgreSQL has a cast for a context.
func (b *Binder) converts(o operand, to value.Type, context builtin.CastContext) bool {
	return o.typ == to || b.rules.Converts(b.typeOf(o), b.database.identify(to, ""), context)
}

// cast is an explicit cast, which may call one of the application's functions.
func (s *scope) cast(o operand, to value.Type) operand {
	o = s.dictionary(o, to)
	if to.Array && to.Base != value.BaseOpaque {
		o = s.listed(o)
	}
	if !s.printed() || s.bindings == nil {
		return s.presentCast(o, to)
	}
	from, _ := s.rules.Base(s.typeOf(o)).Element()
	target, _ := s.database.identify(to, "").Element()
	for _, bound := range s.bindings.Casts {
		takes, _ := resolve.Type(bound.Name).Element()
		gives, _ := s.rules.Base(resolve.Type(bound.Target)).Element()
		if way, found := s.rules.Path(from, takes, resolve.Implicit); found && way.Method == resolve.Relabel && gives == target {
			return s.castBy(bound, o, to)
		}
	}
	return s.coerce(o, to, builtin.Explicit)
}

// presentCast is cast for text that is resolved anew at each use.
func (s *scope) presentCast(o operand, to value.Type) operand {
	if own := s.database.ownCast(s.rules.Base(s.typeOf(o)), s.database.identify(to, "")); own != nil && own.Calls.ID >= firstOwnID {
		return s.castBy(own, o, to)
	}
	return s.coerce(o, to, builtin.Explicit)
}

// asText is the cast to text in the body of a built-in function. If that is strict, NULL does not
// reach a cast of the application's, which might make something of it.
func (s *scope) asText(o operand, strict bool) operand {
	if !strict || s.database.ownCast(s.rules.Base(s.typeOf(o)), resolve.Text) == nil {
		return s.presentCast(o, textType)
	}
	return s.once(o, func(o operand) operand {
		text := s.presentCast(o, textType)
		return text.as(logical.If(&plan.IsNull{Value: o.expr}, logical.Null, text.expr))
	})
}

func (s *scope) castBy(cast *catalog.Cast, o operand, to value.Type) operand {
	// An extension's cast of a type to itself applies a modifier, which coerce does.
	present := s.database.ownCast(resolve.Type(cast.Name), resolve.Type(cast.Target))
	if present != nil && present.Calls == cast.Calls && (s.extensionCast(cast) != nil || cast.Name == cast.Target && to.Understood() != "") {
		return s.coerce(o, to, builtin.Explicit)
	}
	f := s.catalog.Function(cast.Calls)
	if f == nil || len(f.Args) != 1 || f.Result != to.Unmodified() || f.Args[0].Type.Array != o.typ.Array {
		refuse("the cast from %s to %s", s.spell(resolve.Type(cast.Name)), s.spell(resolve.Type(cast.Target)))
	}
	_, o = s.inline(f, []operand{o})
	return s.coerce(o, to, builtin.Explicit)
}

// castFunction finds what computes the cast that PostgreSQL would apply. It is nil if nothing changes.
func (b *Binder) castFunction(o operand, to value.Type, context builtin.CastContext) *builtin.Func {
	from, target := b.typeOf(o), b.database.identify(to, "")
	if !b.rules.Converts(from, target, context) {
		fail(cannotCoerce, "cannot cast type %s to %s", b.spell(from), b.spell(target))
	}
	cast, _ := b.rules.Path(from, target, context)
	if cast.Own && cast.Method == resolve.ByFunction && to.Mod == 0 {
		if f := b.extensionCast(b.database.ownCast(b.rules.Base(from), target)); f != nil {
			return f.Func([]value.Type{o.typ}, to)
		}
	}
	sides := []value.Type{o.typ, to}
	if cast.Method == resolve.ByElement {
		sides = logical.Each(sides, value.Type.Element)
		from, _ = from.Element()
		target, _ = target.Element()
		cast, _ = b.rules.Path(from, target, context)
	}
	switch b.noteCast(cast, from, sides...); {
	case cast.Own && cast.Method == resolve.ThroughText && b.rules.IsString(from) != b.rules.IsString(target) && (to.Mod == 0 || context == builtin.Explicit):
		context = builtin.Explicit // It only allows elsewhere what an explicit cast does anyway.
	case cast.Own:
		refuse("the cast from %s to %s", b.spell(from), b.spell(target))
	case cast.Function != "":
		b.refuseAlteredCast(cast.Function, from)
	}
	if to.Mod != 0 {
		element, _ := target.Element()
		b.refuseAlteredCast(string(element), element)
	}
	f, err := builtin.Cast(o.typ, to, context)
	if err != nil {
		refuseIf(o.typ.Nondeterministic, "a cast of "+o.typ.String()+", which is nondeterministic,")
		refuse("a cast from %s to %s", b.spell(from), b.spell(target))
	}
	return f
}

// refuseAlteredCast refuses a cast whose function has been replaced, or that not everyone may call.
func (b *Binder) refuseAlteredCast(function string, from resolve.Type) {
	if f := b.altered(function, func(f *catalog.Signature) bool { return len(f.Args) > 0 && resolve.Type(f.Args[0]) == from }); f != nil {
		refuse("a cast through %s%s, whose definition or privileges were changed,", function, b.spellAll(identities(f.Args)))
	}
}

// altered finds a built-in function that has been replaced, or that not everyone may call.
func (b *Binder) altered(name string, matches func(*catalog.Signature) bool) *catalog.Signature {
	for _, f := range b.catalog.SignaturesOf(systemSchema, name) {
		if f.ID < firstOwnID && (matches == nil || matches(f)) {
			return f
		}
	}
	return nil
}

// checkedInTurn has each element of an array cast to a domain's base and checked before the next, if both steps can fail.
func (s *scope) checkedInTurn(array, converted operand, domain string) operand {
	if domain == "" || !array.typ.Array || converted.expr == array.expr || s.reuse(1, array.expr).Volatile {
		return converted
	}
	d, ofElements := s.domainOf(domain)
	if !ofElements || d.Type.Array {
		return converted
	}
	defer func(before varying) { s.varying = before }(s.varying)
	defer s.restoreMutable(s.mutable)
	checks := s.elementChecks(d, array, func(element operand) operand { return s.cast(element, converted.typ.Element()) })
	if len(checks) == 0 {
		return converted
	}
	failed := logical.NotNull(&plan.Caught{Value: converted.expr})
	return converted.as(logical.After([]expr{logical.If(failed, checks[0].Holds, logical.Null)}, converted.expr))
}

// convertImplicitly casts to the type that was chosen for a value, held as `to`. If that is a domain or an
// array of one, its modifier and constraints apply.
func (s *scope) convertImplicitly(o operand, to value.Type, chosen resolve.Type) operand {
	o = s.dictionary(o, to)
	domain := s.typed(operand{typ: to}, chosen).domain
	if domain == "" || domain == o.domain || chosen == s.rules.Base(s.typeOf(o)) {
		return s.coerce(o, to, builtin.Implicit)
	}
	d, _ := s.domainOf(domain)
	to.Mod = d.Type.Mod
	converted := s.convertedAhead(o, func(o operand) operand { return s.coerce(o, to, builtin.Implicit) })
	s.readLiteral(o, converted, domain)
	return s.toDomain(converted, o.domain, domain)
}
