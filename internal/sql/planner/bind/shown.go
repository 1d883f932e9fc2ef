package bind

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// Rows inside a view or a function tie by the values that reach the user, before any secret key. This file
// follows a result back through subqueries, aggregates and loops, to find those values.

// loopOverRows is a FOR over a query, with the state that a round gives.
type loopOverRows struct {
	*loop
	body expr
}

func (b *Binder) noteLoop(l *loop, body, result expr) {
	if sub, ok := result.(*logical.Subquery); ok {
		result = sub.Result
	}
	if l.packed {
		b.loops[result.(*logical.Let).Loop] = loopOverRows{l, l.inRows(body)}
	}
}

// alternative is one branch of a choice, inside another or nil.
type alternative struct {
	outer     *alternative
	condition expr
	index     int
}

func (a *alternative) within(other *alternative) bool {
	return a == other || a != nil && a.outer.within(other)
}

// place is where a value stands in a result.
type place struct {
	// rows has the columns of the relation that it is computed for, unless that is the result's own.
	rows []*logical.Var
	when *alternative
	// fields leads to the only part of it that is shown, from the last to the first.
	fields []int
}

type shownValue struct {
	expr
	place
}

type tracing struct {
	*Binder
	// origins has a way back for each computed Var.
	origins      map[*logical.Var]func(place)
	alternatives map[alternative]*alternative
	found        []shownValue
	steps        int
}

// maxTracing bounds the steps for one result. Past it nothing counts as shown, which is safe.
const maxTracing = 2000

// discloseWithin notes the values of inner rows that are shown whenever anything of those rows is.
func (s *scope) discloseWithin(r logical.Rel, results []expr) {
	if !s.forSubscriber() || s.reader.Name != s.options.Role {
		return
	}
	t := &tracing{Binder: s.Binder, origins: map[*logical.Var]func(place){}, alternatives: map[alternative]*alternative{}}
	t.enter(r)
	t.all(place{}, results...)
	if t.steps > maxTracing {
		return
	}
	var computed []expr
	for _, one := range t.found {
		if v, isVar := one.expr.(*logical.Var); isVar && t.isSure(one) {
			v.Secret = false
		} else if !isVar && !slices.Contains(computed, one.expr) && t.isSure(one) {
			computed = append(computed, one.expr)
		}
	}
	s.disclosed = append(s.disclosed, slices.DeleteFunc(computed, func(e expr) bool { return !logical.Summarize(e).Reads.HasSecret() })...)
}

func (t *tracing) isSure(one shownValue) bool {
	if sum := logical.Summarize(one.expr); sum.Volatile || !sum.Reads.HasSecret() || !sum.Reads.Within(logical.SetOf(one.rows)) {
		return false
	}
	var shownIn []*alternative
	for _, other := range t.found {
		if other.expr == one.expr {
			shownIn = append(shownIn, other.when)
		}
	}
	return !slices.ContainsFunc(t.found, func(other shownValue) bool {
		return other.rows[0] == one.rows[0] && !slices.ContainsFunc(shownIn, other.when.within)
	})
}

// enter notes where the columns of r come from.
func (t *tracing) enter(r logical.Rel) logical.Rel {
	switch r := r.(type) {
	case *logical.Compute:
		for _, d := range r.Defs {
			t.origins[d.Var] = func(at place) { t.trace(at, d.Expr) }
		}
	case *logical.Expand:
		if r.Func == logical.Elements || r.Func.Name == "unnest" {
			t.origins[r.Vars[0]] = func(at place) { t.trace(at, r.Args[0]) }
		}
	case *logical.Union:
		for i, v := range r.Vars {
			t.origins[v] = func(at place) {
				for _, branch := range r.Branches {
					if branch.Exprs[i] != expr(v) {
						t.trace(at, branch.Exprs[i])
					}
				}
			}
		}
	case *logical.Group:
		for _, a := range r.Aggregates {
			if a.Sequenced && lists(a.Func.Name) {
				t.origins[a.Var] = func(at place) {
					if at.rows = r.Input.Exposed(); a.Filter != nil {
						at = t.branch(at, a.Filter, 0)
					}
					t.all(at, a.Args...)
				}
			}
		}
	}
	logical.Rebuild(r, t.enter, func(e expr) expr { return e })
	return r
}

func (t *tracing) branch(at place, condition expr, index int) place {
	key := alternative{at.when, condition, index}
	if t.alternatives[key] == nil {
		t.alternatives[key] = &key
	}
	at.when = t.alternatives[key]
	return at
}

func (t *tracing) all(at place, exprs ...expr) {
	for _, e := range exprs {
		t.trace(at, e)
	}
}

func (t *tracing) trace(at place, e expr) {
	if t.steps++; e == nil || t.steps > maxTracing {
		return
	}
	switch e := e.(type) {
	case *plan.Call:
		if t.throughCall(at, e) {
			return
		}
	case *plan.Case:
		for i, result := range append(slices.Clip(e.Results), e.Else) {
			t.trace(t.branch(at, append(slices.Clip(e.Conditions), nil)[0], i), result)
		}
		if len(at.fields) > 0 || !logical.Summarize(e).Reads.Within(logical.SetOf(at.rows)) {
			return
		}
	case *plan.Coalesce:
		for i, term := range e.Terms {
			t.trace(t.branch(at, e, i), term)
		}
	case *logical.Subquery:
		t.enter(e.Rel)
		t.trace(place{e.Rel.Exposed(), at.when, at.fields}, e.Result)
	case *logical.Let:
		if l, ok := t.loops[e.Loop]; ok {
			t.trace(place{l.rows.Rel.Exposed(), at.when, at.fields}, l.body)
		} else if e.Loop == nil {
			t.origins[e.Var] = func(at place) { t.trace(at, e.Value) }
			t.trace(at, e.Body)
		}
	case *logical.Var:
		if origin := t.origins[e]; origin != nil {
			origin(at)
		}
	}
	if len(at.rows) > 0 && len(at.fields) == 0 && logical.Summarize(e).Reads.Meets(logical.SetOf(at.rows)) {
		t.found = append(t.found, shownValue{e, at})
	}
}

// throughCall goes on to the arguments of a call that shows them, and reports whether it is one.
func (t *tracing) throughCall(at place, e *plan.Call) bool {
	var kind string
	var index int
	_, err := fmt.Sscanf(e.Func.Name, "%s %d", &kind, &index)
	switch last := len(at.fields) - 1; {
	case err == nil && (kind == "slot" || kind == "field"):
		at.fields = append(slices.Clip(at.fields), index)
	case isRowCall(e) && last >= 0:
		if index, at.fields = at.fields[last], at.fields[:last]; index < len(e.Args) {
			t.trace(at, e.Args[index])
		}
		return true
	case !isRowCall(e) && !lists(e.Func.Name):
		return false
	}
	t.all(at, e.Args...)
	return true
}

// listing has the functions and aggregates whose result holds each argument.
var listing = strings.Fields(`list lists array || array_append array_cat array_to_string concat concat_ws to_json to_jsonb row_to_json
	json_build_object jsonb_build_object json_build_array jsonb_build_array array_agg string_agg json_agg jsonb_agg json_object_agg ` + plan.Sealed)

func lists(function string) bool {
	name, _, _ := strings.Cut(function, " ")
	return slices.Contains(listing, name)
}
