package builtin

import (
	"errors"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/resolve"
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

// resolve finds the overload that serves a call. Where PostgreSQL has one for each mix of widths, there
// is only the widest here, and its own rules lead to that.
func (o overloads[T]) resolve(name string, args []value.Type) (match[T], error) {
	found := resolve.Candidates[*overload[T]]{Call: resolve.Call{Args: identities(args)}}
	for _, each := range o[name] {
		found.Add(each, &each.declared, 0)
	}
	choose := found.Function
	if isOperator(name) {
		choose = found.Operator
	}
	chosen, err := choose(rules())
	if errors.Is(err, resolve.ErrAmbiguous) {
		return match[T]{}, sqlerr.New(ambiguousFunction, "%s is not unique", describeCall(name, args))
	} else if err != nil {
		return match[T]{}, sqlerr.Unsupported("the %s", describeCall(name, args))
	}
	bound, results, err := chosen.Of.bind(args, chosen.Takes)
	return match[T]{chosen.Of.body, bound, results}, err
}

// ownTypes stands for any database: it knows only that enums are enums.
type ownTypes struct{}

func (ownTypes) Type(t resolve.Type) (resolve.Info, bool) {
	return resolve.Info{Kind: resolve.Enum, Category: 'E'}, strings.HasPrefix(string(t), string(value.BaseEnum)+" ")
}

func (ownTypes) Cast(_, _ resolve.Type) (resolve.Cast, bool) { return resolve.Cast{}, false }
func (ownTypes) Replaces(_, _ resolve.Type) bool             { return false }
func (ownTypes) Inherits(_, _ resolve.Type) bool             { return false }

func rules() resolve.Rules {
	return resolve.Rules{Release: resolve.ReleaseOf(resolve.Newest), Database: ownTypes{}}
}

func isOperator(name string) bool { return strings.Trim(name, "+-*/<>=~!@#%^&|`?") == "" }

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
