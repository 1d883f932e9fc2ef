package value

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	// MaxVectorDimensions is the extension's own bound.
	MaxVectorDimensions             = 16_000
	dataException       sqlerr.Code = "22000"
)

// Vector is a value of the extension pgvector.
type Vector []float32

// NewVector rounds and checks the elements.
func NewVector(floats []float64) (Vector, error) {
	if len(floats) == 0 {
		return nil, sqlerr.New(dataException, "vector must have at least 1 dimension")
	} else if len(floats) > MaxVectorDimensions {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "vector cannot have more than %d dimensions", MaxVectorDimensions)
	}
	v := make(Vector, len(floats))
	for i, f := range floats {
		v[i] = float32(f)
		if math.IsNaN(f) || math.IsInf(float64(v[i]), 0) {
			return nil, sqlerr.New(dataException, "NaN and infinite values are not allowed in vector")
		}
	}
	return v, nil
}

func parseVector(text string) (Vector, error) {
	inside, found := enclosed(text, "[]")
	if !found {
		return nil, invalidText(VectorType, text)
	} else if trimSpace(inside) == "" {
		return NewVector(nil)
	}
	var floats []float64
	for item := range strings.SplitSeq(inside, ",") {
		v, err := Parse(Of(BaseFloat4), item)
		if err != nil {
			// Unlike a real, an element may be too small to tell from zero.
			tiny, failure := strconv.ParseFloat(trimSpace(item), 32)
			if failure != nil || tiny != 0 || sqlerr.From(err).Code != sqlerr.NumericValueOutOfRange {
				return nil, err
			}
			v = Float8(tiny)
		}
		floats = append(floats, v.Float())
	}
	return NewVector(floats)
}

// Value prints the vector.
func (v Vector) Value() Value {
	values := make([]Value, len(v))
	for i, f := range v {
		values[i] = Float4(f)
	}
	return Text(string(appendFloats(nil, "[]", ",", values...)))
}

// AppendVector appends the elements of a vector, which is as it was printed.
func AppendVector(dst Vector, v Value) Vector {
	for rest := v.s; len(rest) > 1; {
		var element float32
		element, rest = cutElement(rest[1:])
		dst = append(dst, element)
	}
	return dst
}

var exactPowersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

// cutElement reads a real. Without an exponent that has at most nine significant digits, and
// lies so far from midway between two reals that rounding it twice does no harm.
func cutElement(s string) (element float32, rest string) {
	digits, point, sign := 0, 0, 1.0
	for i := range min(len(s), len(exactPowersOfTen)) {
		switch c := s[i]; {
		case c-'0' <= 9:
			digits = 10*digits + int(c-'0')
			continue
		case c == '.':
			point = i + 1
			continue
		case c == '-':
			sign = -1
			continue
		case c != 'e':
			return float32(sign * float64(digits) / exactPowersOfTen[i-cmp.Or(point, i)]), s[i:]
		}
		break
	}
	end := max(strings.IndexAny(s, ",]"), 0)
	f, _ := strconv.ParseFloat(s[:end], 32)
	return float32(f), s[end:]
}
