package builtin

import (
	"slices"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

type (
	evalFunc   = func(args []value.Value) (value.Value, error)
	conversion func(value.Value) (value.Value, error)
)

// registry holds every overload. Operators are functions whose names are symbols.
type registry struct {
	funcs      overloads[*Func]
	setFuncs   overloads[SetFunc]
	aggregates overloads[aggregateBody]
	windows    overloads[windowBody]
}

var builtins = sync.OnceValue(func() *registry {
	r := &registry{overloads[*Func]{}, overloads[SetFunc]{}, overloads[aggregateBody]{}, overloads[windowBody]{}}
	for _, define := range definitions {
		define(r)
	}
	return r
})

// def declares a strict function that may fail.
func (r *registry) def(declaration string, eval evalFunc) *Func {
	f := &Func{Strict: true, Eval: eval}
	r.funcs.add(declaration, f)
	return f
}

// total declares a strict function that cannot fail.
func (r *registry) total(declaration string, eval func(args []value.Value) value.Value) *Func {
	f := r.def(declaration, func(args []value.Value) (value.Value, error) { return eval(args), nil })
	f.Infallible = true
	return f
}

// local declares a strict function that depends on a collation's rules for letters.
func (r *registry) local(declaration string, localized func(collation.Letters) evalFunc) *Func {
	f := r.def(declaration, localized(collation.Simple))
	f.localized = localized
	return f
}

// takesNulls marks a function that is called with NULL arguments too.
func (f *Func) takesNulls() { f.Strict = false }

func unary(f func(value.Value) (value.Value, error)) evalFunc {
	return func(args []value.Value) (value.Value, error) { return f(args[0]) }
}

func binary(f func(a, b value.Value) (value.Value, error)) evalFunc {
	return func(args []value.Value) (value.Value, error) { return f(args[0], args[1]) }
}

func swapped(f func(a, b value.Value) (value.Value, error)) evalFunc {
	return func(args []value.Value) (value.Value, error) { return f(args[1], args[0]) }
}

// optional is the argument at an index, or a default if the overload has fewer.
func optional(args []value.Value, i int, otherwise value.Value) value.Value {
	if i < len(args) {
		return args[i]
	}
	return otherwise
}

func integer(n int) value.Value { return value.Int(int64(n)) }

// Function finds what computes a scalar function, or an operator other than a comparison, for arguments
// of the given types, which may be BaseUnknown. The caller casts each argument to its type in the result's Args.
func Function(name string, args []value.Type) (*Func, error) {
	m, err := builtins().funcs.resolve(name, args)
	if err != nil {
		return nil, err
	}
	f := *m.body
	f.Name, f.Args, f.Result = name, m.args, m.results[0]
	if f.Result == value.Of(value.BaseInterval) && !f.Infallible && slices.Contains([]string{"-", "*", "age"}, name) {
		f.finiteBefore17()
	}
	if name == "array" && m.args[0].Array {
		f.Eval = stackArrays
	}
	if strings.HasPrefix(name, "quote_") && m.args[0].Base == value.BaseOpaque {
		return quoteOpaque(&f)
	}
	return &f, checkOperands(name, m.args)
}

// LookupSetFunc is Function for a function that returns rows.
func LookupSetFunc(name string, args []value.Type) (*SetFunc, error) {
	if name == "unnest" && len(args) > 1 {
		return unnestSeveral(args)
	}
	m, err := builtins().setFuncs.resolve(name, args)
	if err != nil {
		return nil, err
	}
	f := m.body
	f.Name, f.Args, f.Results = name, m.args, m.results
	return &f, nil
}

// IsSetFunc reports whether a name is that of a function that returns rows.
func IsSetFunc(name string) bool { return builtins().setFuncs[name] != nil }

// IsAggregate reports whether a name is that of an aggregate.
func IsAggregate(name string) bool { return builtins().aggregates[name] != nil }

// Implements reports whether any form of a function or an operator is implemented.
func Implements(name string) bool {
	r := builtins()
	return r.funcs[name] != nil || r.setFuncs[name] != nil || r.aggregates[name] != nil || r.windows[name] != nil
}

// checkOperands refuses calls that resolve, but that would have to compare values that cannot be,
// or to search without regard to case.
func checkOperands(name string, args []value.Type) error {
	switch name {
	case "&&", "@>", "<@":
		if args[0].Array {
			return CheckEquality(args[0])
		}
	case "array_position", "array_positions", "array_remove", "array_replace", "min", "max":
		return CheckEquality(args[0])
	case "strpos", "replace", "split_part", "translate":
		if args[0].Base == value.BaseCIText {
			return sqlerr.Unsupported("%s on citext", name)
		}
	}
	return nil
}

func invalidParameter(format string, args ...any) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, format, args...)
}

var definitions = []func(*registry){
	defineIntegers, defineFloats, defineNumerics, defineTimeArithmetic, defineText, defineLike,
	defineJSONAccess, defineJSONBuilders, defineJSONB, defineArrays, defineSetFuncs,
	defineMath, defineVolatile, defineEncodings, defineFormat, defineRegexps, defineTimeParts, defineTime,
	defineSizes, defineBits, defineAddresses, definePoints, defineRanges, defineMultiranges, defineSearch, defineSearchParts, definePaths, defineExtensions,
	defineNormalForms, defineByteStrings, defineTextHashes, defineDegrees, defineArrayEdits, defineNumberedMatches,
	defineAggregates, defineSums, defineRegressions, defineCollections, defineWindows,
}
