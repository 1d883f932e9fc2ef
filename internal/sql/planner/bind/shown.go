package bind

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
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
	// fields leads to the only part of it that is shown, from the last to the first. Each is the number of a field, a subscript, or anyElement.
	fields []any
	obscured
}

// obscured says that the way to a value leads through a function of which it is not known what it shows.
type obscured struct {
	unknown bool
	// cutBy names one that passes on only a part.
	cutBy string
}

type anyElement struct{}

// inElements gives the place of the elements, if all those of a list are shown alike.
func (at place) inElements() place {
	for len(at.fields) > 0 && at.fields[len(at.fields)-1] == (anyElement{}) {
		at.fields = at.fields[:len(at.fields)-1]
	}
	return at
}

func (at place) isWhole() bool { return len(at.inElements().fields) == 0 }

type shownValue struct {
	expr
	place
}

type tracing struct {
	*Binder
	// origins has a way back for each computed Var.
	origins      map[*logical.Var]func(place)
	alternatives map[alternative]*alternative
	// unlisted has the function that each element comes from, and gatherings the aggregate behind each list.
	unlisted   map[expr]*logical.Expand
	gatherings map[expr]gathering
	found      []shownValue
	// beyond has the ways on from unknown functions. They show nothing, so they are followed last.
	beyond []func()
	steps  int
}

// maxTracing bounds the steps for one result. Past it nothing counts as shown, which is safe.
const maxTracing = 2000

// discloseWithin notes the values of inner rows that are shown whenever anything of those rows is.
func (s *scope) discloseWithin(r logical.Rel, results []expr) {
	if !s.forSubscriber() || !s.reachesUser() {
		return
	}
	t := &tracing{Binder: s.Binder, origins: map[*logical.Var]func(place){}, alternatives: map[alternative]*alternative{}}
	t.unlisted, t.gatherings = map[expr]*logical.Expand{}, map[expr]gathering{}
	t.enter(r)
	t.all(place{}, results...)
	if t.steps > maxTracing {
		return
	}
	for len(t.beyond) > 0 {
		follow := t.beyond[0]
		t.beyond = t.beyond[1:]
		follow()
	}
	var computed []expr
	for _, one := range t.found {
		if v, isVar := one.expr.(*logical.Var); isVar && t.isSure(one) {
			v.Reveal()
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
		t.enterFunction(r)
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
				t.gatherings[a.Var] = gathering{a, r.Input.Exposed()}
				t.origins[a.Var] = func(at place) {
					if at = t.inAggregate(at, a.Var); at.cutBy != "" {
						a.Var.CutBy = at.cutBy
					}
					t.all(t.inGathering(at, t.gatherings[a.Var]), a.Args...)
				}
			}
		}
	}
	logical.Rebuild(r, t.enter, func(e expr) expr { return e })
	return r
}

func (t *tracing) enterFunction(r *logical.Expand) {
	if r.Func == logical.Elements || isAmong(unlisting, r.Func.Name) {
		if len(r.Args) == 1 {
			t.unlisted[r.Vars[0]] = r
		}
		t.origins[r.Vars[0]] = func(at place) {
			at.fields = append(slices.Clip(at.fields), anyElement{})
			t.trace(at, r.Args[0])
		}
		return
	}
	for _, v := range r.Vars {
		t.origins[v] = func(at place) { t.pastUnknown(at, r.Func.Name, r.Args) }
	}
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
		if !at.isWhole() || !logical.Summarize(e).Reads.Within(logical.SetOf(at.rows)) {
			return
		}
	case *plan.Coalesce:
		for i, term := range e.Terms {
			t.trace(t.branch(at, e, i), term)
		}
	case *logical.Subquery:
		t.enter(e.Rel)
		t.trace(place{e.Rel.Exposed(), at.when, at.fields, at.obscured}, e.Result)
	case *logical.Let:
		if l, ok := t.loops[e.Loop]; ok {
			t.trace(place{l.rows.Rel.Exposed(), at.when, at.fields, at.obscured}, l.body)
		} else if e.Loop == nil {
			t.origins[e.Var] = func(at place) { t.trace(at, e.Value) }
			t.trace(at, e.Body)
		}
	case *logical.Var:
		if origin := t.origins[e]; origin != nil {
			origin(at)
		}
	}
	if !at.unknown && len(at.rows) > 0 && at.isWhole() && logical.Summarize(e).Reads.Meets(logical.SetOf(at.rows)) {
		t.found = append(t.found, shownValue{e, at})
	}
}

// throughCall goes on to the arguments of a call that shows them, and reports whether it is one.
func (t *tracing) throughCall(at place, e *plan.Call) bool {
	var kind string
	var index int
	_, err := fmt.Sscanf(e.Func.Name, "%s %d", &kind, &index)
	switch {
	case err == nil && (kind == "slot" || kind == "field"):
		at.fields = append(slices.Clip(at.fields), index)
	case isAmong(picking, e.Func.Name) && len(e.Args) == 2:
		key, known := logical.Constant(e.Args[1])
		if at.fields = append(slices.Clip(at.fields), key); known || e.Func.Args[1].Kind() == value.KindInt {
			t.trace(at, e.Args[0])
		}
		return false
	case !at.isWhole() && (isRowCall(e) || isAmong(building, e.Func.Name)):
		if isRowCall(e) {
			at = at.inElements()
		}
		last := len(at.fields) - 1
		field := at.fields[last]
		if at.fields = at.fields[:last]; field != (anyElement{}) {
			t.trace(at, partOf(e, field))
			return true
		}
	case !isRowCall(e) && !lists(e.Func.Name):
		if !t.restate(at, e) {
			t.pastUnknown(at, writtenName(e.Func), e.Args)
		}
		return false
	}
	t.all(at, e.Args...)
	return true
}

// pastUnknown goes on to the arguments of any other function, but only to find the aggregates that are cut.
func (t *tracing) pastUnknown(at place, function string, args []expr) {
	if name := cutting.FindString(function); name != "" {
		at.cutBy = name
	}
	at.fields, at.unknown = nil, true
	t.beyond = append(t.beyond, func() { t.all(at, args...) })
}

// writtenName names a function as cutting knows it.
func writtenName(f *builtin.Func) string {
	if f.Name == "object" {
		return "json_to_record"
	}
	return f.Name
}

// cutting matches the functions that can pick one value out of a text or a document which was made of several.
var cutting = regexp.MustCompile(`^(split_part|string_to_|regexp_(split|match|substr|replace)|#>>?|jsonb?_(extract|path_query|populate|to_record))\w*`)

// inAggregate gives the place of an aggregate's elements. A subscript shows only one, so it counts as a branch.
func (t *tracing) inAggregate(at place, list *logical.Var) place {
	if last := len(at.fields) - 1; last >= 0 {
		switch field := at.fields[last].(type) {
		case value.Value:
			at = t.branch(at, logical.Equals(list, &plan.Const{Value: field}), 0)
			at.fields = at.fields[:last]
		case anyElement:
			at.fields = at.fields[:last]
		}
	}
	return at
}

// partOf gives the argument of a row, an array or an object that a field's number or a subscript picks, or nil.
func partOf(e *plan.Call, field any) expr {
	index, _ := field.(int)
	switch key, isSubscript := field.(value.Value); {
	case !isSubscript:
	case key.Kind() == value.KindText && isRowCall(e):
		index = slices.Index(rowLabel.FindAllString(e.Func.Name, -1), strconv.Quote(key.Str()))
	case strings.Contains(e.Func.Name, "_object"):
		index = -1
		for i := 0; i < len(e.Args); i += 2 {
			if name, _ := logical.Constant(e.Args[i]); name == key && !key.IsNull() {
				index = i + 1
			}
		}
	case key.Kind() == value.KindInt && !isRowCall(e):
		if index = int(key.Int()); !strings.HasPrefix(e.Func.Name, "json") {
			index--
		}
	default:
		return nil
	}
	if index < 0 || index >= len(e.Args) {
		return nil
	}
	return e.Args[index]
}

// rowLabel matches a field's name in that of a row's function.
var rowLabel = regexp.MustCompile(`"(\\.|[^"\\])*"`)

var (
	// listing has the functions and aggregates whose result holds each argument, and building those that give each a place of its own.
	building = strings.Fields("array json_build_object jsonb_build_object json_build_array jsonb_build_array")
	listing  = append(strings.Fields(`list lists || array_append array_cat array_to_string concat concat_ws to_json to_jsonb row_to_json
		array_agg string_agg json_agg jsonb_agg json_object_agg `+plan.Sealed), building...)
	// These take such a result apart again.
	unlisting = strings.Fields("unnest json_array_elements jsonb_array_elements json_array_elements_text jsonb_array_elements_text")
	picking   = strings.Fields("-> ->> subscript")
)

func isAmong(names []string, function string) bool {
	name, _, _ := strings.Cut(function, " ")
	return slices.Contains(names, name)
}

func lists(function string) bool { return isAmong(listing, function) }
