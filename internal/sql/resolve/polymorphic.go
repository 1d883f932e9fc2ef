package resolve

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// shape is what a polymorphic type asks of an argument.
type shape byte

const (
	element shape = iota
	nonArray
	enum
	array
	rangeOf
	multirangeOf
)

// generic is a polymorphic type. All that are compatible stand for the common type of their
// arguments, and all the others for one and the same.
type generic struct {
	shape      shape
	compatible bool
}

var generics = map[Type]generic{
	"anyelement": {element, false}, "anynonarray": {nonArray, false}, "anyenum": {enum, false},
	"anyarray": {array, false}, "anyrange": {rangeOf, false}, "anymultirange": {multirangeOf, false},
	"anycompatible": {element, true}, "anycompatiblenonarray": {nonArray, true}, "anycompatiblearray": {array, true},
	"anycompatiblerange": {rangeOf, true}, "anycompatiblemultirange": {multirangeOf, true},
}

// Polymorphic reports whether t stands for a type that a call's arguments decide.
func (t Type) Polymorphic() bool {
	_, is := generics[t]
	return is
}

// variable is what the arguments say of one family of polymorphic types.
type variable struct {
	// seen has the element type of each argument whose type is known.
	seen []Type
	// asked has a bit for each shape that is declared.
	asked                uint
	element, span, spans Type
}

func (v *variable) asks(s shape) bool { return v.asked&(1<<s) != 0 }

// observe takes in one argument, and reports whether it has the shape.
func (r Rules) observe(v *variable, s shape, arg Type) bool {
	v.asked |= 1 << s
	if arg == Unknown {
		return true
	}
	fits := true
	if s == multirangeOf {
		v.spans = r.Base(arg)
		info := r.Info(v.spans)
		fits, arg, s = info.Kind == Multirange, info.Over, rangeOf
	}
	switch s {
	case array:
		arg, fits = r.Base(arg).Element()
	case rangeOf:
		span := r.Base(arg)
		info := r.Info(span)
		fits, arg = fits && info.Kind == Range && cmp.Or(v.span, span) == span, info.Over
		v.span = span
	}
	v.seen = append(v.seen, arg)
	return fits
}

// settle finds the element type, which stays empty if no argument tells it.
func (r Rules) settle(v *variable, compatible bool) bool {
	if len(v.seen) == 0 {
		if compatible && !v.asks(rangeOf) && !v.asks(multirangeOf) {
			v.element = Text
		}
		return !v.asks(enum)
	}
	v.element = v.seen[0]
	if compatible {
		common, clashing := r.Common(v.seen)
		v.element = common
		if clashing != "" || v.span != "" && r.Info(v.span).Over != common {
			return false
		}
	}
	misfit := func(t Type) bool { return t != v.element && (!compatible || !r.Converts(t, v.element, Implicit)) }
	_, isArray := r.Base(v.element).Element()
	return !slices.ContainsFunc(v.seen, misfit) && (!v.asks(nonArray) || !isArray) && (!v.asks(enum) || r.Info(v.element).Kind == Enum)
}

// variables settles both families, and reports whether the arguments agree on them.
func (r Rules) variables(args, declared []Type) (exact, compatible variable, consistent bool) {
	for i, arg := range args {
		g, is := generics[declared[i]]
		v := &exact
		if g.compatible {
			v = &compatible
		}
		if is && !r.observe(v, g.shape, arg) {
			return exact, compatible, false
		}
	}
	consistent = r.settle(&exact, false) && r.settle(&compatible, true)
	return exact, compatible, consistent
}

// Instantiate gives the types that a chosen candidate takes its arguments as, followed by those of
// its results. An argument for "any" keeps its own.
func (r Rules) Instantiate(args, declared []Type, results ...Type) ([]Type, error) {
	exact, compatible, _ := r.variables(args, declared)
	types := slices.Concat(declared, results)
	for i, t := range types {
		g, is := generics[t]
		v := &exact
		if g.compatible {
			v = &compatible
		}
		switch _, nested := v.element.Element(); {
		case t == Any && i < len(args):
			types[i] = args[i]
		case !is:
		case v.element == "":
			return nil, sqlerr.New(sqlerr.DatatypeMismatch, "could not determine polymorphic type because input has type unknown")
		case g.shape == array && nested:
			return nil, sqlerr.New(sqlerr.UndefinedObject, "could not find array type for data type %s", v.element)
		case g.shape == array:
			types[i] = v.element.Array()
		case g.shape == rangeOf:
			types[i] = cmp.Or(v.span, t)
		case g.shape == multirangeOf:
			types[i] = cmp.Or(v.spans, t)
		default:
			types[i] = v.element
		}
	}
	return types, nil
}
