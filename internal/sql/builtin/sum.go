package builtin

import (
	"fmt"
	"math/big"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin/numeric"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// spread names a variance or a standard deviation, of a sample or of a population.
type spread struct{ sample, root bool }

var spreads = map[string]spread{
	"variance": {sample: true}, "var_samp": {sample: true}, "var_pop": {},
	"stddev": {sample: true, root: true}, "stddev_samp": {sample: true, root: true}, "stddev_pop": {root: true},
}

// divisor is what n*sum(x²) - sum(x)² is divided by. It is zero if there are too few inputs.
func (s spread) divisor(n int64) *big.Int {
	other := n
	if s.sample {
		other--
	}
	return new(big.Int).Mul(big.NewInt(n), big.NewInt(other))
}

func defineSums(r *registry) {
	for _, t := range []string{"int2", "int4"} {
		r.aggregate("sum("+t+") int8", func() Accumulator { return new(smallSum) })
	}
	for _, t := range []string{"int8", "numeric"} {
		r.aggregate("sum("+t+") numeric", func() Accumulator { return new(decimalSum) })
	}
	for _, t := range []string{"int2", "int4", "int8", "numeric"} {
		r.aggregate("avg("+t+") numeric", func() Accumulator { return new(decimalMean) })
		for name, s := range spreads {
			r.aggregate(name+"("+t+") numeric", func() Accumulator { return &decimalSpread{spread: s} })
		}
	}
	for _, t := range []value.Base{value.BaseFloat4, value.BaseFloat8} {
		kind := value.Of(t).Kind()
		r.aggregate(fmt.Sprintf("sum(%s) %[1]s", t), func() Accumulator { return &floatSum{kind: kind} })
		r.aggregate(fmt.Sprintf("avg(%s) float8", t), func() Accumulator { return new(floatMean) })
		for name, s := range spreads {
			r.aggregate(fmt.Sprintf("%s(%s) float8", name, t), func() Accumulator { return &floatSpread{spread: s} })
		}
	}
	r.aggregate("sum(interval) interval", func() Accumulator { return new(intervalSum) })
	r.aggregate("avg(interval) interval", func() Accumulator { return &intervalSum{mean: true} })
}

// smallSum adds integers of up to 32 bits, of which memory cannot hold enough to overflow.
type smallSum struct{ count, sum int64 }

func (s *smallSum) Add(input []value.Value) {
	if !input[0].IsNull() {
		s.count++
		s.sum += input[0].Int()
	}
}

func (s *smallSum) Remove(input []value.Value) {
	if !input[0].IsNull() {
		s.count--
		s.sum -= input[0].Int()
	}
}

func (s *smallSum) Result() (value.Value, error) {
	if s.count == 0 {
		return value.Null, nil
	}
	return value.Int(s.sum), nil
}

// wideInt is an integer of any size that allocates only when it overflows 64 bits.
type wideInt struct {
	small int64
	rest  *big.Int
}

func (w *wideInt) add(n, times int64) {
	product, fits := numeric.MultiplyInts(n, times)
	if sum, exact := numeric.AddInts(w.small, product); fits && exact {
		w.small = sum
		return
	}
	w.addBig(big.NewInt(n), times)
	w.rest.Add(w.rest, big.NewInt(w.small))
	w.small = 0
}

// addBig may change n.
func (w *wideInt) addBig(n *big.Int, times int64) {
	if w.rest == nil {
		w.rest = new(big.Int)
	}
	w.rest.Add(w.rest, n.Mul(n, big.NewInt(times)))
}

func (w *wideInt) big() *big.Int {
	n := big.NewInt(w.small)
	if w.rest != nil {
		n.Add(n, w.rest)
	}
	return n
}

// decimalSum adds integers or numerics. It keeps a subtotal for each scale, because the result has
// the largest scale among the inputs that are still there.
type decimalSum struct {
	count     int64
	subtotals []subtotal
}

type subtotal struct {
	class value.Value // zero at the scale, or a special value
	count int64
	sum   wideInt
}

func (s *decimalSum) Add(input []value.Value)    { s.change(input[0], 1) }
func (s *decimalSum) Remove(input []value.Value) { s.change(input[0], -1) }

func (s *decimalSum) change(v value.Value, times int64) { s.changeBy(v, times, false) }

// changeBy adds a value or its square. The subtotal of squares has twice the scale of its class.
func (s *decimalSum) changeBy(v value.Value, times int64, squared bool) {
	if v.IsNull() {
		return
	}
	class := v
	if !v.Special() {
		class = value.Numeric(0, v.Scale())
	}
	i := s.subtotalOf(class)
	part := &s.subtotals[i]
	n, small := v.Small()
	if small && squared {
		n, small = numeric.MultiplyInts(n, n)
	}
	if small {
		part.sum.add(n, times)
	} else if !v.Special() {
		wide := v.Coefficient()
		if squared {
			wide.Mul(wide, wide)
		}
		part.sum.addBig(wide, times)
	}
	s.count += times
	if part.count += times; part.count == 0 {
		s.subtotals = slices.Delete(s.subtotals, i, i+1)
	}
}

// subtotalOf finds or makes the subtotal of a class.
func (s *decimalSum) subtotalOf(class value.Value) int {
	for i := range s.subtotals {
		if s.subtotals[i].class == class {
			return i
		}
	}
	s.subtotals = append(s.subtotals, subtotal{class: class})
	return len(s.subtotals) - 1
}

func (s *decimalSum) Result() (value.Value, error) {
	if s.count == 0 {
		return value.Null, nil
	}
	if only := &s.subtotals[0]; len(s.subtotals) == 1 && !only.class.Special() && only.sum.rest == nil {
		return value.Numeric(only.sum.small, only.class.Scale()), nil
	}
	total, scale, special := s.total(1)
	if special.Special() {
		return special, nil
	}
	return value.BigNumeric(total, scale)
}

// total adds up subtotals of a power of the values. It may be past a numeric's range.
func (s *decimalSum) total(power int) (total *big.Int, scale int, special value.Value) {
	slices.SortFunc(s.subtotals, func(a, b subtotal) int { return a.class.Scale() - b.class.Scale() })
	total, special = new(big.Int), value.Numeric(0, 0)
	for _, part := range s.subtotals {
		if part.class.Special() {
			special, _ = numeric.Add(special, part.class) // It cannot overflow.
			continue
		}
		total.Add(total.Mul(total, numeric.PowerOfTen(power*part.class.Scale()-scale)), part.sum.big())
		scale = power * part.class.Scale()
	}
	return total, scale, special
}

type decimalMean struct{ decimalSum }

func (m *decimalMean) Result() (value.Value, error) {
	sum, err := m.decimalSum.Result()
	if sum.IsNull() {
		return value.Null, err
	}
	return numeric.Divide(sum, value.Numeric(m.count, 0))
}

type decimalSpread struct {
	spread
	values, squares decimalSum
}

func (s *decimalSpread) Add(input []value.Value)    { s.change(input[0], 1) }
func (s *decimalSpread) Remove(input []value.Value) { s.change(input[0], -1) }

func (s *decimalSpread) change(v value.Value, times int64) {
	s.values.change(v, times)
	s.squares.changeBy(v, times, true)
}

// Result overflows only if it is too large itself, as in PostgreSQL.
func (s *decimalSpread) Result() (value.Value, error) {
	n := s.values.count
	divisor := s.divisor(n)
	sum, _, special := s.values.total(1)
	switch {
	case divisor.Sign() == 0:
		return value.Null, nil
	case special.Special():
		return value.NumericNaN, nil
	}
	excess, scale, _ := s.squares.total(2)
	if excess.Sub(excess.Mul(excess, big.NewInt(n)), sum.Mul(sum, sum)); excess.Sign() <= 0 {
		return value.Numeric(0, 0), nil
	}
	variance, scale := numeric.DivideWide(excess, scale, divisor)
	if !s.root {
		return value.BigNumeric(variance, scale)
	}
	return numeric.RootOfRatio(variance, numeric.PowerOfTen(scale), scale)
}

type intervalSum struct {
	mean         bool
	count        int64
	infinities   [3]int64 // by sign plus one
	months, days int64
	micros       wideInt
}

func (s *intervalSum) Add(input []value.Value)    { s.change(input[0], 1) }
func (s *intervalSum) Remove(input []value.Value) { s.change(input[0], -1) }

func (s *intervalSum) change(v value.Value, times int64) {
	if v.IsNull() {
		return
	}
	s.count += times
	s.infinities[v.Infinite()+1] += times
	span := v.Span()
	s.months += times * int64(span.Months)
	s.days += times * int64(span.Days)
	s.micros.add(span.Micros, times)
}

func (s *intervalSum) Result() (value.Value, error) {
	micros := s.micros.big()
	switch down, up := int(min(s.infinities[0], 1)), int(min(s.infinities[2], 1)); {
	case s.count == 0:
		return value.Null, nil
	case down+up > 0:
		return infiniteSum(value.KindInterval, -down, up)
	case !micros.IsInt64():
		return value.Null, value.ErrIntervalRange
	}
	var sum value.SpanSum
	sum.Add(value.Span{Months: 1}, s.months)
	sum.Add(value.Span{Days: 1}, s.days)
	sum.Add(value.Span{Micros: 1}, micros.Int64())
	total, err := sum.Interval()
	if err != nil || !s.mean {
		return total, err
	}
	return divideInterval(total, value.Float8(float64(s.count)))
}
