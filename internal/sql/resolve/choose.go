package resolve

import (
	"errors"
	"slices"
)

// The ways in which a choice fails.
var (
	ErrNone      = errors.New("does not exist")
	ErrAmbiguous = errors.New("is not unique")
)

// Signature is how a function or an operator is declared.
type Signature struct {
	Args []Type
	// Labels has the names of the arguments, or is nil if none has one.
	Labels []string
	// Defaults counts the last arguments that may be left out.
	Defaults int
	Variadic bool
}

// Call is a use of a name.
type Call struct {
	Args []Type
	// Labels has the name of each argument, or "" if it is given by position. It may be nil.
	Labels []string
	// Packed is set if VARIADIC precedes the last argument.
	Packed bool
}

// Candidate is a signature as one call sees it.
type Candidate[T any] struct {
	Of T
	// Takes has the declared type for each argument of the call.
	Takes []Type
	// Places has the position that each is declared at. It is nil if they are in order.
	Places []int
	// Spread is set if the last arguments are the elements of a variadic one.
	Spread bool

	depth     int
	ambiguous bool
}

// Candidates collects what a call may mean.
type Candidates[T any] struct {
	Call
	List []Candidate[T]
	// irregular is set once two of one schema could take the same types.
	irregular bool
}

// Add offers a signature from the schema at a depth in the search path, with the depths in order. Of
// two that take the same types, the earlier schema's hides the other, and a plain one a variadic one.
func (c *Candidates[T]) Add(of T, s *Signature, depth int) {
	next, fits := Candidate[T]{Of: of, depth: depth}, false
	if slices.ContainsFunc(c.Labels, func(label string) bool { return label != "" }) {
		next.Takes, next.Places, fits = c.byLabel(s)
	} else {
		next.Takes, next.Spread, fits = c.byPosition(s)
	}
	if !fits {
		return
	}
	if c.irregular = c.irregular || next.Spread || next.Places != nil || s.Defaults > 0; !c.irregular && (c.List == nil || c.List[0].depth == depth) {
		c.List = append(c.List, next)
		return
	}
	switch i := slices.IndexFunc(c.List, func(old Candidate[T]) bool { return slices.Equal(old.Takes, next.Takes) }); {
	case i < 0:
		c.List = append(c.List, next)
	case c.List[i].depth < depth:
	case c.List[i].Spread == next.Spread:
		c.List[i].ambiguous = true
	case c.List[i].Spread:
		c.List[i] = next
	}
}

func (c Call) byPosition(s *Signature) (takes []Type, spread, fits bool) {
	given, declared := len(c.Args), len(s.Args)
	if !s.Variadic || c.Packed || given < declared {
		return s.Args[:min(given, declared)], false, given <= declared && given+s.Defaults >= declared
	}
	each, _ := s.Args[declared-1].Element()
	switch each {
	case "anyarray":
		each = "anyelement"
	case "anycompatiblearray":
		each = "anycompatible"
	}
	return slices.Concat(s.Args[:declared-1], slices.Repeat([]Type{each}, given-declared+1)), true, true
}

func (c Call) byLabel(s *Signature) (takes []Type, places []int, fits bool) {
	if s.Variadic && !c.Packed {
		return nil, nil, false
	}
	for place, label := range c.Labels {
		if label != "" {
			place = slices.Index(s.Labels, label)
		}
		if place < 0 || place >= len(s.Args) || slices.Contains(places, place) {
			return nil, nil, false
		}
		takes, places = append(takes, s.Args[place]), append(places, place)
	}
	for required := range len(s.Args) - s.Defaults {
		if !slices.Contains(places, required) {
			return nil, nil, false
		}
	}
	return takes, places, true
}

// Exact finds the candidate that takes just these types, or returns nil.
func (c *Candidates[T]) Exact(args ...Type) *Candidate[T] {
	if i := slices.IndexFunc(c.List, func(each Candidate[T]) bool { return slices.Equal(each.Takes, args) }); i >= 0 {
		return &c.List[i]
	}
	return nil
}

// Function chooses as PostgreSQL does for a call of a function.
func (c *Candidates[T]) Function(r Rules) (*Candidate[T], error) {
	chosen := c.Exact(c.Args...)
	if chosen == nil {
		var fitting []option
		for i, each := range c.List {
			if r.Accepts(c.Args, each.Takes) {
				fitting = append(fitting, option{i, each.Takes})
			}
		}
		if len(fitting) == 0 {
			return nil, ErrNone
		}
		if fitting = r.best(c.Args, fitting); len(fitting) != 1 {
			return nil, ErrAmbiguous
		}
		chosen = &c.List[fitting[0].index]
	}
	if chosen.ambiguous {
		return nil, ErrAmbiguous
	}
	return chosen, nil
}

// Operator chooses as for a function, but first takes an operand of unknown type to be like the other.
func (c *Candidates[T]) Operator(r Rules) (*Candidate[T], error) {
	if i := slices.Index(c.Args, Unknown); i >= 0 && len(c.Args) == 2 {
		for _, t := range []Type{c.Args[1-i], r.Base(c.Args[1-i])} {
			if exact := c.Exact(t, t); exact != nil {
				return exact, nil
			}
		}
	}
	return c.Function(r)
}

// option is a candidate that the arguments can be cast for.
type option struct {
	index int
	takes []Type
}

// Accepts reports whether arguments can be converted for as many parameters.
func (r Rules) Accepts(args, takes []Type) bool {
	polymorphic := false
	for i, arg := range args {
		if takes[i].Polymorphic() {
			polymorphic = true
		} else if !r.Converts(arg, takes[i], Implicit) {
			return false
		}
	}
	if !polymorphic {
		return true
	}
	_, _, consistent := r.variables(args, takes)
	return consistent
}

// best narrows the options by the steps in PostgreSQL's chapter on type conversion.
func (r Rules) best(given []Type, options []option) []option {
	args := make([]Type, len(given))
	for i, t := range given {
		args[i] = r.Base(t)
	}
	options = keepMost(options, args, func(arg, takes Type) bool { return arg == takes })
	options = keepMost(options, args, func(arg, takes Type) bool {
		info := r.Info(takes)
		return arg == takes || info.Preferred && info.Category == r.Info(arg).Category
	})
	if len(options) == 1 || !slices.Contains(args, Unknown) {
		return options
	}
	if options = r.byCategory(args, options); len(options) == 1 {
		return options
	}
	// The last resort: if the known arguments have one type, the unknown ones get it too.
	known := slices.Compact(slices.DeleteFunc(args, func(t Type) bool { return t == Unknown }))
	if len(known) != 1 {
		return options
	}
	return slices.DeleteFunc(options, func(o option) bool { return !r.Accepts(slices.Repeat(known, len(given)), o.takes) })
}

// keepMost keeps the options for which the most known arguments pass a test.
func keepMost(options []option, args []Type, test func(arg, takes Type) bool) (kept []option) {
	most := 0
	for _, o := range options {
		passed := 0
		for i, arg := range args {
			if arg != Unknown && test(arg, o.takes[i]) {
				passed++
			}
		}
		if passed > most {
			kept, most = nil, passed
		}
		if passed == most {
			kept = append(kept, o)
		}
	}
	return kept
}

// byCategory picks a category for each argument of unknown type: strings if any option takes them,
// or else the one that all take. Within it, a preferred type wins.
func (r Rules) byCategory(args []Type, options []option) []option {
	kept := slices.Clone(options)
	for i, arg := range args {
		if arg != Unknown {
			continue
		}
		anyTakes := func(test func(Info) bool) bool {
			return slices.ContainsFunc(options, func(o option) bool { return test(r.Info(o.takes[i])) })
		}
		category := r.Info(options[0].takes[i]).Category
		if anyTakes(func(t Info) bool { return t.Category == strs }) {
			category = strs
		} else if anyTakes(func(t Info) bool { return t.Category != category }) {
			return options
		}
		preferred := anyTakes(func(t Info) bool { return t.Category == category && t.Preferred })
		kept = slices.DeleteFunc(kept, func(o option) bool {
			t := r.Info(o.takes[i])
			return t.Category != category || preferred && !t.Preferred
		})
	}
	if len(kept) == 0 {
		return options
	}
	return kept
}
