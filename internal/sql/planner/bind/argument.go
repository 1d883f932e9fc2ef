package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file fits the arguments of a call to the callee that was chosen.

// requireBuiltIn checks the privilege on a function whose body is not described.
func (s *scope) requireBuiltIn(name resolve.Name, args []resolve.Type) {
	for _, f := range s.catalog.SignaturesOf(name.Schema, name.Name) {
		if slices.Equal(identities(f.Args), args) {
			refuseIf(s.catalog.OriginOf(f) == "", "the replaced function "+f.Name+s.spellAll(args))
			s.require(!f.Restricted || s.user.May("EXECUTE", &f.Object), "function", f.Name)
		}
	}
}

// systemTypes gives how to hold each argument of a built-in callee, and the type of its result.
func (s *scope) systemTypes(c *choice, args []operand) ([]value.Type, resolve.Type) {
	if c.Of.system == nil {
		s.refuseCallee(c.Of)
	}
	s.noteCallee(c.Of)
	name := c.Of.Name
	if c.Of.kind == resolve.Operator {
		name.Name = c.Of.system.Calls
	}
	s.requireBuiltIn(name, c.Of.Args)
	for _, used := range c.Of.system.Uses {
		refuseIf(s.altered(used, nil) != nil, "the function "+name.Name+s.spellAll(c.Of.Args)+", which calls "+used+", whose definition or privileges were changed,")
	}
	given := s.identities(args)
	types := logical.Must(s.rules.Instantiate(given, c.Takes, c.Of.system.Result))
	s.awaitBuiltIn(args, types)
	takes := make([]value.Type, len(args))
	for i, arg := range args {
		takes[i] = arg.typ
		if s.rules.Base(given[i]) != s.rules.Base(types[i]) && arg.typ.Base != value.BaseRecord {
			takes[i] = s.held(types[i], args...)
		}
		if takes[i].Base == value.BaseOpaque && !builtin.IsOperandType(takes[i]) && takes[i].Understood() == "" && c.Takes[i] != resolve.Any && !c.Takes[i].Polymorphic() {
			refuseIf(takes[i].Nondeterministic, "an expression on "+takes[i].String()+", which is nondeterministic,")
			s.refuseCallee(c.Of)
		}
	}
	return takes, types[len(args)]
}

// systemArgs casts the arguments of a built-in callee to the types that it takes, and gives that of its result.
func (s *scope) systemArgs(c *choice, args []operand) ([]operand, resolve.Type) {
	args = slices.Clone(args)
	for i, arg := range args {
		args[i] = s.listed(arg)
		if arg.typ.Composite && c.Takes[i] == resolve.Record {
			args[i] = s.opened(arg)
		}
	}
	takes, returns := s.systemTypes(c, args)
	types := logical.Must(s.rules.Instantiate(s.identities(args), c.Takes))
	cast := make([]operand, len(args))
	for i, arg := range args {
		if takes[i] == unknownType {
			s.leaveUntyped(arg)
		}
		beside := slices.IndexFunc(args, func(other operand) bool { return other.typ.Array && arg.isRowOf(other.typ.Element()) })
		if beside >= 0 && c.Takes[i].Polymorphic() { // It is held as the elements of that array are.
			takes[i] = args[beside].typ.Element()
		}
		cast[i] = s.convertedAhead(arg, func(o operand) operand { return s.convertImplicitly(o, takes[i], types[i]) })
		if c.Takes[i].Polymorphic() && c.Of.castsToText() {
			cast[i] = s.asText(cast[i], c.Of.function() != "quote_nullable")
		} else if makesJSON(c, i) {
			cast[i] = s.inJSONForm(cast[i])
		}
	}
	return cast, returns
}

// makesJSON reports whether a callee turns an argument of any type into JSON.
func makesJSON(c *choice, arg int) bool {
	takes, gives := c.Takes[arg], c.Of.system.Result
	return (gives == "json" || gives == "jsonb") && (takes.Polymorphic() || takes == resolve.Any || takes == resolve.Record)
}

// castsToText reports whether it is written in SQL, with a cast.
func (c *callee) castsToText() bool {
	return slices.Contains([]string{"textanycat", "anytextcat", "quote_literal", "quote_nullable"}, c.function())
}

// function is the name of the built-in function that it is or that it calls.
func (c *callee) function() string {
	if c.kind == resolve.Operator {
		return c.system.Calls
	}
	return c.Name.Name
}

// ownCall orders the arguments for one of the application's functions. One that is left to its
// default has no expression.
func (s *scope) ownCall(c *choice, args []operand) (*catalog.Function, []operand) {
	f := c.Of.own
	if f.Unsupported != "" {
		fail(sqlerr.FeatureNotSupported, "function %s.%s is not supported: %s", f.Schema, f.Name, f.Unsupported)
	}
	if slices.ContainsFunc(c.Of.Args, resolve.Type.Polymorphic) {
		f = s.instance(c, args)
	}
	for i, arg := range args {
		s.inferDomain(arg, c.Takes[i])
	}
	if last := len(f.Args) - 1; c.Spread {
		each := logical.Each(args[last:], func(o operand) operand { return s.coerce(o, f.Args[last].Type.Element(), builtin.Implicit) })
		args = append(args[:last:last], s.builtin("array", each...))
	}
	return f, inPlaces(c, args, len(f.Args))
}

// instance is a polymorphic function with the types that it has in one call.
func (s *scope) instance(c *choice, args []operand) *catalog.Function {
	f := new(*c.Of.own)
	result := []catalog.Argument{{Type: f.Result, Domain: f.ResultDomain}}
	f.Args, f.Columns = slices.Clone(f.Args), slices.Clone(f.Columns)
	for _, declared := range [][]catalog.Argument{f.Args, f.Columns, result} {
		for i, a := range declared {
			t := s.database.identify(a.Type, a.Domain)
			if !t.Polymorphic() {
				continue
			}
			refuseIf(a.Default != "", "the polymorphic argument with a default of function "+f.Name)
			t = logical.Must(s.rules.Instantiate(s.identities(args), c.Takes, t))[len(args)]
			like := s.typed(operand{typ: s.held(t, args...)}, t)
			refuseIf(like.typ.Base == value.BaseRecord || like.typ.Composite, "a row for the polymorphic function "+f.Name)
			declared[i].Type, declared[i].Domain = like.typ, like.domain
		}
	}
	f.Result, f.ResultDomain = result[0].Type, result[0].Domain
	return f
}

func inPlaces(c *choice, args []operand, count int) []operand {
	placed := make([]operand, count)
	for i, arg := range args {
		if c.Places != nil {
			i = c.Places[i]
		}
		placed[i] = arg
	}
	return placed
}

// returning completes the result of a built-in callee, whose type is t.
func (b *Binder) returning(o operand, t resolve.Type, args []operand) operand {
	if o.typ.Base == value.BaseJSON || o.typ.Base == value.BaseJSONB {
		b.refuseOwnJSON(args)
	}
	return b.typed(o, t)
}
