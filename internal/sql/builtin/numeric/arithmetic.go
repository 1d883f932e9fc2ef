// Package numeric is arithmetic on numeric values, with PostgreSQL's rules for scale and rounding.
package numeric

import (
	"math"
	"math/big"
	"math/bits"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// An inexact result gets at least significantDigits, and at most maxResultScale after the point.
const (
	significantDigits = 16
	maxResultScale    = 1000
)

// ErrDivisionByZero is the error for any type of number.
var ErrDivisionByZero = sqlerr.New(sqlerr.DivisionByZero, "division by zero")

// AddInts is a+b, and whether it fits.
func AddInts(a, b int64) (sum int64, exact bool) { return a + b, (a+b > a) == (b > 0) }

// SubtractInts is a-b, and whether it fits.
func SubtractInts(a, b int64) (difference int64, exact bool) { return a - b, (a-b < a) == (b > 0) }

// MultiplyInts is a*b, and whether it fits.
func MultiplyInts(a, b int64) (product int64, exact bool) {
	high, low := bits.Mul64(uint64(a), uint64(b))
	signedHigh := int64(high) - a>>63&b - b>>63&a
	return int64(low), signedHigh == int64(low)>>63
}

// PowerOfTen is 10 to the n.
func PowerOfTen(n int) *big.Int { return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(n)), nil) }

// Scaled is the coefficient that a finite number has at a scale no less than its own.
func Scaled(v value.Value, scale int) *big.Int {
	c := v.Coefficient()
	if scale == v.Scale() {
		return c
	}
	return c.Mul(c, PowerOfTen(scale-v.Scale()))
}

// stand is a float that behaves like v beside a special value.
func stand(v value.Value) float64 {
	switch {
	case v == value.NumericNaN:
		return math.NaN()
	case v.Special():
		return math.Inf(v.Sign())
	default:
		return float64(v.Sign())
	}
}

// special undoes stand for NaN, the infinities and zero.
func special(f float64) value.Value {
	switch {
	case math.IsNaN(f):
		return value.NumericNaN
	case f > 0:
		return value.NumericInfinity
	case f < 0:
		return value.NumericNegInfinity
	default:
		return value.Numeric(0, 0)
	}
}

// Add is a+b.
func Add(a, b value.Value) (value.Value, error) {
	if a.Special() || b.Special() {
		return special(stand(a) + stand(b)), nil
	}
	scale := max(a.Scale(), b.Scale())
	x, xFits := a.SmallAt(scale)
	y, yFits := b.SmallAt(scale)
	if sum, exact := AddInts(x, y); xFits && yFits && exact {
		return value.Numeric(sum, scale), nil
	}
	return value.BigNumeric(new(big.Int).Add(Scaled(a, scale), Scaled(b, scale)), scale)
}

// Subtract is a-b.
func Subtract(a, b value.Value) (value.Value, error) { return Add(a, b.Negated()) }

// Multiply is a*b.
func Multiply(a, b value.Value) (value.Value, error) {
	if a.Special() || b.Special() {
		return special(stand(a) * stand(b)), nil
	}
	scale := a.Scale() + b.Scale()
	x, xFits := a.Small()
	y, yFits := b.Small()
	if product, exact := MultiplyInts(x, y); xFits && yFits && exact && scale <= value.MaxNumericScale {
		return value.Numeric(product, scale), nil
	}
	product := new(big.Int).Mul(a.Coefficient(), b.Coefficient())
	if scale > value.MaxNumericScale {
		return Ratio(product, PowerOfTen(scale), value.MaxNumericScale)
	}
	return value.BigNumeric(product, scale)
}

// Divide is a/b.
func Divide(a, b value.Value) (value.Value, error) {
	if b.Sign() == 0 && a != value.NumericNaN {
		return value.Null, ErrDivisionByZero
	}
	if a.Special() || b.Special() {
		return special(stand(a) / stand(b)), nil
	}
	scale := max(a.Scale(), b.Scale())
	return Ratio(Scaled(a, scale), Scaled(b, scale), QuotientScale(a, b))
}

// DivideWide is Divide for coefficient / 10^scale and an integer, both positive. They and the result may be past a numeric's range.
func DivideWide(coefficient *big.Int, scale int, divisor *big.Int) (quotient *big.Int, quotientScale int) {
	magnitude := quotientMagnitude(groupOf(coefficient.Append(nil, 10), scale), groupOf(divisor.Append(nil, 10), 0))
	quotientScale = min(max(resultScale(magnitude), scale), maxResultScale)
	return rounded(coefficient, new(big.Int).Mul(divisor, PowerOfTen(scale)), quotientScale), quotientScale
}

// Ratio is a/b rounded to a scale, with halves away from zero.
func Ratio(a, b *big.Int, scale int) (value.Value, error) {
	return value.BigNumeric(rounded(a, b, scale), scale)
}

// rounded is the coefficient of Ratio.
func rounded(a, b *big.Int, scale int) *big.Int {
	quotient, rest := PowerOfTen(scale), new(big.Int)
	quotient.QuoRem(quotient.Mul(quotient, a), b, rest)
	if rest.Lsh(rest, 1).CmpAbs(b) >= 0 {
		quotient.Add(quotient, big.NewInt(int64(a.Sign()*b.Sign())))
	}
	return quotient
}

// QuotientScale is the scale that PostgreSQL gives a/b.
func QuotientScale(a, b value.Value) int {
	return resultScale(quotientMagnitude(leadingGroup(a), leadingGroup(b)), a, b)
}

// quotientMagnitude is PostgreSQL's estimate of a quotient's size.
func quotientMagnitude(a, b group) int {
	weight := a.weight - b.weight
	if a.digit <= b.digit {
		weight--
	}
	return 4 * weight
}

// resultScale is the scale for an inexact result of about 10 to the power of magnitude.
func resultScale(magnitude int, operands ...value.Value) int {
	scale := max(significantDigits-magnitude, 0)
	for _, operand := range operands {
		scale = max(scale, operand.Scale())
	}
	return min(scale, maxResultScale)
}

// group is the place and the value of a number's first digit in base 10,000.
type group struct{ weight, digit int }

func leadingGroup(v value.Value) group {
	if v.Sign() == 0 {
		return group{}
	}
	var scratch [24]byte
	return groupOf(v.AppendDigits(scratch[:0]), v.Scale())
}

func groupOf(digits []byte, scale int) group {
	place := len(digits) - scale - 1
	first := group{weight: place >> 2}
	for _, digit := range append(digits, "000"...)[:place&3+1] {
		first.digit = 10*first.digit + int(digit-'0')
	}
	return first
}

// Quotient is a/b without its fraction.
func Quotient(a, b value.Value) (value.Value, error) {
	if a.Special() || b.Special() || b.Sign() == 0 {
		return Divide(a, b)
	}
	scale := max(a.Scale(), b.Scale())
	return value.BigNumeric(new(big.Int).Quo(Scaled(a, scale), Scaled(b, scale)), 0)
}

// Remainder is what Quotient leaves.
func Remainder(a, b value.Value) (value.Value, error) {
	switch {
	case b.Sign() == 0 && a != value.NumericNaN:
		return value.Null, ErrDivisionByZero
	case a.Special() || b == value.NumericNaN:
		return value.NumericNaN, nil
	case b.Special():
		return a, nil
	}
	scale := max(a.Scale(), b.Scale())
	return value.BigNumeric(new(big.Int).Rem(Scaled(a, scale), Scaled(b, scale)), scale)
}

// Abs is the magnitude.
func Abs(v value.Value) value.Value {
	if v.Sign() < 0 {
		return v.Negated()
	}
	return v
}

// Floor is the greatest integer that is not above v.
func Floor(v value.Value) (value.Value, error) {
	whole, err := v.Truncate(0)
	if err == nil && value.Compare(whole, v) > 0 {
		return Add(whole, value.Numeric(-1, 0))
	}
	return whole, err
}

// Ceil is the least integer that is not below v.
func Ceil(v value.Value) (value.Value, error) {
	floor, err := Floor(v.Negated())
	return floor.Negated(), err
}

// MinScale is the least scale that loses nothing of a finite number.
func MinScale(v value.Value) int {
	digits, scale := v.AppendDigits(nil), v.Scale()
	if v.Sign() == 0 {
		return 0
	}
	for i := len(digits) - 1; scale > 0 && digits[i] == '0'; i-- {
		scale--
	}
	return scale
}

// RootOfRatio is the square root of a/b, which is not negative, rounded to a scale.
func RootOfRatio(a, b *big.Int, scale int) (value.Value, error) {
	root := PowerOfTen(2 * (scale + 1))
	root.Sqrt(root.Quo(root.Mul(root, a), b))
	return Ratio(root, PowerOfTen(scale+1), scale)
}
