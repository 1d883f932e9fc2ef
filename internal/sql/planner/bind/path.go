package bind

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// This file holds the search path.

const systemSchema = resolve.System

func splitPath(setting string) []string { return logical.Must(parse.Names(setting)) }

// printed reports whether this is stored text as PostgreSQL prints it. That has the schema of each
// name outside pg_catalog. The stand-in keeps text as it was typed.
func (s *scope) printed() bool { return s.stored && s.catalog.Release != 0 }

// schemas lists where to look for an object: in the given schema, or else along the search path.
func (s *scope) schemas(given string) []string {
	usable := func(schema *catalog.Schema) bool { return s.stored || s.user.May("USAGE", &schema.Object) }
	switch {
	case given != "":
		if schema := s.catalog.Schema(given); schema != nil && !usable(schema) {
			fail(sqlerr.InsufficientPrivilege, "permission denied for schema %s", given)
		}
		return []string{given}
	case s.printed():
		return []string{systemSchema}
	case s.stored:
		return []string{systemSchema, "public"}
	}
	found := make([]string, 0, len(s.path)+1)
	if !slices.Contains(s.path, systemSchema) {
		found = append(found, systemSchema)
	}
	for _, name := range s.path {
		if name == "$user" {
			name = s.user.Name
		}
		if schema := s.catalog.Schema(name); (isSystem(name) || schema != nil && usable(schema)) && !slices.Contains(found, name) {
			found = append(found, name)
		}
	}
	return found
}

var systemSchemas = []string{systemSchema, "information_schema"}

func isSystem(schema string) bool { return slices.Contains(systemSchemas, schema) }

// existingSchemas is schemas for a function, an operator or a type, whose schema must exist.
func (s *scope) existingSchemas(given string) []string {
	if given != "" && !isSystem(given) && s.catalog.Schema(given) == nil {
		s.missing("", given)
		fail(invalidSchemaName, "schema %q does not exist", given)
	}
	return s.schemas(given)
}

// qualifiedBy is the scope in which to apply an operator that was named with a schema.
func (s *scope) qualifiedBy(schema string) *scope {
	if schema == "" {
		return s
	}
	inner := *s
	inner.qualifier = schema
	return &inner
}

// implying is the scope in which to apply an operator that PostgreSQL does not print.
func (s *scope) implying() *scope {
	if !s.printed() {
		return s
	}
	inner := *s
	inner.implied = true
	return &inner
}

func dotted(schema, name string) string { return strings.TrimPrefix(schema+"."+name, ".") }

var setLocalPath = regexp.MustCompile(`^(?i:set\s+local\s+search_path\s*(?:=|\sto\s))\s*([a-z_]\w*(?:\s*,\s*[a-z_]\w*)*)\s*$`)

// setsPath runs a statement if it is SET LOCAL search_path. That outlasts the call, and changes the names in
// whatever PostgreSQL runs next, unless the function has a path of its own or the schemas stay the same.
func (in *interpreter) setsPath(sql string) bool {
	parts := setLocalPath.FindStringSubmatch(sql)
	if parts == nil || strings.EqualFold(parts[1], "default") {
		return false
	}
	path := splitPath(parts[1])
	if in.samePathFor(in.user, path) && in.samePathFor(in.authority(in.options.Role), path) {
		in.noteSetting("search_path")
		return true
	}
	_, restored := in.routine.Settings["search_path"]
	refuseIf(!restored || in.loop != nil || in.handles, "SET LOCAL search_path, in a loop, beside a handler or in a function without SET search_path,")
	in.path, in.settings.own = path, maps.Clone(in.settings.own)
	in.settings.own["search_path"] = parts[1]
	return true
}

// samePathFor reports whether another path gives a role the same schemas.
func (s *scope) samePathFor(user *catalog.Authority, other []string) bool {
	caller := *s
	caller.user = user
	before := caller.schemas("")
	caller.path = other
	return slices.Equal(before, caller.schemas(""))
}
