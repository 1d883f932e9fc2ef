package builtin

import (
	"math"
	"math/big"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// dyadic is an exact sum of binary fractions: an integer times two to the power of an exponent.
// Rounding only the result makes it independent of the order of additions and removals.
type dyadic struct {
	mantissa, term big.Int // term is scratch space
	exponent       int
}

// add counts a finite number some times.
func (d *dyadic) add(f float64, times int64) {
	if f != 0 {
		mantissa, exponent := binaryParts(f)
		d.term.SetInt64(mantissa)
		d.addTerm(exponent, times)
	}
}

// addProduct is add for the exact product of two.
func (d *dyadic) addProduct(a, b float64, times int64) {
	if a != 0 && b != 0 {
		mantissaA, exponentA := binaryParts(a)
		mantissaB, exponentB := binaryParts(b)
		d.term.Mul(big.NewInt(mantissaA), big.NewInt(mantissaB))
		d.addTerm(exponentA+exponentB, times)
	}
}

func binaryParts(f float64) (mantissa int64, exponent int) {
	fraction, exponent := math.Frexp(f)
	return int64(fraction * (1 << 53)), exponent - 53
}

// addTerm adds term times two to the power of an exponent, or subtracts it if times is negative.
func (d *dyadic) addTerm(exponent int, times int64) {
	if exponent < d.exponent {
		d.mantissa.Lsh(&d.mantissa, uint(d.exponent-exponent))
		d.exponent = exponent
	}
	if d.term.Lsh(&d.term, uint(exponent-d.exponent)); times < 0 {
		d.term.Neg(&d.term)
	}
	d.mantissa.Add(&d.mantissa, &d.term)
}

func (d *dyadic) exact() *big.Float {
	f := new(big.Float).SetInt(&d.mantissa)
	return f.SetMantExp(f, d.exponent)
}

type floatSum struct {
	kind                              value.Kind
	count                             int64
	nans, above, below, negativeZeros int64
	finite                            dyadic
}

func (s *floatSum) Add(input []value.Value)    { s.change(input[0], 1) }
func (s *floatSum) Remove(input []value.Value) { s.change(input[0], -1) }

func (s *floatSum) change(v value.Value, times int64) {
	if v.IsNull() {
		return
	}
	s.count += times
	switch f := v.Float(); {
	case math.IsNaN(f):
		s.nans += times
	case math.IsInf(f, 1):
		s.above += times
	case math.IsInf(f, -1):
		s.below += times
	case f == 0 && math.Signbit(f):
		s.negativeZeros += times
	default:
		s.finite.add(f, times)
	}
}

func (s *floatSum) Result() (value.Value, error) {
	switch {
	case s.count == 0:
		return value.Null, nil
	case s.nans > 0 || s.above > 0 && s.below > 0:
		return makeFloat(s.kind, math.NaN()), nil
	case s.above > 0 || s.below > 0:
		return makeFloat(s.kind, math.Inf(int(s.above-s.below))), nil
	case s.negativeZeros == s.count:
		return makeFloat(s.kind, math.Copysign(0, -1)), nil
	}
	sum, _ := s.finite.exact().Float64()
	return checkFloat(s.kind, sum, false, true)
}

func (s *floatSum) allFinite() bool { return s.nans+s.above+s.below == 0 }

type floatMean struct{ floatSum }

func (m *floatMean) Result() (value.Value, error) {
	sum, err := m.floatSum.Result()
	if sum.IsNull() {
		return value.Null, err
	}
	return makeFloat(value.KindFloat8, (0+sum.Float())/float64(m.count)), nil
}

type floatSpread struct {
	spread
	values  floatSum
	squares dyadic
}

func (s *floatSpread) Add(input []value.Value)    { s.change(input[0], 1) }
func (s *floatSpread) Remove(input []value.Value) { s.change(input[0], -1) }

func (s *floatSpread) change(v value.Value, times int64) {
	if s.values.change(v, times); !isInf(v.Float()) && !math.IsNaN(v.Float()) {
		s.squares.addProduct(v.Float(), v.Float(), times)
	}
}

func (s *floatSpread) Result() (value.Value, error) {
	divisor := s.divisor(s.values.count)
	switch {
	case divisor.Sign() == 0:
		return value.Null, nil
	case !s.values.allFinite():
		return value.Float8(math.NaN()), nil
	}
	excess := excessOf(&s.squares, &s.values, &s.values)
	result, _ := excess.Quo(excess, new(big.Rat).SetInt(divisor)).Float64()
	if s.root {
		result = math.Sqrt(result)
	}
	return checkFloat(value.KindFloat8, result, false, true)
}

// excessOf is n*sum(a*b) - sum(a)*sum(b).
func excessOf(products *dyadic, a, b *floatSum) *big.Rat {
	sumA, _ := a.finite.exact().Rat(nil)
	sumB, _ := b.finite.exact().Rat(nil)
	excess, _ := products.exact().Rat(nil)
	return excess.Sub(excess.Mul(excess, big.NewRat(a.count, 1)), sumA.Mul(sumA, sumB))
}
