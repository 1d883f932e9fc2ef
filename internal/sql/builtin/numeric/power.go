package numeric

import (
	"math"
	"math/big"
	"strconv"

	"github.com/cockroachdb/apd/v3"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The errors for arguments outside a function's domain, for any type of number.
var (
	ErrNegativeRoot = sqlerr.New("2201F", "cannot take square root of a negative number")
	ErrPowerDomain  = sqlerr.New("2201F", "the power is undefined or complex")
	ErrLogDomain    = sqlerr.New("2201E", "cannot take logarithm of zero or of a negative number")
)

const (
	// maxSeriesDigits keeps a logarithm or a fractional power within milliseconds.
	maxSeriesDigits = 200
	// maxExactDigits does the same for an integer power, which is computed exactly if it can be.
	maxExactDigits = 50_000
	guardDigits    = 10
	// log10E has the digits that PostgreSQL gives it, which decide the scale near a power of ten.
	log10E = 0.434294481903252
)

var (
	one          = value.Numeric(1, 0)
	errMidway    = sqlerr.Unsupported("a numeric logarithm or power that is almost exactly midway between two results")
	errPrecision = sqlerr.New(sqlerr.ProgramLimitExceeded, "a numeric logarithm or power needs more than %d digits", maxSeriesDigits)
)

// Sqrt is the square root.
func Sqrt(v value.Value) (value.Value, error) {
	switch {
	case v.Sign() < 0:
		return value.Null, ErrNegativeRoot
	case v.Special():
		return v, nil
	}
	weight := leadingGroup(v).weight
	return RootOfRatio(v.Coefficient(), PowerOfTen(v.Scale()), resultScale(2*weight+1, v))
}

// log10 estimates the logarithm of a finite number's magnitude, which may be beyond any float.
func log10(v value.Value) float64 {
	digits := v.AppendDigits(nil)
	kept := min(len(digits), 17)
	leading, _ := strconv.ParseFloat(string(digits[:kept]), 64)
	for leading >= 10 && math.Mod(leading, 10) == 0 {
		leading, kept = leading/10, kept-1
	}
	return math.Log10(leading) + float64(len(digits)-kept-v.Scale())
}

// estimate is the nearest float, which may be infinite.
func estimate(v value.Value) float64 {
	f, _ := strconv.ParseFloat(v.String(), 64)
	return f
}

// lnMagnitude is PostgreSQL's estimate of the place of the first digit of a logarithm.
func lnMagnitude(v value.Value) int {
	if value.Compare(v, value.Numeric(9, 1)) < 0 || value.Compare(v, value.Numeric(11, 1)) > 0 {
		return int(math.Log10(math.Abs(log10(v) * math.Ln10)))
	}
	distance, _ := Subtract(v, one)
	if distance.Sign() == 0 {
		return 0
	}
	return len(distance.AppendDigits(nil)) - distance.Scale() - 1
}

// scaling picks the scale for a result of some magnitude.
type scaling func(magnitude int, operands ...value.Value) int

// approximate runs a computation whose result is near 10 to the power of magnitude, and rounds it to
// the scale that PostgreSQL picks. It passes the operands as decimals.
func approximate(magnitude int, resultScale scaling, compute func(e *apd.ErrDecimal, result *apd.Decimal, operands []*apd.Decimal), operands ...value.Value) (value.Value, error) {
	scale := resultScale(magnitude, operands...)
	precision, decimals := max(magnitude+scale, 1)+guardDigits, make([]*apd.Decimal, len(operands))
	for i, operand := range operands {
		decimals[i] = apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(operand.Coefficient()), int32(-operand.Scale()))
		precision = max(precision, int(decimals[i].NumDigits())+guardDigits)
	}
	if precision > maxSeriesDigits {
		return value.Null, errPrecision
	}
	e, result := apd.MakeErrDecimal(apd.BaseContext.WithPrecision(uint32(precision))), new(apd.Decimal)
	if compute(&e, result, decimals); e.Err() != nil {
		return value.Null, errPrecision
	}
	v, err := value.Parse(value.Of(value.BaseNumeric), result.Text('e'))
	if err != nil {
		return value.Null, err
	}
	if near, _ := midway(v.Coefficient(), PowerOfTen(v.Scale()), scale); near { // Rounding may have put it there exactly.
		return value.Null, errMidway
	}
	return v.Round(scale)
}

// midway reports whether a ratio is within a millionth of a last digit of where rounding
// turns. PostgreSQL works with about eight more digits, so its own errors may decide there.
func midway(top, bottom *big.Int, scale int) (near, exactly bool) {
	distance := new(big.Int).Mul(top, PowerOfTen(scale))
	distance.Mod(distance, bottom).Lsh(distance, 1).Sub(distance, new(big.Int).Abs(bottom))
	return distance.Mul(distance, big.NewInt(500_000)).CmpAbs(bottom) < 0, distance.Sign() == 0
}

// Ln is the natural logarithm.
func Ln(v value.Value) (value.Value, error) {
	switch {
	case v.Sign() <= 0:
		return value.Null, ErrLogDomain
	case v.Special():
		return v, nil
	}
	return approximate(lnMagnitude(v), resultScale, func(e *apd.ErrDecimal, result *apd.Decimal, x []*apd.Decimal) { e.Ln(result, x[0]) }, v)
}

// Log is the logarithm to a base.
func Log(base, v value.Value) (value.Value, error) {
	switch {
	case base == value.NumericNaN || v == value.NumericNaN:
		return value.NumericNaN, nil
	case base.Sign() <= 0 || v.Sign() <= 0:
		return value.Null, ErrLogDomain
	case base.Special() || v.Special():
		return special(stand(v) / stand(base)), nil
	case value.Compare(base, one) == 0:
		return value.Null, ErrDivisionByZero
	}
	return approximate(lnMagnitude(v)-lnMagnitude(base), resultScale, func(e *apd.ErrDecimal, result *apd.Decimal, x []*apd.Decimal) {
		e.Quo(result, e.Ln(new(apd.Decimal), x[1]), e.Ln(new(apd.Decimal), x[0]))
	}, base, v)
}

// Exp is e to a power.
func Exp(v value.Value) (value.Value, error) {
	if v.Special() {
		return special(math.Exp(stand(v))), nil
	}
	switch x := estimate(v); {
	case x >= 6000:
		return value.Null, value.ErrNumericOverflow
	case x <= -6000:
		return value.Numeric(0, maxResultScale), nil
	default:
		return approximate(int(x*log10E), resultScale, func(e *apd.ErrDecimal, result *apd.Decimal, x []*apd.Decimal) { e.Exp(result, x[0]) }, v)
	}
}

// Power is base to the power of exponent.
func Power(base, exponent value.Value) (value.Value, error) {
	return power(base, exponent, resultScale)
}

// PowerBefore16 is Power as older releases have it. There the scale of an integer power does not grow
// to keep its digits.
func PowerBefore16(base, exponent value.Value) (value.Value, error) {
	if exponent.Special() || MinScale(exponent) != 0 || log10(exponent) > math.Log10(math.MaxInt32) {
		return Power(base, exponent)
	}
	return power(base, exponent, func(int, ...value.Value) int { return resultScale(0, base) })
}

func power(base, exponent value.Value, resultScale scaling) (value.Value, error) {
	integral := exponent.Special() || MinScale(exponent) == 0
	switch {
	case base != value.NumericNaN && exponent != value.NumericNaN && (base.Sign() == 0 && exponent.Sign() < 0 || base.Sign() < 0 && !integral):
		return value.Null, ErrPowerDomain
	case base.Special() || exponent.Special():
		return specialPower(base, exponent), nil
	case exponent.Sign() == 0:
		return one.Round(resultScale(0, base, exponent))
	case base.Sign() == 0 && integral:
		return value.Numeric(0, resultScale(0, base, exponent)), nil
	case base.Sign() == 0:
		return value.Numeric(0, significantDigits), nil
	}
	whole, _ := exponent.Truncate(0)
	n, small := whole.Small()
	magnitude := log10(base) * estimate(exponent)
	if integral && small {
		magnitude = log10(base) * float64(n)
	} else if math.Abs(magnitude-math.Round(magnitude)) < 1e-6 && math.Round(magnitude) != 0 {
		magnitude = roughMagnitude(base, exponent)
	}
	switch {
	case magnitude > value.MaxNumericDigits || magnitude > 2606 && !integral:
		return value.Null, value.ErrNumericOverflow
	case magnitude < -maxResultScale-1:
		return value.Numeric(0, resultScale(-maxResultScale)), nil
	case integral && small && math.Abs(float64(n))*float64(len(base.AppendDigits(nil))+base.Scale()) <= maxExactDigits:
		top, bottom := new(big.Int).Exp(base.Coefficient(), big.NewInt(max(n, -n)), nil), PowerOfTen(base.Scale()*int(max(n, -n)))
		if n < 0 {
			top, bottom = bottom, top
		}
		scale := resultScale(int(magnitude), base, exponent)
		if near, exactly := midway(top, bottom, scale); max(n, -n) > 2 && near && !exactly {
			return value.Null, errMidway
		}
		return Ratio(top, bottom, scale)
	case math.IsNaN(magnitude) || !small:
		return value.Null, errPrecision
	}
	return approximate(int(magnitude), resultScale, func(e *apd.ErrDecimal, result *apd.Decimal, x []*apd.Decimal) { e.Pow(result, x[0], x[1]) }, base, exponent)
}

// roughMagnitude repeats PostgreSQL's estimate to eight digits, whose rounding decides the scale of
// a result that is near a power of ten.
func roughMagnitude(base, exponent value.Value) float64 {
	scale := max(8-lnMagnitude(Abs(base)), 0)
	ln, err := Ln(Abs(base))
	if err != nil {
		return math.NaN()
	}
	ln, _ = ln.Round(scale) // None of these is large enough to overflow.
	product, _ := Multiply(ln, exponent)
	product, _ = product.Round(scale)
	return estimate(product) * log10E
}

// specialPower follows the rules for floats, with stand-ins that keep what those rules look at.
func specialPower(base, exponent value.Value) value.Value {
	x, y := stand(base), stand(exponent)
	if !base.Special() {
		x *= math.Pow(2, float64(value.Compare(Abs(base), one)))
	}
	if rest, err := Remainder(Abs(exponent), value.Numeric(2, 0)); err == nil && value.Compare(rest, one) != 0 {
		y *= 2
	}
	if result := math.Pow(x, y); result != 1 {
		return special(result)
	}
	return one
}
