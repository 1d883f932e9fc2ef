package value

import (
	"bytes"
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A numeric is a coefficient divided by ten to the power of its scale, which is aux. A coefficient
// whose magnitude fits an int64 is n. Any other is s, in decimal digits, with its sign in n: so
// large numbers too are ordered and printed without arithmetic. A negative aux marks a special value.

// PostgreSQL's limits on the digits of a numeric before and after the point.
const (
	MaxNumericDigits = 131072
	MaxNumericScale  = 16383
)

// The special numerics.
var (
	NumericNaN         = Value{kind: KindNumeric, aux: -1, n: 2}
	NumericInfinity    = Value{kind: KindNumeric, aux: -1, n: 1}
	NumericNegInfinity = Value{kind: KindNumeric, aux: -1, n: -1}
)

// ErrNumericOverflow is the error for a numeric with too many digits.
var ErrNumericOverflow = sqlerr.New(sqlerr.NumericValueOutOfRange, "value overflows numeric format")

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// Numeric makes coefficient / 10^scale, for a scale from 0 to MaxNumericScale.
func Numeric(coefficient int64, scale int) Value {
	if coefficient == math.MinInt64 {
		return Value{kind: KindNumeric, aux: int32(scale), n: -1, s: "9223372036854775808"}
	}
	return Value{kind: KindNumeric, aux: int32(scale), n: coefficient}
}

// BigNumeric makes coefficient / 10^scale. A negative scale appends zeros.
func BigNumeric(coefficient *big.Int, scale int) (Value, error) {
	if coefficient.IsInt64() && 0 <= scale && scale <= MaxNumericScale {
		return Numeric(coefficient.Int64(), scale), nil
	}
	digits, negative := strings.CutPrefix(coefficient.String(), "-")
	return numericOfDigits(negative, digits, scale)
}

func numericOfDigits(negative bool, digits string, scale int) (Value, error) {
	digits = strings.TrimLeft(digits, "0")
	if scale > MaxNumericScale || digits != "" && len(digits)-scale > MaxNumericDigits {
		return Null, ErrNumericOverflow
	}
	if digits == "" {
		return Numeric(0, max(scale, 0)), nil
	}
	if scale < 0 {
		digits, scale = digits+strings.Repeat("0", -scale), 0
	}
	sign := int64(1)
	if negative {
		sign = -1
	}
	if len(digits) <= 19 {
		if n, err := strconv.ParseInt(digits, 10, 64); err == nil {
			return Numeric(sign*n, scale), nil
		}
	}
	return Value{kind: KindNumeric, aux: int32(scale), n: sign, s: digits}, nil
}

// Special reports whether a numeric is NaN or infinite.
func (v Value) Special() bool { return v.aux < 0 }

// Scale is the number of digits after the point of a finite numeric.
func (v Value) Scale() int { return int(v.aux) }

// Sign is -1, 0 or 1 for an integer, or a numeric other than NaN.
func (v Value) Sign() int { return int(max(-1, min(v.n, 1))) }

// Negated is the opposite of a numeric.
func (v Value) Negated() Value {
	if v != NumericNaN {
		v.n = -v.n
	}
	return v
}

// Small gives the coefficient of an integer or a finite numeric, if it fits.
func (v Value) Small() (coefficient int64, ok bool) { return v.n, v.s == "" && v.aux >= 0 }

// SmallAt is Small for the same number at a scale no less than its own.
func (v Value) SmallAt(scale int) (coefficient int64, ok bool) {
	n, small := v.Small()
	if shift := scale - v.Scale(); small && shift < len(powersOfTen) {
		high, low := bits.Mul64(uint64(max(n, -n)), uint64(powersOfTen[shift]))
		return n * powersOfTen[shift], high == 0 && low <= math.MaxInt64
	}
	return 0, false
}

// Coefficient is an integer or a finite numeric without its point. The caller may change it.
func (v Value) Coefficient() *big.Int {
	if v.s == "" {
		return big.NewInt(v.n)
	}
	c, _ := new(big.Int).SetString(v.s, 10)
	if v.n < 0 {
		c.Neg(c)
	}
	return c
}

// AppendDigits appends the magnitude of a finite numeric's coefficient.
func (v Value) AppendDigits(dst []byte) []byte {
	if v.s != "" {
		return append(dst, v.s...)
	}
	return strconv.AppendInt(dst, max(v.n, -v.n), 10)
}

// Round gives a numeric a scale, which may be negative. Halves round away from zero.
func (v Value) Round(scale int) (Value, error) { return v.rescale(scale, true) }

// Truncate is Round towards zero.
func (v Value) Truncate(scale int) (Value, error) { return v.rescale(scale, false) }

func (v Value) rescale(scale int, round bool) (Value, error) {
	drop := v.Scale() - scale
	if v.Special() || drop == 0 {
		return v, nil
	}
	if v.s == "" && scale >= 0 && 0 < drop && drop < len(powersOfTen) {
		unit := powersOfTen[drop]
		n, rest := v.n/unit, v.n%unit
		if round && max(rest, -rest) >= unit/2 {
			n += int64(v.Sign())
		}
		return Numeric(n, scale), nil
	}
	digits := v.AppendDigits([]byte{'0'}) // The zero takes a carry.
	if drop < 0 {
		return numericOfDigits(v.n < 0, string(digits)+strings.Repeat("0", -drop), scale)
	}
	keep := max(len(digits)-drop, 0)
	if round && keep > 0 && digits[keep] >= '5' {
		i := keep - 1
		for ; digits[i] == '9'; i-- {
			digits[i] = '0'
		}
		digits[i]++
	}
	return numericOfDigits(v.n < 0, string(digits[:keep]), scale)
}

func fitNumeric(v Value, precision, scale int) (Value, error) {
	if v == NumericNaN {
		return v, nil
	}
	v, err := v.Round(scale)
	var scratch [20]byte
	if err != nil || v.Special() || v.n != 0 && len(v.AppendDigits(scratch[:0]))-v.Scale() > precision-scale {
		return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "numeric field overflow")
	}
	return v, nil
}

// parseShortDecimal reads up to 18 digits with an optional point, which is nearly every number.
func parseShortDecimal(text string) (coefficient int64, scale int, ok bool) {
	body, negative := cutSign(text)
	if body == "" || len(body) > 18 {
		return 0, 0, false
	}
	for i := range len(body) {
		switch c := body[i]; {
		case isDigit(c):
			coefficient = 10*coefficient + int64(c-'0')
		case c == '.' && scale == 0 && i < len(body)-1:
			scale = len(body) - 1 - i
		default:
			return 0, 0, false
		}
	}
	if negative {
		coefficient = -coefficient
	}
	return coefficient, scale, true
}

func parseNumeric(text string) (Value, error) {
	if coefficient, scale, ok := parseShortDecimal(text); ok {
		return Numeric(coefficient, scale), nil
	}
	s := trimSpace(text)
	body, negative := cutSign(s)
	switch {
	case strings.EqualFold(s, "nan"):
		return NumericNaN, nil
	case isInfinity(body) && negative:
		return NumericNegInfinity, nil
	case isInfinity(body):
		return NumericInfinity, nil
	}
	if digits, base, ok := integerDigits(body); ok && base != 10 {
		if len(digits) > 4*MaxNumericDigits {
			return Null, ErrNumericOverflow
		}
		c, _ := new(big.Int).SetString(digits, base)
		return numericOfDigits(negative, c.String(), 0)
	}
	e := strings.IndexAny(body+"e", "eE")
	before, after, _ := strings.Cut(body[:e], ".")
	whole, wholeOK := plainDigits(before, 10)
	fraction, fractionOK := plainDigits(after, 10)
	if !wholeOK && before != "" || !fractionOK && after != "" || !wholeOK && !fractionOK {
		return Null, invalidText("numeric", text)
	}
	exponent := int64(0)
	if e < len(body) {
		magnitude, down := cutSign(body[e+1:])
		digits, ok := plainDigits(magnitude, 10)
		if !ok {
			digits, _ = plainDigits(leadingDigits.FindString(magnitude), 10)
		}
		switch exponent, _ = strconv.ParseInt(digits, 10, 64); {
		case exponent > math.MaxInt32/2:
			return Null, ErrNumericOverflow
		case !ok:
			return Null, invalidText("numeric", text)
		case down:
			exponent = -exponent
		}
	}
	return numericOfDigits(negative, whole+fraction, len(fraction)-int(exponent))
}

func appendNumeric(dst []byte, v Value) []byte {
	switch v {
	case NumericNaN:
		return append(dst, "NaN"...)
	case NumericInfinity:
		return append(dst, "Infinity"...)
	case NumericNegInfinity:
		return append(dst, "-Infinity"...)
	}
	if v.n < 0 {
		dst = append(dst, '-')
	}
	var scratch [20]byte
	digits := v.AppendDigits(scratch[:0])
	whole := len(digits) - v.Scale()
	switch {
	case v.aux == 0:
		return append(dst, digits...)
	case whole > 0:
		return append(append(append(dst, digits[:whole]...), '.'), digits[whole:]...)
	}
	dst = append(dst, "0."...)
	for range -whole {
		dst = append(dst, '0')
	}
	return append(dst, digits...)
}

// appendNumericKey writes a class, the place of the first digit, and the digits in pairs without
// trailing zeros. A negative number is inverted after its class.
func appendNumericKey(dst []byte, v Value) []byte {
	const zero = 3
	switch {
	case v.Special():
		return append(dst, byte(zero+2*v.n))
	case v.n == 0:
		return append(dst, zero)
	}
	dst = append(dst, byte(zero+v.Sign()))
	start := len(dst)
	var scratch [20]byte
	digits := v.AppendDigits(scratch[:0])
	dst = appendIntKey(dst, int64(len(digits)-v.Scale()))
	digits = bytes.TrimRight(digits, "0")
	for i := 0; i < len(digits); i += 2 {
		pair := 1 + 10*(digits[i]-'0')
		if i+1 < len(digits) {
			pair += digits[i+1] - '0'
		}
		dst = append(dst, pair)
	}
	dst = append(dst, keyEnd)
	if v.n < 0 {
		invert(dst[start:])
	}
	return dst
}
