package logical

import (
	"maps"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
)

// Set is a set of columns.
type Set map[*Var]bool

// SetOf makes a set.
func SetOf(vars []*Var) Set {
	set := make(Set, len(vars))
	for _, v := range vars {
		set[v] = true
	}
	return set
}

// With is the set with the Vars that exprs read.
func (s Set) With(exprs ...Expr) Set {
	sum := Summary{Reads: maps.Clone(s)}
	sum.add(exprs...)
	return sum.Reads
}

// Meets reports whether the sets share a column.
func (s Set) Meets(other Set) bool {
	if len(other) < len(s) {
		s, other = other, s
	}
	for v := range s {
		if other[v] {
			return true
		}
	}
	return false
}

// Within reports whether other has every column of s.
func (s Set) Within(other Set) bool {
	for v := range s {
		if !other[v] {
			return false
		}
	}
	return true
}

// Summary is what planning needs to know of expressions, subqueries included.
type Summary struct {
	// Reads holds the Vars that they read and do not define.
	Reads Set
	// Size counts nodes, and shared ones each time that they appear.
	Size                         int
	Subquery, Volatile, Fallible bool
	// Input is set if they hold a Literal or parameter, and Session if they read a setting.
	Input, Session bool
	// Explicit is set if they hold a Raise. Raises is set by a Force too: either may be a check of the
	// user's rights.
	Explicit, Raises bool
	// Time is set if they hold a Time outside their subqueries.
	Time bool
	// Loop is set if they hold a loop outside their subqueries. That may take long, so it is not computed on the chance of a use.
	Loop bool
	// Repeats is set if they hold a loop or a recursion anywhere. Those have limits that a user can pass at little cost.
	Repeats bool
}

// Summarize describes expressions, some of which may be nil.
func Summarize(exprs ...Expr) Summary {
	var sum Summary
	sum.add(exprs...)
	return sum
}

// SummarizeRel describes the expressions of a relation.
func SummarizeRel(r Rel) Summary { return summarizeQuery(r, nil) }

// Plain reports whether the expressions can be computed ahead, from the Vars that they read.
func (s Summary) Plain() bool { return !s.Subquery && !s.Volatile }

func summarizeQuery(r Rel, result Expr) Summary {
	var sum Summary
	var defines []*Var
	var visit func(r Rel)
	visit = func(r Rel) {
		sum.Size++
		if _, ok := r.(*Recursive); ok {
			sum.Repeats = true
		}
		defines = append(defines, ownVars(r)...)
		parts{rel: visit, expr: func(e Expr) { sum.add(e) }}.visit(r)
	}
	visit(r)
	sum.add(result)
	for _, v := range defines {
		delete(sum.Reads, v)
	}
	return sum
}

func (s *Summary) add(exprs ...Expr) {
	for _, e := range exprs {
		if e != nil {
			s.visit(e)
		}
	}
}

func (s *Summary) visit(e Expr) Expr {
	s.Size++
	switch e := e.(type) {
	case *Var:
		s.read(e)
	case *Literal, *plan.Param:
		s.Input = true
	case *plan.Setting:
		optional, _ := Constant(e.Optional)
		s.Session, s.Fallible = true, s.Fallible || !optional.IsTrue()
	case *plan.Call:
		s.call(e.Func)
	case *plan.Quantified:
		if e.Func != nil {
			s.call(e.Func)
		}
	case *Time:
		s.Subquery, s.Time = true, true
	case *Let:
		s.add(e.Value, e.Body)
		delete(s.Reads, e.Var)
		if e.Loop != nil {
			s.Fallible, s.Loop, s.Repeats = true, true, true
		}
	case *Subquery:
		s.subquery(e)
	}
	return plan.Rewrite(e, s.visit)
}

func (s *Summary) read(v *Var) {
	if s.Reads == nil {
		s.Reads = Set{}
	}
	s.Reads[v] = true
}

func (s *Summary) call(f *builtin.Func) {
	s.Volatile = s.Volatile || f.Volatile
	s.Fallible = s.Fallible || !f.Infallible
	s.Explicit = s.Explicit || strings.HasPrefix(f.Name, raisePrefix)
	s.Raises = s.Raises || s.Explicit || f == Evaluated
}

func (s *Summary) subquery(e *Subquery) {
	if e.summary == nil {
		e.summary = new(summarizeQuery(e.Rel, e.Result))
	}
	for v := range e.summary.Reads {
		s.read(v)
	}
	s.Size += e.summary.Size
	s.Subquery, s.Fallible = true, true
	s.Volatile = s.Volatile || e.summary.Volatile
	s.Explicit, s.Raises = s.Explicit || e.summary.Explicit, s.Raises || e.summary.Raises
	s.Input = s.Input || e.summary.Input
	s.Repeats = s.Repeats || e.summary.Repeats
	s.Session = s.Session || e.summary.Session
}

// ownVars lists the Vars that r defines, apart from those of its inputs.
func ownVars(r Rel) []*Var {
	switch r := r.(type) {
	case *Select, *Limit:
		return nil
	case *Compute:
		return defined(r.Defs)
	case *Window:
		return r.Vars
	case *Recursive:
		return r.defined()
	default:
		return r.Exposed()
	}
}
