package workload

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"
)

// number is a value in a pgbench expression: an integer, or a double.
type number struct {
	n       int64
	f       float64
	isFloat bool
}

var (
	errOutOfRange     = errors.New("bigint out of range")
	errDivisionByZero = errors.New("division by zero")
)

func integer(n int64) number  { return number{n: n} }
func double(f float64) number { return number{f: f, isFloat: true} }

func parseNumber(text string) (number, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		f, err := strconv.ParseFloat(text, 64)
		return double(f), err
	}
	return integer(n), err
}

func (v number) float() float64 {
	if v.isFloat {
		return v.f
	}
	return float64(v.n)
}

// int rounds a double to the nearest integer, as pgbench does.
func (v number) int() (int64, error) {
	if !v.isFloat {
		return v.n, nil
	}
	if f := math.RoundToEven(v.f); f >= math.MinInt64 && f < math.MaxInt64 {
		return int64(f), nil
	}
	return 0, errOutOfRange
}

func (v number) appendText(dst []byte) []byte {
	if v.isFloat {
		return strconv.AppendFloat(dst, v.f, 'g', 15, 64)
	}
	return strconv.AppendInt(dst, v.n, 10)
}

// arithmetic applies one of + - * / %. Integers divide toward zero, and overflow is an error.
func arithmetic(operator byte, a, b number) (number, error) {
	if operator != '%' && (a.isFloat || b.isFloat) {
		return double(floatArithmetic(operator, a.float(), b.float())), nil
	}
	x, y, err := twoIntegers(a, b)
	if err != nil {
		return number{}, err
	}
	var result int64
	var overflow bool
	switch operator {
	case '+':
		result = x + y
		overflow = (result > x) != (y > 0)
	case '-':
		result = x - y
		overflow = (result < x) != (y > 0)
	case '*':
		result = x * y
		overflow = x != 0 && (result/x != y || x == -1 && y == math.MinInt64)
	default:
		if y == 0 {
			return number{}, errDivisionByZero
		}
		result = x % y
		if operator == '/' {
			result, overflow = x/y, x == math.MinInt64 && y == -1
		}
	}
	if overflow {
		return number{}, errOutOfRange
	}
	return integer(result), nil
}

func floatArithmetic(operator byte, x, y float64) float64 {
	switch operator {
	case '+':
		return x + y
	case '-':
		return x - y
	case '*':
		return x * y
	default:
		return x / y
	}
}

func twoIntegers(a, b number) (x, y int64, err error) {
	x, errX := a.int()
	y, errY := b.int()
	return x, y, errors.Join(errX, errY)
}

// function is one of pgbench's functions. It takes any number of arguments if arity is zero.
type function struct {
	arity int
	call  func(r *rand.Rand, args []number) (number, error)
}

var functions = map[string]function{
	"abs":            {1, abs},
	"least":          {0, extreme(-1)},
	"greatest":       {0, extreme(1)},
	"random":         {2, uniform},
	"random_zipfian": {3, zipfian},
}

func abs(_ *rand.Rand, args []number) (number, error) {
	if args[0].float() < 0 {
		return arithmetic('-', integer(0), args[0])
	}
	return args[0], nil
}

// extreme picks the least argument if sign is -1, and the greatest if it is 1.
func extreme(sign int) func(*rand.Rand, []number) (number, error) {
	return func(_ *rand.Rand, args []number) (number, error) {
		best := args[0]
		for _, v := range args[1:] {
			switch anyFloat := v.isFloat || best.isFloat; {
			case anyFloat && sign < 0:
				best = double(min(best.float(), v.float()))
			case anyFloat:
				best = double(max(best.float(), v.float()))
			case (v.n > best.n) == (sign > 0):
				best = v
			}
		}
		return best, nil
	}
}

// span reads the bounds of a random function: the least value, and how many there are.
func span(args []number) (low, count int64, err error) {
	low, high, err := twoIntegers(args[0], args[1])
	if err != nil {
		return 0, 0, err
	}
	if high < low {
		return 0, 0, fmt.Errorf("the range from %d to %d is empty", low, high)
	}
	if size, carry := bits.Add64(uint64(high-low), 1, 0); carry == 0 && size <= math.MaxInt64 {
		return low, int64(size), nil
	}
	return 0, 0, errOutOfRange
}

func uniform(r *rand.Rand, args []number) (number, error) {
	low, count, err := span(args)
	if err != nil {
		return number{}, err
	}
	return integer(low + r.Int64N(count)), nil
}

// zipfian draws the k-th value of its range with a probability in proportion to k^-s.
func zipfian(r *rand.Rand, args []number) (number, error) {
	low, count, err := span(args)
	if err != nil {
		return number{}, err
	}
	s := args[2].float()
	if !(s >= 1.001 && s <= 1000) {
		return number{}, fmt.Errorf("the parameter of random_zipfian is %g, and must be between 1.001 and 1000", s)
	}
	return integer(low + int64(rand.NewZipf(r, s, 1, uint64(count-1)).Uint64())), nil
}
