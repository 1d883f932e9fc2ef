package builtin

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// sortable is an input behind bytes that order it. They end with the input's own encoding, which
// breaks every tie.
type sortable struct {
	bytes    string
	rowStart int
}

func (s sortable) Compare(other sortable) int { return strings.Compare(s.bytes, other.bytes) }
func (s sortable) row() value.Row             { return value.Row(s.bytes[s.rowStart:]) }

// exact is a value whose ties with equal ones are broken by their encodings.
type exact struct{ value value.Value }

func (e exact) Compare(other exact) int {
	if c := value.Compare(e.value, other.value); c != 0 || e.value == other.value {
		return c
	}
	return cmp.Compare(value.NewRow(e.value), value.NewRow(other.value))
}

// extreme is min or max. It keeps every value, since any may be the answer once others are gone.
type extreme struct {
	greatest bool
	values   multiset[exact]
	// With a key, each item is an array of the key and the value. A key that could not be computed
	// stands as its error, and fails the result for as long as it is there.
	key      *Func
	failures multiset[exact]
}

func (e *extreme) Add(input []value.Value)    { e.change(input[:1], 1) }
func (e *extreme) Remove(input []value.Value) { e.change(input[:1], -1) }

func (e *extreme) change(args []value.Value, times int) {
	v := args[0]
	if v.IsNull() {
		return
	}
	if e.key != nil {
		key, err := e.key.Eval(args)
		if err != nil {
			e.failures.change(0, exact{value.Failed(err)}, times)
			return
		}
		v = value.Array([]value.Value{key, v})
	}
	e.values.change(value.Rank(v), exact{v}, times)
}

func (e *extreme) Result() (value.Value, error) {
	var v value.Value
	switch {
	case !e.failures.empty():
		return value.Null, e.failures.least().value.Err()
	case e.values.empty():
		return value.Null, nil
	case e.greatest:
		v = e.values.greatest().value
	default:
		v = e.values.least().value
	}
	if e.key != nil {
		v = v.Elements()[1]
	}
	return v, nil
}

// collection is an aggregate that is computed from all its inputs in order.
type collection struct {
	width  int
	order  []value.Order
	inputs multiset[sortable]
	// finish gets the arguments of one input after another, and is not called without any.
	finish evalFunc
}

func (c *collection) Add(input []value.Value)    { c.change(input, 1) }
func (c *collection) Remove(input []value.Value) { c.change(input, -1) }

func (c *collection) change(input []value.Value, times int) {
	var scratch [256]byte
	key := scratch[:0]
	for _, o := range c.order {
		key = o.AppendKey(key, input[o.Column])
	}
	if len(c.order) == 0 {
		key = value.AppendKey(key, input[0])
	}
	item := sortable{string(value.AppendRow(key, input[:c.width])), len(key)}
	c.inputs.change(value.Rank(value.Bytes(item.bytes)), item, times)
}

func (c *collection) Result() (value.Value, error) {
	if c.inputs.empty() {
		return value.Null, nil
	}
	var args []value.Value
	size := 0
	for input := range c.inputs.all {
		if size += len(input.row()); size > 2*value.MaxBytes {
			return value.Null, value.ErrTooLarge
		}
		args = input.row().AppendValues(args)
	}
	return c.finish(args)
}

func defineCollections(r *registry) {
	collect := func(declaration string, finish evalFunc) {
		r.aggregates.add(declaration, aggregateBody{ordered: true, start: func(a *Aggregate, order []value.Order) Accumulator {
			return &collection{width: len(a.Args), order: order, finish: finish}
		}})
	}
	collect("string_agg(text, text) text", joinPairs(value.Text))
	collect("string_agg(bytea, bytea) bytea", joinPairs(value.Bytes))
	r.aggregates.add("array_agg(element) element[]", aggregateBody{ordered: true, start: func(a *Aggregate, order []value.Order) Accumulator {
		if a.Args[0].Array {
			return &collection{width: 1, order: order, finish: gatherArrays}
		}
		return &collection{width: 1, order: order, finish: makeArray}
	}})
	collectJSON := func(declaration string, finish styledFunc) {
		r.aggregates.add(declaration, aggregateBody{ordered: true, depends: asJSON, start: func(a *Aggregate, order []value.Order) Accumulator {
			return &collection{width: len(a.Args), order: order, finish: inStyle(a.style, finish)}
		}})
	}
	for _, t := range jsonTypes {
		name, finish := string(t), documentMaker(t)
		collectJSON(name+"_agg(element) "+name, func(s *value.Style, a []value.Value) (value.Value, error) { return finish(jsonArray(s, a, "\n ")) })
		collectJSON(name+"_agg_strict(element) "+name, func(s *value.Style, a []value.Value) (value.Value, error) {
			return finish(jsonArray(s, slices.DeleteFunc(a, value.Value.IsNull), "\n "))
		})
		collectJSON(name+"_object_agg(any, any) "+name, func(s *value.Style, a []value.Value) (value.Value, error) { return finish(jsonObject(s, t, a, " ")) })
	}
}

// joinPairs takes strings, each followed by the separator that goes before it.
func joinPairs(result func(string) value.Value) evalFunc {
	return func(pairs []value.Value) (value.Value, error) {
		var text strings.Builder
		written := false
		for pair := range slices.Chunk(pairs, 2) {
			if pair[0].IsNull() {
				continue
			}
			if written {
				text.WriteString(pair[1].Str())
			}
			text.WriteString(pair[0].Str())
			written = true
		}
		if !written {
			return value.Null, nil
		}
		return bounded(result(text.String()))
	}
}

func gatherArrays(arrays []value.Value) (value.Value, error) {
	switch {
	case slices.Contains(arrays, value.Null):
		return value.Null, sqlerr.New(nullValueNotAllowed, "cannot accumulate null arrays")
	case arrays[0].Len() == 0:
		return value.Null, sqlerr.New(arraySubscriptError, "cannot accumulate empty arrays")
	}
	return stackArrays(arrays)
}
