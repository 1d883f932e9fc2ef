package builtin

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// InOrder gives a sum, mean or variance of floats that rounds at each input, as PostgreSQL's do. That is
// for inputs whose order is stated. Any other aggregate comes back as it is.
func (a *Aggregate) InOrder() *Aggregate {
	s, isSpread := spreads[a.Name]
	if !isSpread && a.Name != "sum" && a.Name != "avg" || a.Args[0].Base != value.BaseFloat4 && a.Args[0].Base != value.BaseFloat8 {
		return a
	}
	empty := floatTotals{kind: a.Result.Kind(), onlySum: a.Name == "sum"}
	if isSpread {
		empty.spread = &s
	}
	ordered := *a
	ordered.Name, ordered.Ordered = a.Name+" in order", true
	ordered.slide = func() Accumulator { return &floatQueue{empty: empty, totals: empty} }
	ordered.body = aggregateBody{ordered: true, start: func(_ *Aggregate, order []value.Order) Accumulator {
		return &collection{width: 1, order: order, finish: func(inputs []value.Value) (value.Value, error) {
			return empty.with(inputs).result()
		}}
	}}
	ordered.New = ordered.start
	return &ordered
}

// floatTotals is PostgreSQL's state for these aggregates.
type floatTotals struct {
	kind    value.Kind
	onlySum bool
	spread  *spread

	count, sum, squares float64 // squares are those of the distances from the mean
	err                 error
}

func (t floatTotals) with(inputs []value.Value) floatTotals {
	for _, v := range inputs {
		if !v.IsNull() && t.err == nil {
			t.add(v.Float())
		}
	}
	return t
}

func (t *floatTotals) add(x float64) {
	finite := !isInf(t.sum) && !isInf(x)
	t.count++
	t.sum = makeFloat(t.kind, t.sum+x).Float()
	if t.count == 1 && t.onlySum {
		t.sum = x // with the sign of a zero
	}
	if t.count > 1 && !t.onlySum {
		distance := float64(x*t.count) - t.sum // The conversion keeps it from being fused.
		t.squares += distance * distance / (t.count * (t.count - 1))
	}
	if finite && (isInf(t.sum) || isInf(t.squares)) {
		_, t.err = checkFloat(t.kind, math.Inf(1), false, true)
	} else if !finite || math.IsNaN(x) {
		t.squares = math.NaN()
	}
}

func (t floatTotals) result() (value.Value, error) {
	switch {
	case t.err != nil || t.count == 0 || t.count == 1 && t.spread != nil && t.spread.sample:
		return value.Null, t.err
	case t.onlySum:
		return makeFloat(t.kind, t.sum), nil
	case t.spread == nil:
		return makeFloat(t.kind, t.sum/t.count), nil
	case t.spread.sample:
		t.count--
	}
	variance := t.squares / t.count
	if t.spread.root {
		variance = math.Sqrt(variance)
	}
	return makeFloat(t.kind, variance), nil
}

// floatQueue is the accumulator of a window's frame, whose rows come and go in order.
type floatQueue struct {
	inputs []value.Value
	// totals are those of the first `added` inputs.
	empty, totals floatTotals
	added         int
}

func (q *floatQueue) Add(input []value.Value) { q.inputs = append(q.inputs, input[0]) }

func (q *floatQueue) Remove([]value.Value) { q.inputs, q.totals, q.added = q.inputs[1:], q.empty, 0 }

func (q *floatQueue) Result() (value.Value, error) {
	q.totals, q.added = q.totals.with(q.inputs[q.added:]), len(q.inputs)
	return q.totals.result()
}
