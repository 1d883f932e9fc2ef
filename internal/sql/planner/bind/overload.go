package bind

import (
	"errors"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// This file lists all that the name of a function or an operator can stand for, and has PostgreSQL's
// rules choose. Whether Fanlight can run a candidate plays no part in that.

// callee is a function, an aggregate or an operator. With neither system nor own, it is refused.
type callee struct {
	resolve.Name
	*resolve.Signature
	kind string
	// id is zero if it is built in.
	id uint32
	// system is set if it is as PostgreSQL or a known extension defines it.
	system *resolve.Routine
	own    *catalog.Function
	// aggregate is set for one of the application's.
	aggregate *catalog.Signature
	// extension is set, beside system, if it belongs to an extension with types of its own.
	extension *builtin.ExtensionFunc
	// origin is the extension that it belongs to.
	origin string
}

type (
	candidates = resolve.Candidates[*callee]
	choice     = resolve.Candidate[*callee]
)

// knownExtensions have functions that Fanlight implements.
var knownExtensions = []string{"citext", "pg_trgm", "pgcrypto", "unaccent", "uuid-ossp"}

func builtIn(name resolve.Name, routines []*resolve.Routine) []*callee {
	return logical.Each(routines, func(r *resolve.Routine) *callee {
		return &callee{Name: name, Signature: &r.Signature, kind: r.Kind, system: r}
	})
}

// builtInto lists what a schema has built in. On the stand-in each has the known extensions.
func (b *Binder) builtInto(name resolve.Name, all map[resolve.Name][]*resolve.Routine) []*callee {
	list := builtIn(name, all[name])
	if b.catalog.Release == 0 {
		for _, c := range builtIn(name, all[resolve.Name{Schema: resolve.Extensions, Name: name.Name}]) {
			if !slices.ContainsFunc(list, c.takesSame) {
				list = append(list, c)
			}
		}
	}
	return list
}

func (c *callee) takesSame(other *callee) bool { return slices.Equal(c.Args, other.Args) }

// recognize notes that a callee is one that a known extension defines.
func (c *callee) recognize(all map[resolve.Name][]*resolve.Routine) *callee {
	for _, r := range all[resolve.Name{Schema: resolve.Extensions, Name: c.Name.Name}] {
		if slices.Contains(knownExtensions, c.origin) && slices.Equal(r.Args, c.Args) {
			c.system = r
		}
	}
	return c
}

func (b *Binder) functionsIn(name resolve.Name) []*callee {
	list, known := b.functions[name]
	if known {
		return list
	}
	list = b.builtInto(name, b.rules.Functions)
	// What the database describes takes the place of a built-in function.
	add := func(c *callee) { list = append(slices.DeleteFunc(list, c.takesSame), c) }
	for _, s := range b.catalog.SignaturesOf(name.Schema, name.Name) {
		if s.Origin != catalog.BuiltIn {
			c := &callee{Name: name, kind: s.Kind, id: s.ID, origin: s.Origin, Signature: &resolve.Signature{
				Args: identities(s.Args), Labels: s.Labels, Defaults: s.Defaults, Variadic: s.Variadic,
			}}
			if s.Aggregate != nil {
				c.aggregate = s
			}
			add(b.implement(c.recognize(b.rules.Functions), ""))
		}
	}
	for _, f := range b.catalog.Overloads(name.Schema, name.Name) {
		add(&callee{Name: name, kind: resolve.Function, id: f.ID, own: f, Signature: b.signatureOf(f)})
	}
	b.functions[name] = list
	return list
}

func identities(names []string) []resolve.Type {
	return logical.Each(names, func(name string) resolve.Type { return resolve.Type(name) })
}

func (b *Binder) signatureOf(f *catalog.Function) *resolve.Signature {
	s := &resolve.Signature{Variadic: f.Variadic && len(f.Args) > 0}
	for _, arg := range f.Args {
		s.Args, s.Labels = append(s.Args, b.database.identify(arg.Type, arg.Domain)), append(s.Labels, arg.Name)
		if arg.Default != "" {
			s.Defaults++
		}
	}
	return s
}

// ownOperators lists the operators that are not built in and that a use may mean, in all schemas.
func (s *scope) ownOperators(name string, args []resolve.Type) (own []*callee) {
	for _, op := range s.catalog.OperatorsNamed(name) {
		c := &callee{
			Name: resolve.Name{Schema: op.Schema, Name: name}, Signature: &resolve.Signature{Args: identities(op.Args)},
			kind: resolve.Operator, id: op.ID,
		}
		if len(c.Args) != len(args) || !s.mayMean(c) || !s.mayReach(c, resolve.Call{Args: args}) {
			continue
		}
		// To ask about a type that is not built in would make the plan depend on it.
		if !slices.ContainsFunc(op.Args, func(t string) bool { return strings.Contains(t, ".") }) && !s.rules.Accepts(args, c.Args) {
			continue
		}
		c.own, c.origin = s.catalog.Consider(op), s.catalog.OriginOfOperator(op)
		if c.origin == "intarray" && slices.Equal(c.Args, []resolve.Type{"int4[]", "int4[]"}) && slices.Contains([]string{"&&", "@>", "<@"}, name) {
			c.system = &resolve.Routine{Result: "bool", Calls: op.Calls.Name}
		}
		if _, compares := comparisons[name]; compares && c.origin == "ltree" {
			c.system = &resolve.Routine{Result: "bool", Calls: op.Calls.Name}
		}
		own = append(own, s.implement(c.recognize(s.rules.Operators), op.Calls.Name))
	}
	return own
}

// mayReach sets aside a callee that takes an extension's type where the call can give none. The
// plan then does not depend on that extension.
func (s *scope) mayReach(c *callee, call resolve.Call) bool {
	if c.id < firstOwnID {
		return true
	}
	takes, gives := make([]string, len(c.Args)), make([]string, len(c.Args))
	for i, t := range c.Args {
		takes[i] = string(t)
		if i < len(call.Args) && call.Args[i] != resolve.Unknown && (call.Labels == nil || call.Labels[i] == "") {
			gives[i] = string(s.rules.Base(call.Args[i]))
		}
	}
	return s.catalog.MayTake(takes, gives)
}

// mayMean reports whether stored text can stand for a callee. Other text can stand for any.
func (s *scope) mayMean(c *callee) bool {
	switch {
	case c.id < firstOwnID || !s.stored || s.bindings == nil:
		return true
	case s.implied && c.kind == resolve.Operator:
		return slices.Contains(s.bindings.Implies, c.id)
	default:
		return slices.Contains(s.bindings.Uses, c.id)
	}
}

// firstOwnID is the least OID of an object that is not built in.
const firstOwnID = 16384

func (s *scope) candidatesFor(in invocation) *candidates {
	if s.followsServer(in.schema) {
		s.noteOtherFunctions(in)
	}
	return s.candidatesIn(s.existingSchemas(in.schema), in)
}

func (s *scope) candidatesIn(schemas []string, in invocation) *candidates {
	found := &candidates{Call: resolve.Call{Args: s.identities(in.args), Labels: in.labels, Packed: in.packed}}
	for depth, schema := range schemas {
		for _, c := range s.functionsIn(resolve.Name{Schema: schema, Name: in.name}) {
			if s.mayMean(c) && s.mayReach(c, found.Call) {
				found.Add(c, c.Signature, depth)
			}
		}
	}
	return found
}

func (s *scope) chooseFunction(in invocation) *choice {
	chosen, err := s.candidatesFor(in).Function(s.rules)
	if err != nil {
		s.missingRoutine(in.schema, in.name, s.rules.Functions)
		s.failChoice(err, "function "+dotted(in.schema, in.name)+s.spellAll(s.identities(in.args)))
	}
	s.refuseOffPathFunction(in)
	return chosen
}

func (*Binder) failChoice(err error, what string) {
	if errors.Is(err, resolve.ErrAmbiguous) {
		fail(ambiguousFunction, "%s %v", what, err)
	}
	fail(sqlerr.UndefinedFunction, "%s %v", what, err)
}

// operatorUse is all that the choice of an operator depends on.
type operatorUse struct {
	name, schemas string
	left, right   resolve.Type
	bindings      *catalog.Bindings
	implied       bool
	// catching bears only on what the choice notes about the server's path.
	catching bool
	// onSessionPath is the user, if the path is the session's.
	onSessionPath *catalog.Authority
}

// chooseOperator takes one type for a prefix operator, and otherwise two.
func (s *scope) chooseOperator(name string, args ...resolve.Type) *choice {
	schemas := s.existingSchemas(s.qualifier)
	use := operatorUse{name: name, schemas: strings.Join(schemas, "\x00"), right: args[len(args)-1], implied: s.implied, catching: s.settings.catching}
	if len(args) == 2 {
		use.left = args[0]
	}
	if s.stored {
		use.bindings = s.bindings
	}
	if s.followsSession(s.qualifier) {
		use.onSessionPath = s.user
	}
	if s.operators[use] == nil {
		chosen, err := s.operatorsIn(schemas, name, args).Operator(s.rules)
		if errors.Is(err, resolve.ErrAmbiguous) && use.bindings != nil { // It was not when it was made, so a cast has come since.
			chosen, err = s.operatorsIn(schemas, name, args).Operator(resolve.Rules{Release: s.rules.Release, Database: withoutCasts{s.database}})
			refuseIf(err != nil || len(use.bindings.Casts) > 0, "the operator "+s.spellOperator(name, args)+", which a later cast has made ambiguous,")
		}
		if err != nil {
			s.missingRoutine(s.qualifier, name, s.rules.Operators)
			s.failChoice(err, "operator "+s.spellOperator(dotted(s.qualifier, name), args))
		}
		if use.onSessionPath != nil {
			s.refuseOffPathOperator(schemas, name, args)
		}
		if s.followsServer(s.qualifier) {
			s.noteOtherOperators(name, args)
		}
		s.operators[use] = new(*chosen)
	}
	return s.operators[use]
}

func (s *scope) operatorsIn(schemas []string, name string, args []resolve.Type) *candidates {
	found := &candidates{Call: resolve.Call{Args: args}}
	own := s.ownOperators(name, args)
	if s.implied { // Those that it is bound to won, whatever the search path was.
		schemas = append(logical.Each(own, func(c *callee) string { return c.Schema }), systemSchema)
	}
	for depth, schema := range schemas {
		for _, c := range slices.Concat(s.builtInto(resolve.Name{Schema: schema, Name: name}, s.rules.Operators), own) {
			if c.Schema == schema {
				found.Add(c, c.Signature, depth)
			}
		}
	}
	return found
}

func (b *Binder) spellAll(types []resolve.Type) string {
	return "(" + strings.Join(logical.Each(types, b.spell), ", ") + ")"
}

func (b *Binder) spellOperator(name string, args []resolve.Type) string {
	return strings.Join(slices.Insert(logical.Each(args, b.spell), len(args)-1, name), " ")
}

// refuseCallee names what PostgreSQL would call.
func (b *Binder) refuseCallee(c *callee) {
	name := c.Name.Name
	if c.id != 0 {
		name = dotted(c.Schema, name)
	}
	what := name + b.spellAll(c.Args)
	if c.kind == resolve.Operator {
		what = b.spellOperator(name, c.Args)
	}
	if c.origin != "" {
		what += " of the extension " + c.origin
	}
	refuse("the %s %s", strings.NewReplacer(resolve.OrderedSet, "aggregate", resolve.Window, "window function").Replace(c.kind), what)
}
