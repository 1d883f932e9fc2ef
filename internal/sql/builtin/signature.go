package builtin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The pseudo-types of signatures. Each of the polymorphic ones may also be an array.
const (
	anyType       value.Base = "any"        // whatever the argument is
	anyNonArray   value.Base = "nonarray"   // the same, but no array
	anyElement    value.Base = "element"    // one type for all such arguments
	anyEnum       value.Base = "anyenum"    // the same, but an enum
	anyRange      value.Base = "range"      // one type of range, whose bounds are then the element
	anyMultirange value.Base = "multirange" // the multirange of that
	anyCompatible value.Base = "compatible" // the common type of all such arguments
)

// signature is the declared form of an overload, such as "lpad(text, int4) text". Types have their
// internal names, with "[]" for an array. A final "..." repeats the last argument.
type signature struct {
	name     string
	args     []value.Type
	variadic bool
	results  []value.Type
	declared resolve.Signature
}

func parseSignature(text string) signature {
	name, rest, _ := strings.Cut(text, "(")
	args, results, _ := strings.Cut(rest, ")")
	args, variadic := strings.CutSuffix(args, "...")
	s := signature{name: name, args: parseTypes(args), variadic: variadic, results: parseTypes(results)}
	s.declared = (resolve.Signature{Args: identities(s.args), Variadic: variadic})
	if variadic {
		s.declared.Args[len(s.args)-1] += "[]"
	}
	return s
}

func parseTypes(list string) (types []value.Type) {
	for name := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		base, array := strings.CutSuffix(name, "[]")
		t := cmp.Or(operandTypes[resolve.Type(base)], value.Of(value.Base(base)))
		t.Array = array
		types = append(types, t)
	}
	return types
}

// arg is the declared type of the argument at an index.
func (s *signature) arg(i int) value.Type { return s.args[min(i, len(s.args)-1)] }

func isPolymorphic(t value.Type) bool {
	return t.Base == anyElement || t.Base == anyEnum || t.Base == anyRange || t.Base == anyMultirange || t.Base == anyCompatible
}

// pseudoTypes has PostgreSQL's names for those above.
var pseudoTypes = map[value.Type]resolve.Type{
	{Base: anyRange}: "anyrange", {Base: anyMultirange}: "anymultirange", {Base: anyNonArray}: "anynonarray", {Base: anyElement}: "anyelement", {Base: anyElement, Array: true}: "anyarray",
	{Base: anyCompatible}: "anycompatible", {Base: anyCompatible, Array: true}: "anycompatiblearray",
}

func identity(t value.Type) resolve.Type {
	id := resolve.Type(t.Base)
	switch {
	case pseudoTypes[t] != "":
		return pseudoTypes[t]
	case IsOperandType(t):
		id = resolve.Type(strings.TrimPrefix(t.Name, "pg_catalog."))
	case t.Name != "":
		id += resolve.Type(" " + t.Name)
	}
	if t.Array {
		return id.Array()
	}
	return id
}

func identities(types []value.Type) []resolve.Type {
	ids := make([]resolve.Type, len(types))
	for i, t := range types {
		ids[i] = identity(t)
	}
	return ids
}

// variable finds the type that the polymorphic arguments stand for.
func (s *signature) variable(given []value.Type, takes []resolve.Type) (value.Type, error) {
	i := slices.IndexFunc(s.args, isPolymorphic)
	if i < 0 {
		return value.Type{}, nil
	} else if s.takesRange() {
		return s.rangeAmong(given)
	}
	types, err := rules().Instantiate(identities(given), takes, identity(s.args[i].Element()))
	if err != nil {
		return value.Type{}, err
	}
	for _, arg := range given {
		for _, t := range []value.Type{arg, arg.Element()} {
			if identity(t) == types[len(given)] {
				return t.Unmodified(), nil
			}
		}
	}
	return value.Of(value.BaseText), nil
}

func (s *signature) takesRange() bool {
	return slices.Contains(s.args, value.Of(anyRange)) || slices.Contains(s.args, value.Of(anyMultirange))
}

// rangeAmong gives the type of range that the arguments have settled on, if the results' types exist for it.
func (s *signature) rangeAmong(given []value.Type) (value.Type, error) {
	for _, t := range given {
		t.Base = cmp.Or(value.MultirangeTypes[t.Base], t.Base)
		if t.Kind() == value.KindRange && (multirangeOf(t.Base) != "" || !slices.Contains(slices.Concat(s.args, s.results), value.Of(anyMultirange))) {
			return t, nil
		}
	}
	return value.Type{}, sqlerr.Unsupported("the %s", describeCall(s.name, given))
}

func multirangeOf(ranges value.Base) value.Base {
	for t, each := range value.MultirangeTypes {
		if each == ranges {
			return t
		}
	}
	return ""
}

// bind gives the types that the arguments must be cast to, and those of the results.
func (s *signature) bind(given []value.Type, takes []resolve.Type) (args, results []value.Type, err error) {
	variable, err := s.variable(given, takes)
	if err != nil {
		return nil, nil, err
	}
	substitute := func(t value.Type) value.Type {
		if !isPolymorphic(t) {
			return t
		}
		actual := variable
		if t.Base == anyElement && s.takesRange() {
			actual.Base = value.RangeTypes[variable.Base]
		} else if t.Base == anyMultirange {
			actual.Base = multirangeOf(variable.Base)
		}
		actual.Array = actual.Array || t.Array
		return actual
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
