package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// An application's server may add schemas to the search path of each request, as PostgREST does, and on Supabase
// with the schema of all extensions. The catalog does not show that. So a name is refused if it has one meaning on
// the role's path and an extension's on a longer one: citext would compare by case here, and not for the application.

// followsSession reports whether a name with this qualifier is looked up along the session's own path.
func (s *scope) followsSession(qualifier string) bool {
	_, setByFunction := s.settings.own["search_path"]
	return qualifier == "" && !s.stored && !setByFunction && s.catalog.Release != 0
}

// isOffPath reports whether a callee is an extension's, which the user could call if the path had its schema.
func (s *scope) isOffPath(c *callee, path []string) bool {
	if c.origin == "" || slices.Contains(path, c.Schema) {
		return false
	}
	schema := s.catalog.Schema(c.Schema)
	return schema != nil && s.user.May("USAGE", &schema.Object)
}

// refuseOffPathFunction is for a call that has a meaning on the path.
func (s *scope) refuseOffPathFunction(in invocation) {
	if !s.followsSession(in.schema) {
		return
	}
	for _, schema := range s.catalog.ExtensionSchemas(in.name) {
		path := s.schemas("")
		if slices.Contains(path, schema) {
			continue
		}
		chosen, err := s.candidatesIn(append(path, schema), in).Function(s.rules)
		if err == nil && s.isOffPath(chosen.Of, path) {
			s.refuseOffPath(chosen.Of, "the function "+in.name+s.spellAll(s.identities(in.args)))
		}
	}
}

// refuseOffPathOperator is for a use that has a meaning on the path. Where intarray's answer, they do as the built-in ones.
func (s *scope) refuseOffPathOperator(path []string, name string, args []resolve.Type) {
	for _, c := range s.ownOperators(name, args) {
		if c.origin == "" || c.origin == "intarray" && c.system != nil || slices.Contains(path, c.Schema) {
			continue
		}
		chosen, err := s.operatorsIn(append(slices.Clip(path), c.Schema), name, args).Operator(s.rules)
		if err == nil && s.isOffPath(chosen.Of, path) {
			s.refuseOffPath(chosen.Of, "the operator "+s.spellOperator(name, args))
		}
	}
}

func (s *scope) refuseOffPath(c *callee, what string) {
	var path []string
	for _, schema := range slices.Concat(s.path, []string{c.Schema}) {
		if schema != "" {
			path = append(path, catalog.Quoted(schema))
		}
	}
	fail(sqlerr.FeatureNotSupported, "%s is that of the extension %s only if the schema %s is on the search path, which your API may add and this role lacks: "+
		"run ALTER ROLE %s SET search_path = %s, or name the schema that you mean, or cast the arguments",
		what, c.origin, c.Schema, catalog.Quoted(s.options.Role), strings.Join(path, ", "))
}
