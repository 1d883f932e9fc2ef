package builtin

import (
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func defineVector(r *registry) {
	for names, measure := range map[string]func(a, b value.Vector) float64{
		"<-> l2_distance":     func(a, b value.Vector) float64 { return math.Sqrt(squaredDistance(a, b)) },
		"<#>":                 func(a, b value.Vector) float64 { return -innerProduct(a, b) },
		"inner_product":       innerProduct,
		"<=> cosine_distance": cosineDistance,
	} {
		r.aliases(names, "(vector, vector) float8", measuring(measure))
	}
	r.total("vector_dims(vector) int4", func(a []value.Value) value.Value { return integer(dimensionsOf(a[0])) })
	for _, element := range []string{"int4", "float4", "float8", "numeric"} {
		r.def("array_to_vector("+element+"[], int4, bool) vector", unary(arrayToVector))
	}
	r.total("vector_to_float4(vector, int4, bool) float4[]", func(a []value.Value) value.Value {
		var elements []value.Value
		for _, f := range value.AppendVector(nil, a[0]) {
			elements = append(elements, value.Float4(f))
		}
		return value.Array(elements)
	})
}

func dimensionsOf(v value.Value) int { return strings.Count(v.Str(), ",") + 1 }

func vectorModifier(modifiers []string) conversion {
	wanted, err := strconv.Atoi(strings.Join(modifiers, ","))
	if err != nil || wanted < 1 || wanted > value.MaxVectorDimensions {
		return nil
	}
	return func(v value.Value) (value.Value, error) {
		if found := dimensionsOf(v); found != wanted {
			return value.Null, sqlerr.New(dataException, "expected %d dimensions, not %d", wanted, found)
		}
		return v, nil
	}
}

func arrayToVector(array value.Value) (value.Value, error) {
	if len(array.Dimensions()) > 1 {
		return value.Null, sqlerr.New(dataException, "array must be 1-D")
	}
	var floats []float64
	for element := range array.All() {
		var err error
		switch element.Kind() {
		case value.KindNull:
			err = sqlerr.New(nullValueNotAllowed, "array must not contain nulls")
		case value.KindInt, value.KindNumeric:
			element, err = toFloat4(element)
		}
		if err != nil {
			return value.Null, err
		}
		floats = append(floats, element.Float())
	}
	v, err := value.NewVector(floats)
	return v.Value(), err
}

// lastVector keeps the elements of an operand, since one of the two is the same for row after row.
type lastVector struct {
	text     []byte
	elements value.Vector
}

func (last *lastVector) read(v value.Value) value.Vector {
	if string(last.text) != v.Str() {
		last.text, last.elements = append(last.text[:0], v.Str()...), value.AppendVector(last.elements[:0], v)
	}
	return last.elements
}

var lastVectors = sync.Pool{New: func() any { return new([2]lastVector) }}

func measuring(measure func(a, b value.Vector) float64) evalFunc {
	return func(args []value.Value) (value.Value, error) {
		last := lastVectors.Get().(*[2]lastVector)
		defer lastVectors.Put(last)
		a, b := last[0].read(args[0]), last[1].read(args[1])
		if len(a) != len(b) {
			return value.Null, sqlerr.New(dataException, "different vector dimensions %d and %d", len(a), len(b))
		}
		return value.Float8(measure(a, b)), nil
	}
}

// innerProduct adds up reals in the order that pgvector leaves to its compiler, which is here that of GCC for x86-64:
// fused products in eight lanes, then in four, and then one by one. See journal/extension-types.md.
func innerProduct(a, b value.Vector) float64 {
	var lanes [8]float32
	for _, width := range [...]int{8, 4, 2, 1} {
		for i := 0; i < width && width < len(lanes); i++ {
			lanes[i] += lanes[i+width]
		}
		for ; len(a) >= width && width != 2; a, b = a[width:], b[width:] {
			for i := range width {
				lanes[i] = float32(float64(a[i])*float64(b[i]) + float64(lanes[i]))
			}
		}
	}
	return float64(lanes[0])
}

func squaredDistance(a, b value.Vector) float64 {
	var scratch [2048]float32
	apart := append(value.Vector(scratch[:0]), a...)
	for i := range apart {
		apart[i] -= b[i]
	}
	return innerProduct(apart, apart)
}

func cosineDistance(a, b value.Vector) float64 {
	similarity := innerProduct(a, b) / math.Sqrt(innerProduct(a, a)*innerProduct(b, b))
	return 1 - max(-1, min(similarity, 1))
}
