package bind

import (
	"regexp"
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

// This file holds the syntax that names a type or a collation.

func (s *scope) collate(clause *pg.CollateClause) operand {
	o := s.expr(clause.GetArg())
	refuseIf(o.typ.Nondeterministic, "COLLATE on "+o.typ.String()+", which is nondeterministic,")
	if !o.collatable() {
		fail(sqlerr.DatatypeMismatch, "collations are not supported by type %s", o.typ)
	}
	o.collation, o.derivation = s.collationNamed(qualified(names(clause.GetCollname()))), explicit
	return o
}

// collationNamed finds a collation along the search path. It is nil for the database's own.
func (s *scope) collationNamed(given, name string) *catalog.Collation {
	if s.followsServer(given) {
		s.noteNamesakes(s.catalog.CollationSchemas(name))
	}
	schemas := s.existingSchemas(given)
	for _, schema := range schemas {
		if c := s.catalog.CollationNamed(schema, name); c != nil {
			refuseIf(c.Nondeterministic, "the nondeterministic collation "+name)
			return c.Rules
		}
	}
	if !slices.Contains(schemas, systemSchema) || s.catalog.LacksBuiltinCollation(name) {
		s.missing(given, name)
		fail(sqlerr.UndefinedObject, "collation %q does not exist", dotted(given, name))
	}
	// The built-in ones are not listed, since their names say what they are.
	collation := catalog.PredefinedCollation(name)
	if collation != nil {
		logical.Must(builtin.SortKey(textType, *collation, nil))
	}
	return collation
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
		t.Array = true
		if domain != nil {
			written += "[]"
		}
	}
	return t, written
}

func (s *scope) elementType(name *pg.TypeName) (value.Type, *catalog.Domain) {
	if t, ok := s.modifiedExtensionType(name); ok {
		return t, nil
	}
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
		s.missing(given, bare)
		fail(sqlerr.UndefinedObject, "type %q does not exist", dotted(given, bare))
	case id == "regclass" && s.mode > Live: // See namingRelation.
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
		if name == "citext" && s.catalog.HasCIText(schema) {
			return "citext"
		} else if s.database.typeIn(schema, name).Kind != 0 {
			return typeID(schema, name)
		}
		return s.rules.Types[resolve.Name{Schema: schema, Name: name}]
	}
	if s.followsServer(given) {
		s.noteNamesakes(s.typeSchemas(name))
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
	if o, ok := s.castToBits(cast); ok {
		return o
	}
	name := cast.GetTypeName()
	return s.namingRelation(name, s.castTo(name, func(to value.Type) operand {
		if array := cast.GetArg().GetAArrayExpr(); array != nil && to.Array {
			return s.array(array, to)
		}
		return s.expr(cast.GetArg())
	}))
}

// castTo is an explicit cast of a value, which may be made to suit the type.
func (s *scope) castTo(name *pg.TypeName, arg func(to value.Type) operand) operand {
	to, domain := s.typeNamed(name)
	coerces, loose := s.onlyCoerces(to, domain), to
	if coerces {
		loose = to.Unmodified()
	}
	o := arg(loose)
	if o.typ == unknownType { // A literal is read at once, however mutable its type's text is.
		s.await(to, domain)
	}
	if domain == "" {
		o = s.asRowOf(o, to, builtin.Explicit)
	}
	if o.isRowOf(to) && domain == "" {
		return o
	}
	if _, isParam := o.expr.(*plan.Param); isParam && domain != "" && s.inferred(o).typ == unknownType && to.Base != value.BaseInterval {
		coerces, loose = true, to.Unmodified() // It is read as the domain, and not cast to it.
	}
	s.inferDomain(o, s.database.identify(to, domain))
	converted := s.convertedAhead(o, func(o operand) operand { return s.cast(o, loose) })
	if coerces {
		converted = s.coerce(converted, to, builtin.Implicit)
	}
	if s.readLiteral(o, converted, domain); !coerces {
		converted = s.checkedInTurn(o, converted, domain)
	}
	return s.toDomain(converted, o.domain, domain)
}

// onlyCoerces reports whether a cast that stored text shows is really an implicit conversion to a
// domain of limited length. That fails for a string that a cast would cut.
func (s *scope) onlyCoerces(to value.Type, domain string) bool {
	if !s.printed() || s.bindings == nil || to.Mod == 0 || to.Base != value.BaseVarchar && to.Base != value.BaseChar {
		return false
	}
	alsoCasts, coerces := s.bindings.Coerced[strings.TrimSuffix(domain, "[]")]
	refuseIf(alsoCasts, "both a cast and an implicit conversion to the domain "+domain)
	return coerces
}

// plainTypeName matches one without a schema, quotes or a modifier.
var plainTypeName = regexp.MustCompile(`^(?i:\w+|double precision|timestamp with(out)? time zone)$`)

// inputIsValid binds pg_input_is_valid.
func (s *scope) inputIsValid(text, typeName operand) operand {
	if denied := s.denial.standing(); denied != nil { // The name may be a value that the role may not read.
		return boolean(logical.Raise(denied))
	}
	name, _ := logical.Constant(typeName.expr)
	refuseIf(!plainTypeName.MatchString(name.Str()), "pg_input_is_valid, other than with the bare name of a type,")
	running := *s // The name is looked up when the call runs, in stored text too.
	running.stored = false
	t, domain := running.typeNamed(s.expression("NULL::" + name.Str()).GetTypeCast().GetTypeName())
	refuseIf(domain != "" || t.Base == value.BaseOpaque || t.Base == value.BaseRecord, "pg_input_is_valid for type "+name.Str())
	s.reuse(1, text.expr)
	return boolean(logical.If(&plan.IsNull{Value: text.expr}, logical.Null, succeeds(s.coerce(text, t, builtin.Explicit).expr)))
}
