package bind

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// PostgreSQL runs a standard body from its tree, where a parameter is a number. What it prints for one may not mean that parameter.

// printedBody gives the parameters the names that they are printed with, and returns a text that parses.
func (r *routine) printedBody() string {
	body := r.StandardBody()
	hasUnnamed := body != r.Body
	// The printer takes an input's number for a position among all parameters, the outputs too.
	all := slices.Concat(r.Args, r.Columns)
	for i, c := range r.variables {
		at := slices.IndexFunc(all, func(a catalog.Argument) bool { return a.Position == i+1 })
		refuseIf(at < 0, "a body in the standard's form with an OUT parameter of a row type before an input")
		c.name = cmp.Or(all[at].Name, catalog.Unnamed)
		repeated := slices.ContainsFunc(r.variables[:i], func(other *column) bool { return other.name == c.name })
		refuseIf(repeated && (c.name != catalog.Unnamed || hasUnnamed), "a body in the standard's form whose parameters do not have names of their own")
	}
	return body
}

// refuseShadowed takes a parameter's name. PostgreSQL prints one after its function's name, just as it does a column after its table's.
func (s *scope) refuseShadowed(parts []string) {
	if len(parts) == 2 && s.printed() {
		refuseIf(s.namesColumn(parts[:1], parts[1]), "a body in the standard's form in which "+parts[0]+"."+parts[1]+" is both a parameter and a column")
	}
}
