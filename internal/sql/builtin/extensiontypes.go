package builtin

import (
	"slices"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Some extensions bring types of their own, in whichever schema. The database's catalog chooses among their
// functions, so here each is only looked up, by its extension and the bare names of its types.
var typedExtensions = sync.OnceValue(func() map[string]*registry {
	all := map[string]*registry{}
	for name, define := range map[string]func(*registry){
		"ltree": defineLTree, "hstore": defineHStore, "cube": defineCube, "earthdistance": defineEarthDistance, "postgis": definePostGIS, "vector": defineVector,
		"pgcrypto": definePGCrypto, "fuzzystrmatch": defineFuzzyStrMatch, "uuid-ossp": defineUUIDOSSP,
	} {
		all[name] = &registry{funcs: overloads[*Func]{}, setFuncs: overloads[SetFunc]{}}
		define(all[name])
	}
	return all
})

// ExtensionFunc is a function or an operator of such an extension.
type ExtensionFunc struct {
	// Result has no schema.
	Result resolve.Type

	// name starts with the extension's, so that no rule for a built-in function of that name applies.
	name   string
	scalar *Func
	rows   *SetFunc
}

// OfExtension gives nil if the overload is not implemented.
func OfExtension(extension, name string, args []resolve.Type) *ExtensionFunc {
	r := typedExtensions()[extension]
	if r == nil {
		return nil
	}
	for _, o := range r.funcs[name] {
		if slices.Equal(o.declared.Args, args) {
			return &ExtensionFunc{Result: identity(o.results[0]), name: extension + "." + name, scalar: o.body}
		}
	}
	for _, o := range r.setFuncs[name] {
		if slices.Equal(o.declared.Args, args) {
			return &ExtensionFunc{Result: identity(o.results[0]), name: extension + "." + name, rows: &SetFunc{Columns: o.body.Columns, Results: o.results, Eval: o.body.Eval}}
		}
	}
	return nil
}

// Func gives it with the types that the database has. Arguments that have defaults may be left out.
func (e *ExtensionFunc) Func(args []value.Type, result value.Type) *Func {
	f := *e.scalar
	f.Name, f.Args, f.Result = e.name, args, result
	return &f
}

// SetFunc gives nil unless it returns rows.
func (e *ExtensionFunc) SetFunc(args []value.Type) *SetFunc {
	if e.rows == nil {
		return nil
	}
	f := *e.rows
	f.Name, f.Args = e.name, args
	return &f
}

// aliases declares one strict function under several names.
func (r *registry) aliases(names, signature string, eval evalFunc) {
	for name := range strings.FieldsSeq(names) {
		r.def(name+signature, eval)
	}
}

// totalAliases is aliases for one that cannot fail.
func (r *registry) totalAliases(names, signature string, eval func([]value.Value) value.Value) {
	for name := range strings.FieldsSeq(names) {
		r.total(name+signature, eval)
	}
}

// ofOne and ofTwo adapt functions whose first arguments are read from their text. They also get the rest.
func ofOne[T any](read func(string) (T, error), f func(T, []value.Value) (value.Value, error)) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		first, err := read(args[0].Str())
		if err != nil {
			return value.Null, err
		}
		return f(first, args[1:])
	}
}

func ofTwo[T any](read func(string) (T, error), f func(a, b T, rest []value.Value) (value.Value, error)) evalFunc {
	return ofOne(read, func(first T, rest []value.Value) (value.Value, error) {
		second, err := read(rest[0].Str())
		if err != nil {
			return value.Null, err
		}
		return f(first, second, rest[1:])
	})
}
