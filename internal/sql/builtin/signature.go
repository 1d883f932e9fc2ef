package builtin

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The pseudo-types of signatures. Each of the polymorphic ones may also be an array.
const (
	anyType       value.Base = "any"        // whatever the argument is
	anyNonArray   value.Base = "nonarray"   // the same, but no array
	anyElement    value.Base = "element"    // one type for all such arguments
	anyEnum       value.Base = "anyenum"    // the same, but an enum
	anyCompatible value.Base = "compatible" // the common type of all such arguments
)

// signature is the declared form of an overload, such as "lpad(text, int4) text". Types have their
// internal names, with "[]" for an array. A final "..." repeats the last argument.
type signature struct {
	name     string
	args     []value.Type
	variadic bool
	results  []value.Type
}

func parseSignature(text string) signature {
	name, rest, _ := strings.Cut(text, "(")
	args, results, _ := strings.Cut(rest, ")")
	args, variadic := strings.CutSuffix(args, "...")
	return signature{name: name, args: parseTypes(args), variadic: variadic, results: parseTypes(results)}
}

func parseTypes(list string) (types []value.Type) {
	for name := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		base, array := strings.CutSuffix(name, "[]")
		types = append(types, value.Type{Base: value.Base(base), Array: array})
	}
	return types
}

// arg is the declared type of the argument at an index.
func (s *signature) arg(i int) value.Type { return s.args[min(i, len(s.args)-1)] }

func isPolymorphic(t value.Type) bool {
	return t.Base == anyElement || t.Base == anyEnum || t.Base == anyCompatible
}

// accepts reports whether implicit casts make the arguments fit.
func (s *signature) accepts(args []value.Type) bool {
	if len(args) < len(s.args) || len(args) > len(s.args) && !s.variadic {
		return false
	}
	for i, arg := range args {
		switch want := s.arg(i); {
		case arg.Base == value.BaseUnknown && !arg.Array, want.Base == anyType, isPolymorphic(want):
		case want.Base == anyNonArray && !arg.Array:
		case !castsImplicitly(arg, want):
			return false
		}
	}
	_, ok := s.variable(args)
	return ok
}

// variable finds the type that the polymorphic arguments stand for. It is BaseUnknown if none tells.
func (s *signature) variable(args []value.Type) (t value.Type, ok bool) {
	var given []value.Type
	exact, hasArray := false, false
	for i, arg := range args {
		want := s.arg(i)
		if !isPolymorphic(want) {
			continue
		}
		exact, hasArray = want.Base != anyCompatible, hasArray || want.Array
		switch {
		case arg.Base == value.BaseUnknown:
		case want.Array && !arg.Array, want.Base == anyEnum && categoryOf(arg) != categoryEnum:
			return t, false
		case want.Array:
			given = append(given, arg.Element().Unmodified())
		default:
			given = append(given, arg.Unmodified())
		}
	}
	if exact && len(given) == 0 {
		return value.Of(value.BaseUnknown), true
	}
	t, err := CommonType(given)
	for _, g := range given {
		if exact && g != t {
			return t, false
		}
	}
	return t, err == nil && (!hasArray || !t.Array)
}

// bind gives the types that the arguments must be cast to, and those of the results.
func (s *signature) bind(given []value.Type) (args, results []value.Type, err error) {
	variable, _ := s.variable(given)
	if variable.Base == value.BaseUnknown {
		return nil, nil, sqlerr.New(sqlerr.DatatypeMismatch, "could not determine polymorphic type because input has type unknown")
	}
	substitute := func(t value.Type) value.Type {
		if isPolymorphic(t) {
			actual := variable.Unmodified()
			actual.Array = actual.Array || t.Array
			return actual
		}
		return t
	}
	for i, arg := range given {
		switch want := s.arg(i); {
		case want.Base != anyType && want.Base != anyNonArray:
			args = append(args, substitute(want))
		case arg.Base == value.BaseUnknown:
			args = append(args, value.Of(value.BaseText))
		default:
			args = append(args, arg.Unmodified())
		}
	}
	for _, result := range s.results {
		results = append(results, substitute(result))
	}
	return args, results, nil
}
