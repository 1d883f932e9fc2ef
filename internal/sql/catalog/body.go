package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// HasStandardBody reports whether the body is RETURN or BEGIN ATOMIC, and not quoted text.
func (f *Function) HasStandardBody() bool {
	upper := strings.ToUpper(strings.TrimSpace(f.Body))
	return f.Language == "sql" && (strings.HasPrefix(upper, "RETURN") || strings.HasPrefix(upper, "BEGIN"))
}

// Unnamed stands in for the empty name that a parameter without one is printed as, which does not parse.
const Unnamed = "(a parameter with no name)"

// inQuotes matches a string, or a name in quotes.
var inQuotes = regexp.MustCompile(`'[^']*'|"(?:[^"]|"")*"`)

// StandardBody gives such a body with Unnamed for each empty name.
func (f *Function) StandardBody() string {
	return inQuotes.ReplaceAllStringFunc(f.Body, func(token string) string {
		if token != `""` {
			return token
		}
		return `"` + Unnamed + `"`
	})
}

// Head gives the start of a CREATE FUNCTION that lets a body in PL/pgSQL be parsed, and the number of its parameters. It has no real types.
func (f *Function) Head() (head string, parameters int) {
	names, modes := map[int]string{}, map[int]string{}
	if f.ResultRow == "" {
		for i, c := range f.Columns {
			position := cmp.Or(c.Position, len(f.Args)+i+1)
			names[position], modes[position] = c.Name, "INOUT "
		}
	}
	for i, arg := range f.Args {
		names[cmp.Or(arg.Position, i+1)] = arg.Name
	}
	var list []string
	for _, position := range slices.Sorted(maps.Keys(names)) {
		list = append(list, modes[position]+Quoted(names[position])+" int")
	}
	returns := "int"
	if f.ReturnsSet {
		returns = "SETOF int"
	}
	return fmt.Sprintf("CREATE FUNCTION %s(%s) RETURNS %s", Quoted(f.Name), strings.Join(list, ", "), returns), len(list)
}

// Quoted gives a name in quotes, unless it is empty.
func Quoted(name string) string {
	if name == "" {
		return ""
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}
