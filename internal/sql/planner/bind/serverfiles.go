package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
)

// Nothing shows what the server's configuration held between two reloads. So planning notes whether any other
// value there could give another answer, and a reload spares all other plans. A mere failure is no other answer.

// onlyForbids reports whether other values of a modelled setting can do no more than make a statement fail, or cease to.
// For search_path that is so until a name has a namesake, which the look-ups below note.
func onlyForbids(name, text string) bool {
	switch name {
	case "search_path", "row_security", "plpgsql.extra_errors":
		return true
	case "plpgsql.variable_conflict":
		return text == "error"
	}
	return false
}

// serverMaySet reports whether the server's configuration can give a setting its value in the current text.
func (b *Binder) serverMaySet(name string) bool {
	_, byFunction := b.settings.own[name]
	_, byRole := b.catalog.RoleSetting(b.options.Role, name)
	return !byFunction && !byRole
}

// noteSetting is for a setting on whose value the answer depends.
func (b *Binder) noteSetting(name string) {
	if b.serverMaySet(name) {
		b.catalog.NoteServerSetting()
	}
}

// noteFailure is for a setting whose other values could make the current text fail. A handler turns that into another answer.
func (b *Binder) noteFailure(name string) {
	if b.settings.catching {
		b.noteSetting(name)
	}
}

// noteMissing takes the schemas that have a name. A path may lack any but pg_catalog.
func (b *Binder) noteMissing(schemas []string) {
	if len(schemas) > 0 && !slices.Contains(schemas, systemSchema) {
		b.noteFailure("search_path")
	}
}

// followsServer reports whether a name with this qualifier is looked up along a path that the server may set.
func (s *scope) followsServer(qualifier string) bool {
	return s.followsSession(qualifier) && s.serverMaySet("search_path")
}

// noteNamesakes takes the schemas that have an object of some kind and name.
func (s *scope) noteNamesakes(schemas []string) {
	s.noteMissing(schemas)
	if slices.ContainsFunc(schemas, func(schema string) bool { return schema != schemas[0] }) {
		s.catalog.NoteServerSetting()
	}
}

func (s *scope) typeSchemas(name string) []string {
	schemas := s.catalog.TypeSchemas(name)
	for _, schema := range systemSchemas {
		if s.rules.Types[resolve.Name{Schema: schema, Name: name}] != "" {
			schemas = append(schemas, schema)
		}
	}
	if len(name) > 1 && name[0] == '_' {
		schemas = append(schemas, s.typeSchemas(name[1:])...)
	}
	return schemas
}

// noteOtherFunctions notes whether another path could give a call another meaning.
func (s *scope) noteOtherFunctions(in invocation) {
	schemas := s.catalog.FunctionSchemas(in.name)
	for _, schema := range systemSchemas {
		if s.rules.Functions[resolve.Name{Schema: schema, Name: in.name}] != nil {
			schemas = append(schemas, schema)
		}
	}
	if len(in.args) == 1 && len(schemas) > 0 { // Without the function, it may be a cast or a field.
		if types := s.typeSchemas(in.name); len(types) > 0 {
			s.noteNamesakes(append(types, schemas...))
		}
		if slices.ContainsFunc(in.args[0].shape, func(c *column) bool { return c.name == in.name }) {
			s.catalog.NoteServerSetting()
		}
	}
	s.noteOtherChoices(schemas, func(path []string) (*choice, error) { return s.candidatesIn(path, in).Function(s.rules) })
}

// noteOtherOperators does the same for the use of an operator.
func (s *scope) noteOtherOperators(name string, args []resolve.Type) {
	schemas := append(logical.Each(s.ownOperators(name, args), func(c *callee) string { return c.Schema }), systemSchema)
	s.noteOtherChoices(schemas, func(path []string) (*choice, error) { return s.operatorsIn(path, name, args).Operator(s.rules) })
}

// maxTriedSchemas bounds the paths that are tried, which double with each schema.
const maxTriedSchemas = 4

// noteOtherChoices tries the paths over the schemas that have overloads of a name. Extensions overload = and max, so a
// namesake alone says little. Each set of schemas is tried in both directions, since the order only decides between two that take the same types.
func (s *scope) noteOtherChoices(schemas []string, choose func(path []string) (*choice, error)) {
	schemas = slices.Compact(slices.Sorted(slices.Values(schemas)))
	s.noteMissing(schemas)
	if len(schemas) < 2 {
		return
	}
	differs, refusal := logical.Catch(func() bool {
		if len(schemas) > maxTriedSchemas {
			return true
		}
		meant, _ := choose(s.schemas(""))
		return slices.ContainsFunc(pathsOver(schemas), func(path []string) bool {
			other, err := choose(path)
			if err != nil {
				return meant != nil && s.settings.catching
			}
			return meant == nil || other.Of.Schema != meant.Of.Schema || !other.Of.takesSame(meant.Of)
		})
	})
	if differs || refusal != nil {
		s.catalog.NoteServerSetting()
	}
}

// pathsOver gives each subset of some schemas, forwards and backwards. No path leaves out pg_catalog.
func pathsOver(schemas []string) [][]string {
	paths := [][]string{nil}
	for _, schema := range schemas {
		longer := logical.Each(paths, func(path []string) []string { return append(slices.Clip(path), schema) })
		if schema == systemSchema {
			paths = nil
		}
		paths = append(paths, longer...)
	}
	for _, path := range paths {
		if len(path) > 1 {
			backwards := slices.Clone(path)
			slices.Reverse(backwards)
			paths = append(paths, backwards)
		}
	}
	return paths
}
