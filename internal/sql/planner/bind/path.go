package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file holds what depends on the search path.

const systemSchema = "pg_catalog"

// storedPath is for stored text. PostgreSQL prints each name there with its schema, and the stand-in does not.
var storedPath = []string{"public"}

func sessionPath(cat *catalog.Catalog) []string {
	if setting, isSet := cat.Setting("search_path"); isSet {
		return splitPath(setting.Value)
	}
	return []string{"$user", "public"}
}

func splitPath(setting string) []string {
	return logical.Each(strings.Split(setting, ","), func(part string) string { return strings.Trim(part, ` "'`) })
}

// schemas lists where to look for an object: in the given schema, or else along the search path.
func (s *scope) schemas(given string) []string {
	usable := func(schema *catalog.Schema) bool { return s.stored || s.user.May("USAGE", &schema.Object) }
	if given != "" {
		if schema := s.catalog.Schema(given); schema != nil && !usable(schema) {
			fail(sqlerr.InsufficientPrivilege, "permission denied for schema %s", given)
		}
		return []string{given}
	}
	found, path := []string{systemSchema}, s.path
	if s.stored {
		path = storedPath
	}
	for _, name := range path {
		if name == "$user" {
			name = s.user.Name
		}
		if schema := s.catalog.Schema(name); schema == nil || usable(schema) {
			found = append(found, name)
		}
	}
	return found
}

// qualifiedBy is the scope in which to apply an operator or function that was named with a schema.
func (s *scope) qualifiedBy(schema string) *scope {
	if schema == "" {
		return s
	}
	inner := *s
	inner.qualifier = schema
	return &inner
}

// operandType is the type that an operator takes a value as. Where those of citext are not found, the
// ones of text apply, and case counts. Stored text shows that with casts.
func (s *scope) operandType(t value.Type) value.Type {
	home := s.catalog.CITextSchema
	if t.Base == value.BaseCIText && home != "" && !s.stored && !slices.Contains(s.schemas(s.qualifier), home) {
		t.Base = value.BaseText
	}
	return t
}

// asOperands casts the arguments of an operator or function that citext has its own form of.
func (s *scope) asOperands(args ...operand) []operand {
	return logical.Each(args, func(o operand) operand { return s.coerce(o, s.operandType(o.typ), builtin.Implicit) })
}

// refuseUserOperator fails if PostgreSQL may pick an operator of the application's own. Without a
// schema that takes an exact match, since a built-in one wins otherwise.
func (s *scope) refuseUserOperator(name string, left, right value.Type) {
	fits := func(given, want value.Type) bool {
		if s.qualifier == "" {
			return given == unknownType || given.Unmodified() == want
		}
		_, err := builtin.Cast(given, want, builtin.Implicit)
		return err == nil
	}
	for _, op := range s.catalog.OperatorsNamed(name) {
		if fits(left, op.Left) && fits(right, op.Right) && slices.Contains(s.schemas(s.qualifier), op.Schema) {
			refuse("the user-defined operator %s.%s", op.Schema, op.Name)
		}
	}
}

// shadows reports whether a user's function matches more arguments exactly than the built-in one does.
func shadows(f *catalog.Function, in invocation) bool {
	system, err := builtin.Function(in.name, typesOf(in.args))
	if err != nil {
		return false
	}
	lead := 0
	for i, arg := range in.args {
		if arg.typ.Unmodified() == f.Args[i].Type {
			lead++
		}
		if arg.typ.Unmodified() == system.Args[i].Unmodified() {
			lead--
		}
	}
	return lead > 0
}
