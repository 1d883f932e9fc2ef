package value

import (
	"math"
	"math/big"
	"strconv"
	"strings"
	"sync"
)

// strconv reads a number that is hard to round, or too small for all of a float's bits, by shifting its decimal digits. Near 1e-308 that
// takes 15 µs, and a short query can make a million such numbers. One division of big integers takes 1 µs.

const (
	leastFarExponent, mostFarExponent = 100, 400
	// maxFarDigits is from where the text's own length pays for strconv's time.
	maxFarDigits = 200
)

var powersOfFive = sync.OnceValue(func() (powers []*big.Int) {
	for power := big.NewInt(1); len(powers) <= mostFarExponent+maxFarDigits; power = new(big.Int).Mul(power, big.NewInt(5)) {
		powers = append(powers, power)
	}
	return powers
})

// readFloat is strconv.ParseFloat.
func readFloat(text string, width int) (float64, error) {
	if width == 64 {
		if f, ok := readFarFloat(text); ok {
			return f, nil
		}
	}
	return strconv.ParseFloat(text, width)
}

// readFarFloat takes the finite decimal numbers with three digits of exponent.
func readFarFloat(text string) (f float64, ok bool) {
	at := strings.LastIndexAny(text, "eE")
	if at < 0 || len(text)-at < len("e100") || at > maxFarDigits {
		return 0, false
	}
	exponent, err := strconv.Atoi(text[at+1:])
	if size := max(exponent, -exponent); err != nil || size < leastFarExponent || size > mostFarExponent {
		return 0, false
	}
	number, negative := cutSign(text[:at])
	whole, fraction, _ := strings.Cut(number, ".")
	digits := whole + fraction
	if digits == "" || strings.Trim(digits, "0123456789") != "" {
		return 0, false
	}
	mantissa, _ := new(big.Int).SetString(digits, 10)
	if exponent -= len(fraction); exponent >= 0 {
		mantissa.Mul(mantissa, powersOfFive()[exponent])
	} else {
		// The quotient has more bits than a float, and a last one that stands for the remainder.
		divisor := powersOfFive()[-exponent]
		shift := max(0, 66+divisor.BitLen()-mantissa.BitLen())
		_, remainder := mantissa.QuoRem(mantissa.Lsh(mantissa, uint(shift)), divisor, new(big.Int))
		mantissa.SetBit(mantissa.Lsh(mantissa, 1), 0, uint(remainder.Sign()))
		exponent -= shift + 1
	}
	exact := new(big.Float).SetInt(mantissa)
	f, _ = exact.SetMantExp(exact, exponent).Float64()
	if negative {
		f = -f
	}
	return f, !math.IsInf(f, 0)
}
