package resolve

import (
	_ "embed"
	"strconv"
	"strings"
	"sync"
)

// builtIn has a line for each built-in object: the first and last release that has it, and then the
// columns of testdata/builtin.sql. TestReleaseListsWhatPostgreSQLHas writes it.
//
//go:embed builtin.txt
var builtIn string

// The releases that builtin.txt covers.
const (
	Oldest = 15
	Newest = 18
)

// The schemas of built-in objects.
const (
	System = "pg_catalog"
	// Extensions stands for wherever the extensions are whose functions Fanlight implements.
	Extensions = "*"
)

// Name is the name of an object with that of its schema.
type Name struct{ Schema, Name string }

// The kinds of routines.
const (
	Function   = "function"
	Aggregate  = "aggregate"
	OrderedSet = "ordered-set"
	Window     = "window"
	Procedure  = "procedure"
	Operator   = "operator"
)

// Routine is a built-in function, aggregate or operator.
type Routine struct {
	Signature
	Kind   string
	Result Type
	// Calls is the function behind an operator.
	Calls string
	// Uses names the functions that a body in SQL calls.
	Uses []string
}

// Release lists what one major release of PostgreSQL has built in.
type Release struct {
	// Functions also has aggregates and window functions.
	Functions, Operators map[Name][]*Routine
	Relations            map[Name]bool
	// Types leaves out arrays.
	Types map[Name]Type
	// Mutable has the arguments of each function of a name that is stable or volatile.
	Mutable map[string][][]Type

	types map[Type]Info
	casts map[[2]Type]Cast
}

var releases [Newest - Oldest + 1]struct {
	sync.Once
	Release
}

// ReleaseOf gives a major release. For one that is not covered it gives the newest.
func ReleaseOf(major int) *Release {
	if major < Oldest || major > Newest {
		major = Newest
	}
	r := &releases[major-Oldest]
	r.Do(func() {
		r.Release = Release{
			Functions: map[Name][]*Routine{}, Operators: map[Name][]*Routine{}, Relations: map[Name]bool{},
			Types: map[Name]Type{}, Mutable: map[string][][]Type{}, types: map[Type]Info{}, casts: map[[2]Type]Cast{},
		}
		for line := range strings.Lines(builtIn) {
			if fields := strings.Fields(line); number(fields[0]) <= major && major <= number(fields[1]) {
				r.add(fields[2], Name{fields[3], fields[4]}, fields[5:])
			}
		}
	})
	return &r.Release
}

func (r *Release) add(kind string, name Name, rest []string) {
	switch kind {
	case "relation":
		r.Relations[name] = true
	case "mutable":
		r.Mutable[name.Name] = append(r.Mutable[name.Name], list[Type](rest[0]))
	case "type":
		r.Types[name] = Type(rest[0])
		r.types[Type(rest[0])] = Info{Kind: Kind(rest[1][0]), Category: Category(rest[2][0]), Preferred: rest[3] == "t", Over: Type(strings.Trim(rest[4], "()"))}
	case "cast":
		r.casts[[2]Type{Type(name.Schema), Type(name.Name)}] = Cast{Context: ContextOf(rest[0]), Method: Method(rest[1][0]), Function: strings.Trim(rest[2], "()")}
	case Operator:
		r.Operators[name] = append(r.Operators[name], &Routine{Signature: Signature{Args: list[Type](rest[0])}, Kind: kind, Result: Type(rest[1]), Calls: rest[2]})
	default:
		s := Signature{Args: list[Type](rest[0]), Defaults: number(rest[2]), Variadic: rest[3] == "t", Labels: list[string](rest[4])}
		r.Functions[name] = append(r.Functions[name], &Routine{Signature: s, Kind: kind, Result: Type(rest[1]), Uses: rest[5:]})
	}
}

// ContextOf reads pg_cast.castcontext.
func ContextOf(letter string) Context {
	switch letter {
	case "i":
		return Implicit
	case "a":
		return Assignment
	default:
		return Explicit
	}
}

func number(text string) int {
	n, _ := strconv.Atoi(text) // A test compares the whole list with PostgreSQL's.
	return n
}

func list[T ~string](text string) (items []T) {
	if text != "()" {
		for item := range strings.SplitSeq(strings.Trim(text, "()"), ",") {
			items = append(items, T(item))
		}
	}
	return items
}
