package bind

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// showing finds the expressions whose values the user can take from some results, in every row that has them. It errs towards fewer.
type showing struct {
	*flow
	shown []expr
	// reached has the expressions that were met, and whether in every row.
	reached map[expr]bool
	// joined has the pieces of each shown text in which those run together.
	joined [][]expr
}

func (f *flow) show(results []expr) *showing {
	s := &showing{flow: f, reached: map[expr]bool{}}
	s.take(true, nil, results...)
	return s
}

// take goes into expressions that are shown, always or in some rows. Nothing counts that reads a column outside, since the rows
// that hold it may be missing.
func (s *showing) take(always bool, outside []logical.Set, exprs ...expr) {
	for _, e := range exprs {
		s.budget.Spend(1)
		v, _ := e.(*logical.Var)
		if was, met := s.reached[e]; e == nil || met && (was || !always) || slices.ContainsFunc(outside, func(set logical.Set) bool { return set[v] }) {
			continue
		}
		s.reached[e] = always
		if always && (len(outside) == 0 || !slices.ContainsFunc(outside, logical.Summarize(e).Reads.Meets)) {
			s.shown = append(s.shown, e)
		}
		s.takeParts(always, outside, e)
	}
}

func (s *showing) takeParts(always bool, outside []logical.Set, e expr) {
	switch e := e.(type) {
	case *logical.Var:
		if o := s.origins[e]; o != nil && o.aggregate != nil {
			s.takeGathered(o, slices.Concat(outside, o.outside))
		} else if o != nil {
			s.take(always, slices.Concat(outside, o.outside), o.copies...)
		}
	case *logical.Subquery: // Its rows are masked together, or not at all.
		s.take(true, append(slices.Clip(outside), logical.Summarize(e).Reads), e.Result)
	case *logical.Let:
		s.take(always && e.Loop == nil, outside, e.Body)
	case *plan.Case:
		s.take(always && onlyPacks(e), outside, append(slices.Clip(e.Results), e.Else)...)
	case *plan.Coalesce:
		s.take(always, outside, e.Terms[0])
	case *plan.Call:
		if isJoin(e) {
			s.takeJoined(outside, s.piecesOf(piece{e, textType, always}))
			return
		}
		for i, arg := range e.Args {
			switch {
			case keepsArguments(e):
				s.take(always && (!e.Func.Strict || s.neverNull(e.Args[:i]...) && s.neverNull(e.Args[i+1:]...)), outside, arg)
			case len(e.Args) == 2 && isShift(e, e.Args[1-i]):
				s.take(always, outside, arg)
			}
		}
	}
}

// isShift reports whether a call adds or subtracts, without rounding, an operand that the user knows.
func isShift(e *plan.Call, by expr) bool {
	isExact := func(t value.Type) bool { return isInteger(t) || t.Base == value.BaseDate }
	return isNamed(e, "+", "-") && all(e.Func.Args, isExact) && (isFinite(by) || isToday(by))
}

// isFinite reports whether e is a constant, and neither NULL nor an infinite date.
func isFinite(e expr) bool {
	return isNotNull(e) && e.(*plan.Const).Value.Infinite() == 0
}

func isNotNull(e expr) bool {
	c, ok := e.(*plan.Const)
	return ok && !c.Value.IsNull()
}

func isToday(e expr) bool { return isClock(e) || isNamed(e, "cast") && isToday(e.(*plan.Call).Args[0]) }

// takeGathered goes into the arguments of an aggregate. If its group has other lists, all must be shown and have the same rows in one order.
func (s *showing) takeGathered(o *origin, outside []logical.Set) {
	lists := slices.DeleteFunc(slices.Clone(o.rel.(*logical.Group).Aggregates), func(a logical.Aggregate) bool { return !a.Sequenced })
	pairs := func(a logical.Aggregate) bool {
		sameKey := func(a, b logical.Sort) bool { return a.Descending == b.Descending && s.budget.Equal(a.Expr, b.Expr) }
		return s.reached[a.Var] && !a.Distinct && s.budget.Equal(a.Filter, lists[0].Filter) && slices.EqualFunc(a.Order, lists[0].Order, sameKey) &&
			(a.Func.Name != "string_agg" || s.neverNull(a.Args[0])) && !strings.Contains(a.Func.Name, "strict")
	}
	if !o.aggregate.Sequenced || len(lists) > 1 && !all(lists, pairs) {
		return
	}
	for _, a := range lists {
		// As jsonb, an object sorts its keys, and so pairs with no other list.
		if name := a.Func.Name; name == "string_agg" {
			s.takeRepeated(outside, a.Args[0], a.Args[1])
		} else if strings.Contains(name, "_agg") && (!strings.Contains(name, "_object") || len(lists) == 1 && !strings.HasPrefix(name, "jsonb")) {
			s.take(true, outside, a.Args...)
		}
	}
}

func (s *showing) neverNull(exprs ...expr) bool {
	return all(exprs, func(e expr) bool {
		s.budget.Spend(1)
		switch e := e.(type) {
		case *logical.Var:
			return s.isFilled(e)
		case *logical.Subquery:
			return hasOneRow(e.Rel) && s.neverNull(e.Result)
		case *plan.Coalesce:
			return slices.ContainsFunc(e.Terms, func(term expr) bool { return s.neverNull(term) })
		case *plan.Case:
			return s.neverNull(e.Results...) && s.neverNull(e.Else)
		case *plan.Call:
			isJSON := len(e.Func.Args) > 0 && e.Func.Args[0] == jsonbType
			return isNamed(e, "concat") || !isJSON && isNamed(e, "cast", "||", "upper", "lower", plan.Sealed) && s.neverNull(e.Args...)
		}
		return isNotNull(e)
	})
}

func (s *showing) isFilled(v *logical.Var) bool {
	o := s.origins[v]
	if o == nil || o.padded {
		return false
	}
	switch r := o.rel.(type) {
	case *logical.Scan:
		return r.Table.Columns[slices.Index(r.Vars, v)].NotNull
	case *logical.Expand:
		return isSeries(r)
	case *logical.Group:
		return o.aggregate.Func.Name == "count"
	}
	return len(o.copies) > 0 && all(o.copies, isNotNull)
}

// hasOneRow reports whether a relation plainly has exactly one.
func hasOneRow(r logical.Rel) bool {
	switch r := r.(type) {
	case *logical.Group:
		return len(r.Keys) == 0
	case *logical.Compute:
		return r.Guard == nil && hasOneRow(r.Input)
	case *logical.Select:
		return all(r.Where, logical.IsLate) && all(r.Items, func(item logical.Item) bool { return hasOneRow(item.Rel) })
	}
	return false
}

// knows reports whether the user can compute e from what is shown.
func (s *showing) knows(e expr) bool {
	if slices.ContainsFunc(s.shown, func(shown expr) bool { return s.budget.Equal(e, shown) }) {
		return true
	}
	switch e.(type) {
	case *logical.Var, *logical.Subquery, *logical.Let:
		return false
	}
	return all(logical.Operands(e), s.knows)
}

// shownVars gives the columns that are shown as they are.
func (s *showing) shownVars() logical.Set {
	vars := logical.Set{}
	for _, e := range s.shown {
		if v, ok := e.(*logical.Var); ok {
			vars[v] = true
		}
	}
	return vars
}

// labels gives what is shown of some columns of a list, and depends on nothing else but the time.
func (s *showing) labels(columns []*logical.Var) logical.Labels {
	own, labels := logical.SetOf(columns), logical.Labels{}
	isLabel := func(e expr) bool {
		return e != nil && logical.Summarize(e).Reads.Within(own) && isPure(e) && !mayShrink(e)
	}
	overRow := func(e expr) expr {
		return logical.Replace(e, func(e expr) expr {
			if v, ok := e.(*logical.Var); ok && own[v] {
				return &plan.Column{Index: slices.Index(columns, v)}
			} else if len(logical.Summarize(e).Reads) > 0 {
				return nil
			} else if withoutClock(e) == e {
				return e
			}
			labels.Times = append(labels.Times, e)
			return &plan.Arg{Index: len(labels.Times) - 1}
		})
	}
	for _, e := range s.shown {
		if len(logical.Summarize(e).Reads) > 0 && isLabel(e) && !isNamed(e, plan.Sealed) {
			labels.Exprs = append(labels.Exprs, overRow(e))
		}
	}
	for _, pieces := range s.joined {
		start, end := 0, len(pieces)
		for start < len(pieces) && isLabel(pieces[start]) {
			start++
		}
		for end > start && isLabel(pieces[end-1]) {
			end--
		}
		if len(logical.Summarize(pieces[:start]...).Reads) > 0 {
			labels.Starts = append(labels.Starts, logical.Each(pieces[:start], overRow))
		}
		if len(logical.Summarize(pieces[end:]...).Reads) > 0 {
			labels.Ends = append(labels.Ends, logical.Each(pieces[end:], overRow))
		}
	}
	return labels
}

// mayShrink reports whether e gives json or a row, which lose their spaces and repeated keys if they are shown as jsonb.
// What is packed in them counts by itself.
func mayShrink(e expr) bool {
	if call, ok := e.(*plan.Call); ok {
		return call.Func.Result.Base == jsonType.Base || call.Func.Result.Base == recordType.Base
	}
	return slices.ContainsFunc(logical.Operands(e), mayShrink)
}

func isClock(e expr) bool {
	switch e.(type) {
	case *logical.Time, *plan.Now:
		return true
	}
	return false
}

func withoutClock(e expr) expr {
	return logical.Replace(e, func(e expr) expr {
		if isClock(e) {
			return logical.Null
		}
		return nil
	})
}

// isPure reports whether e depends only on its columns and on the time.
func isPure(e expr) bool {
	sum := logical.Summarize(withoutClock(e))
	return sum.Plain() && !sum.Input && !sum.Session && !sum.Loop
}

// fixed computes an expression that is the same at all times and for all users.
func fixed(e expr) (v value.Value, ok bool) {
	if !isPure(e) || withoutClock(e) != e || len(logical.Summarize(e).Reads) > 0 {
		return value.Null, false
	}
	v, err := e.Eval(&plan.Env{})
	return v, err == nil
}
