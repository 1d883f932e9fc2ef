package bind

import (
	"cmp"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Which part of its argument a function shows cannot be known. But if that is a subquery's value, or an element
// of an aggregate's list, the same function of each inner row is exactly what the row would show.

// gathering is an aggregate that makes a list, and its input's columns.
type gathering struct {
	logical.Aggregate
	rows []*logical.Var
}

// restate follows a function of one such value to the inner rows, and reports whether e is one.
func (t *tracing) restate(at place, e expr) bool {
	if at.unknown || len(at.fields) > 0 {
		return false
	}
	var operand expr
	several := false
	rest := logical.Replace(e, func(e expr) expr {
		switch e.(type) {
		case *logical.Var, *logical.Subquery, *logical.Let:
			several, operand = several || operand != nil && operand != e, e
			return logical.Null
		}
		return nil
	})
	// A function that the user has a say in would let them test each row.
	if sum := logical.Summarize(rest); several || !sum.Plain() || sum.Input || sum.Session || sum.Explicit {
		return false
	}
	of := func(inner expr) expr {
		return logical.Replace(e, func(e expr) expr { return map[expr]expr{operand: inner}[e] })
	}
	if g, ok := t.gatherings[operand]; ok && len(g.rows) > 0 {
		// Of a whole list it is only a guess, which is right if each part is treated alike. So it goes ahead of the columns' hash.
		t.found = append(t.found, shownValue{logical.Scrambled(of(call(alone(g.Func), g.Args...))), t.inGathering(at, g)})
		return false
	}
	inner := t.innerValue(&at, operand)
	if inner != nil {
		t.trace(at, of(inner))
	}
	return inner != nil
}

// innerValue gives what an inner row makes of e, and moves a place to that row. It gives nil if there is none.
func (t *tracing) innerValue(at *place, e expr) expr {
	if sub, ok := e.(*logical.Subquery); ok && sub.Result != nil {
		t.enter(sub.Rel)
		at.rows = sub.Rel.Exposed()
		return sub.Result
	}
	function := t.unlisted[e]
	if function == nil {
		return nil
	}
	list := function.Args[0]
	for {
		sub, ok := cmp.Or(logical.Unsealed(list), list).(*logical.Subquery)
		if !ok {
			break
		}
		t.enter(sub.Rel)
		list = sub.Result
	}
	g, ok := t.gatherings[list]
	if !ok || !makesFlatList(g.Func) {
		return nil
	}
	*at = t.inGathering(*at, g)
	return call(firstOf(function.Func), call(alone(g.Func), g.Args...))
}

func (t *tracing) inGathering(at place, g gathering) place {
	if at.rows = g.rows; g.Filter != nil {
		at = t.branch(at, g.Filter, 0)
	}
	return at
}

// makesFlatList reports whether an aggregate's result has one element for each row.
func makesFlatList(a *builtin.Aggregate) bool {
	return isAmong([]string{"json_agg", "jsonb_agg"}, a.Name) || isAmong([]string{"array_agg"}, a.Name) && !a.Args[0].Array
}

// alone gives what an aggregate makes of a single row.
func alone(a *builtin.Aggregate) *builtin.Func {
	return &builtin.Func{Name: "only " + a.Name, Args: a.Args, Result: a.Result, Eval: func(args []value.Value) (value.Value, error) {
		one := a.New(false, nil)
		one.Add(args)
		return one.Result()
	}}
}

// firstOf gives the element of a list that has one.
func firstOf(unlist *builtin.SetFunc) *builtin.Func {
	return &builtin.Func{Name: "sole " + unlist.Name, Args: unlist.Args, Eval: func(args []value.Value) (element value.Value, err error) {
		err = unlist.Eval(args, func(row []value.Value) error { element = row[0]; return nil })
		return element, err
	}}
}
