package plan

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/sql/value/sketch"
)

// A store may or may not pass over the rows that a Search rules out, so that must change no answer and no
// error. Each is a row on which a conjunct is false or NULL, and on which neither that nor an earlier one can fail.
//
// Stores sketch hidden rows too, outside any user's budget. So a subject is a small expression of
// cheap functions, over at most sketch.MaxTextBytes of a row.
const (
	maxSubjectSize = 24
	maxBranches    = 8
	// maxSoughtBytes keeps a search of such a subject far from its limit on steps.
	maxSoughtBytes = MaxPatternBytes
)

// Search is a conjunct of a scan that sketches can stand in for: one or more searches, joined by OR.
type Search struct{ branches []searchBranch }

type searchBranch struct {
	*Call
	*builtin.Sketcher
}

// SearchOf gives the first such conjunct, or nil.
func SearchOf(scan *Scan) *Search {
	for i, conjunct := range slices.Concat(scan.Where, scan.Filter) {
		if s := new(Search); s.add(conjunct) && len(s.branches) <= maxBranches {
			return s
		}
		if i >= len(scan.Where) && mayFailOnRow(conjunct) {
			return nil
		}
	}
	return nil
}

func (s *Search) add(e Expr) bool {
	switch e := e.(type) {
	case *Or:
		return !slices.ContainsFunc(e.Terms, func(term Expr) bool { return !s.add(term) })
	case *Call:
		sketcher := builtin.SketcherOf(e.Func, max(slices.IndexFunc(e.Args, func(arg Expr) bool { return !isGiven(arg) }), 0))
		if sketcher == nil || !slices.ContainsFunc(e.Args, func(arg Expr) bool { return !isGiven(arg) }) {
			return false
		}
		for i, arg := range e.Args {
			if !isGiven(arg) && (!slices.Contains(sketcher.Subjects, i) || !isSubject(arg)) {
				return false
			}
		}
		s.branches = append(s.branches, searchBranch{e, sketcher})
		return true
	default:
		return false
	}
}

func isGiven(e Expr) bool {
	switch e.(type) {
	case *Const, *Arg:
		return true
	default:
		return false
	}
}

// allParts reports whether e is made only of columns, given values, logic, and calls that pass a test.
func allParts(e Expr, allowed func(*builtin.Func) bool) (size int, ok bool) {
	ok = true
	var visit func(Expr) Expr
	visit = func(e Expr) Expr {
		switch e := e.(type) {
		case *Column, *Const, *Arg, *Coalesce, *Case, *IsNull, *Not, *And, *Or, *Compare, *In:
		case *Call:
			ok = ok && allowed(e.Func)
		default:
			ok = false
			return e
		}
		size++
		return Rewrite(e, visit)
	}
	visit(e)
	return size, ok
}

func mayFailOnRow(e Expr) bool {
	_, ok := allParts(e, func(f *builtin.Func) bool { return f.Infallible })
	return !ok
}

func isSubject(e Expr) bool {
	size, ok := allParts(e, func(f *builtin.Func) bool {
		return IsCheap(f) || nameOf(f) == "unaccent" || nameOf(f) == "||" && f.Result.Base == value.BaseText
	})
	return ok && size <= maxSubjectSize
}

// For gives the search under the arguments of its subplan. It is nil if that could rule out no row.
func (s *Search) For(args []value.Value) *access.Search {
	if slices.ContainsFunc(args, func(arg value.Value) bool { return arg.Err() != nil }) { // An earlier conjunct may raise it.
		return nil
	}
	var subjects []subject
	either := sketch.Need{Least: 1}
	for _, b := range s.branches {
		given := make([]value.Value, len(b.Args))
		for i, arg := range b.Args {
			var ok bool
			if slices.Contains(b.Subjects, i) {
				arg, ok = withArgs(arg, args, MaxSmallBytes)
				given[i], subjects = value.Text(""), append(subjects, subject{arg, b.Sketcher})
			} else if arg, ok = withArgs(arg, args, maxSoughtBytes); ok {
				given[i] = arg.(*Const).Value
			}
			if !ok || given[i].IsNull() {
				return nil
			}
		}
		if _, err := b.Func.Eval(given); err != nil { // It would fail on any row.
			return nil
		}
		need := b.Need(given)
		if len(s.branches) > 1 { // Their subjects share one sketch.
			need.Overlap = 0
		}
		either.Parts = append(either.Parts, need)
	}
	if len(either.Parts) == 1 {
		either = either.Parts[0]
	}
	if !either.RulesOutAny() {
		return nil
	}
	return &access.Search{Sketch: sketchFormula(subjects), Need: either}
}

// withArgs makes constants of the arguments in e, and reports whether all its constants are short.
func withArgs(e Expr, args []value.Value, maxBytes int) (bound Expr, ok bool) {
	ok = true
	var bind func(Expr) Expr
	bind = func(e Expr) Expr {
		if arg, isArg := e.(*Arg); isArg {
			e = &Const{Value: args[arg.Index]}
		}
		if c, isConst := e.(*Const); isConst {
			ok = ok && c.Value.Size() <= maxBytes && Fixed(c.Value) != Large
		}
		return Rewrite(e, bind)
	}
	bound = bind(e)
	return bound, ok
}

type subject struct {
	text Expr
	*builtin.Sketcher
}

// sketchFormula gives NULL for a row that has no sketch, and that must so be judged.
func sketchFormula(subjects []subject) *access.Formula {
	f := &access.Formula{IsSketch: true}
	names := []string{"sketch"}
	for i, s := range subjects {
		names = append(names, s.Name, Format(s.text, nil))
		EachColumn(func(column int) { f.Reads = append(f.Reads, column) }, s.text)
		subjects[i].text = checkCells(s.text)
	}
	f.ID, f.Reads = access.FormulaID(strings.Join(names, "\x00")), slices.Compact(slices.Sorted(slices.Values(f.Reads)))
	f.Value = func(row value.Row) value.Value {
		size := 0
		for _, column := range f.Reads {
			size += len(row.Cell(column))
		}
		if size > sketch.MaxTextBytes {
			return value.Null
		}
		terms := make([]sketch.Term, 0, size)
		for _, s := range subjects {
			text, err := evalOn(s.text, row)
			known := err == nil && len(text.Str()) <= sketch.MaxTextBytes
			if known && !text.IsNull() {
				terms, known = s.Terms(terms, text.Str())
			}
			if !known {
				return value.Null
			}
		}
		return value.Text(sketch.Of(terms))
	}
	return f
}
