package builtin

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const ambiguousFunction sqlerr.Code = "42725"

// overload is a signature with what implements it.
type overload[T any] struct {
	signature
	body T
}

// overloads lists the overloads of each name.
type overloads[T any] map[string][]*overload[T]

func (o overloads[T]) add(declaration string, body T) {
	s := parseSignature(declaration)
	o[s.name] = append(o[s.name], &overload[T]{s, body})
}

// match is an overload bound to a call.
type match[T any] struct {
	body          T
	args, results []value.Type
}

// resolve picks an overload by the steps in PostgreSQL's chapter on type conversion.
func (o overloads[T]) resolve(name string, args []value.Type) (match[T], error) {
	candidates := slices.DeleteFunc(slices.Clone(o[name]), func(c *overload[T]) bool { return !c.accepts(args) })
	if len(candidates) == 0 {
		return match[T]{}, noOverload(name, args)
	}
	candidates = keepBest(candidates, args, func(arg, want value.Type, _ int) bool { return arg.Unmodified() == want })
	candidates = keepBest(candidates, args, func(arg, want value.Type, _ int) bool {
		return arg.Unmodified() == want || isPreferred(want) && categoryOf(want) == categoryOf(arg)
	})
	candidates = narrowUnknowns(candidates, args)
	if len(candidates) > 1 {
		candidates = assumeOneType(candidates, args)
	}
	if len(candidates) != 1 {
		return match[T]{}, sqlerr.New(ambiguousFunction, "%s is not unique", describeCall(name, args))
	}
	bound, results, err := candidates[0].bind(args)
	return match[T]{candidates[0].body, bound, results}, err
}

// keepBest keeps the candidates with the most arguments that pass a test.
func keepBest[T any](candidates []*overload[T], args []value.Type, test func(arg, want value.Type, i int) bool) (best []*overload[T]) {
	highest := 0
	for _, c := range candidates {
		score := 0
		for i, arg := range args {
			if test(arg, c.arg(i), i) {
				score++
			}
		}
		if score > highest {
			best, highest = nil, score
		}
		if score == highest {
			best = append(best, c)
		}
	}
	return best
}

// narrowUnknowns picks a category for each argument of unknown type: strings if any candidate takes
// them, or else the one that all take. Within it, a preferred type wins.
func narrowUnknowns[T any](candidates []*overload[T], args []value.Type) []*overload[T] {
	kept := slices.Clone(candidates)
	for i, arg := range args {
		if arg.Base != value.BaseUnknown {
			continue
		}
		chosen := categoryOf(candidates[0].arg(i))
		if slices.ContainsFunc(candidates, func(c *overload[T]) bool { return isString(c.arg(i)) }) {
			chosen = categoryString
		} else if slices.ContainsFunc(candidates, func(c *overload[T]) bool { return categoryOf(c.arg(i)) != chosen }) {
			return candidates
		}
		preferred := slices.ContainsFunc(candidates, func(c *overload[T]) bool { return categoryOf(c.arg(i)) == chosen && isPreferred(c.arg(i)) })
		kept = slices.DeleteFunc(kept, func(c *overload[T]) bool {
			return categoryOf(c.arg(i)) != chosen || preferred && !isPreferred(c.arg(i))
		})
	}
	if len(kept) == 0 {
		return candidates
	}
	return kept
}

// assumeOneType is the last resort: if the known arguments have one type, the unknown ones get it too.
func assumeOneType[T any](candidates []*overload[T], args []value.Type) []*overload[T] {
	var known []value.Type
	for _, arg := range args {
		if arg.Base != value.BaseUnknown {
			known = append(known, arg.Unmodified())
		}
	}
	if known = slices.Compact(known); len(known) != 1 {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(c *overload[T]) bool { return !c.accepts(slices.Repeat(known, len(args))) })
}

func isOperator(name string) bool { return strings.Trim(name, "+-*/<>=~!@#%^&|`?") == "" }

func noOverload(name string, args []value.Type) error {
	return sqlerr.Unsupported("the %s", describeCall(name, args))
}

func describeCall(name string, args []value.Type) string {
	names := make([]string, len(args))
	for i, arg := range args {
		names[i] = arg.String()
	}
	if isOperator(name) && len(args) > 0 {
		return "operator " + strings.Join(slices.Insert(names, len(names)-1, name), " ")
	}
	return "function " + name + "(" + strings.Join(names, ", ") + ")"
}
