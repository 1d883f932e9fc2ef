package plan

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Whatever a user's expression does on a row that the user may not see can be observed: its time, and
// the limits that it passes. So this whitelist alone says what may run before a policy, pass a barrier,
// or be computed for all users below a policy. It has comparisons, IN, IS NULL and LIKE, between
// fixed values and a few cheap functions of columns.
//
// A harmless expression may still fail on a value. Whoever runs it must keep that from the user.

const (
	// maxHarmlessCalls bounds the functions that a harmless expression applies to a row.
	maxHarmlessCalls = 24
	// MaxSmallBytes bounds a fixed value that such a function takes.
	MaxSmallBytes = 64
	// MaxPatternBytes bounds a harmless pattern, as each match reads all of it.
	MaxPatternBytes = 256

	// Among is the name of the function that searches a sorted list.
	Among = "among"
	// IsDistinct is the name of the function behind IS DISTINCT FROM.
	IsDistinct = "is distinct"
	// Sealed is the name of the function that keeps the planner from taking its argument apart.
	Sealed = "sealed"
)

// Leaf says what a part of an expression is to Leaves.Harmless.
type Leaf uint8

// The kinds of Leaf. The last three have one value for all rows, and are computed ahead.
const (
	// Compound is no leaf.
	Compound Leaf = iota
	// OfRow is a column.
	OfRow
	// Small has at most MaxSmallBytes, and Short at most MaxPatternBytes.
	Small
	Short
	// Large may have any size.
	Large
)

// Fixed is the Leaf of a known value.
func Fixed(v value.Value) Leaf {
	size := v.Size()
	if v.Kind() == value.KindNumeric && size <= MaxSmallBytes {
		size = len(v.String()) // 0e-16000 is small only until it is used.
	}
	switch {
	case size <= MaxSmallBytes:
		return Small
	case size <= MaxPatternBytes:
		return Short
	default:
		return Large
	}
}

// Harmless reports whether a condition or a value may be computed for a row that the user may not see.
// Args are those of its subplan. Without them, each is taken to be Large. A nil expression is harmless.
func Harmless(e Expr, args []value.Value) bool {
	return Leaves(func(e Expr) Leaf {
		switch e := e.(type) {
		case *Column:
			return OfRow
		case *Const:
			return Fixed(e.Value)
		case *Arg:
			if e.Index < len(args) {
				return Fixed(args[e.Index])
			}
			return Large
		default:
			return Compound
		}
	}).Harmless(e)
}

// Leaves finds the leaves of an expression, which need not be lowered yet.
type Leaves func(Expr) Leaf

// Harmless is the function of that name for any form of expression.
func (leaves Leaves) Harmless(e Expr) bool {
	w := whitelist{leaves: leaves}
	return e == nil || w.admits(Large, e) && w.calls <= maxHarmlessCalls
}

type whitelist struct {
	leaves Leaves
	calls  int
	// choices counts the CASEs and COALESCEs so far.
	choices int
}

// admits reports whether expressions are harmless, where a fixed one may be as large as most.
func (w *whitelist) admits(most Leaf, exprs ...Expr) bool {
	return !slices.ContainsFunc(exprs, func(e Expr) bool {
		if leaf := w.leaves(e); leaf != Compound {
			return leaf > most
		}
		return !w.compound(e)
	})
}

func (w *whitelist) compound(e Expr) bool {
	switch e := e.(type) {
	case *And:
		return w.admits(Large, e.Terms...)
	case *Or:
		return w.admits(Large, e.Terms...)
	case *Not:
		return w.admits(Large, e.Value)
	case *IsNull:
		return w.admits(Large, e.Value)
	case *TrueOrFails:
		return w.admits(Large, e.Value)
	case *Compare:
		return w.admits(Large, e.Left, e.Right)
	case *In:
		return w.admits(Large, e.Value) && w.admits(Large, e.List...)
	case *Quantified:
		return e.Func == nil && w.admits(Large, e.Value) && w.admits(Short, e.Array)
	case *Case:
		w.choices++
		return w.admits(Large, e.Conditions...) && w.admits(Small, e.Results...) && w.admits(Small, e.Else)
	case *Coalesce:
		w.choices++
		return w.admits(Small, e.Terms...)
	case *Call:
		return w.call(e)
	default:
		return false
	}
}

func (w *whitelist) call(e *Call) bool {
	if e.Func.Name == Among || e.Func.Name == IsDistinct {
		return w.admits(Large, e.Args...)
	}
	w.calls++
	if IsSearch(e.Func) {
		return w.admits(Small, e.Args[0]) && w.leaves(e.Args[1]) > OfRow && w.admits(Short, e.Args[1])
	}
	choices := w.choices
	if !w.admits(Small, e.Args...) {
		return false
	}
	// A short text can stand for a huge number, so the user must not be able to choose it by the row.
	return IsCheap(e.Func) || isArithmetic(e.Func) && (e.Func.Args[0].Kind() != value.KindText || w.choices == choices)
}

func nameOf(f *builtin.Func) string {
	name, _, _ := strings.Cut(f.Name, " ") // A collation, an enum or a style may follow.
	return name
}

// IsSearch matches LIKE and its kin.
func IsSearch(f *builtin.Func) bool {
	return len(f.Args) == 2 && slices.Contains([]string{"~~", "!~~", "~~*", "!~~*", "starts_with", "^@"}, nameOf(f))
}

var cheap = strings.Fields("sort stored lower upper btrim length -> ->> #> #>> cast date date_trunc abs + - * / enum raise " + Sealed)

// IsCheap matches the functions whose time and result are at most in proportion to their arguments.
func IsCheap(f *builtin.Func) bool { return slices.Contains(cheap, nameOf(f)) && !costly(f) }

// costly matches the overloads of cheap functions that are not: a short numeric can have 100,000 digits,
// and a cast can pad a text.
func costly(f *builtin.Func) bool {
	numeric := func(t value.Type) bool { return t.Base == value.BaseNumeric }
	switch name := nameOf(f); {
	case name == "cast" && f.Result.Base == value.BaseChar && f.Result.Mod > MaxPatternBytes:
		return true
	case name == "cast" && f.Args[0].Kind() == value.KindInt:
		return false
	default:
		return name != "abs" && slices.ContainsFunc(f.Args, numeric) || name == "btrim" && len(f.Args) > 1 || name == "cast" && f.Result.Kind() >= value.KindJSONB
	}
}

// isArithmetic matches the functions of numbers and times that are cheap for the values of a table and
// small ones of a user. They are everyday in totals, though no index should be built on them.
func isArithmetic(f *builtin.Func) bool {
	switch nameOf(f) {
	case "+", "-", "*", "/", "%", "ceil", "floor", "sign", "extract", "date_part", "timezone":
		return len(f.Args) > 0
	case "round", "trunc":
		return len(f.Args) == 1
	case "cast":
		return f.Result.Kind() == value.KindNumeric || f.Args[0].Kind() == value.KindNumeric && f.Result.Mod == 0
	default:
		return false
	}
}
