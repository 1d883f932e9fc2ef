package builtin

import (
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/builtin/vectorsum"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// vectorMeasures has the names of the distances. <#> negates its measure.
var vectorMeasures = map[string]int{
	"<->": vectorsum.Distance, "l2_distance": vectorsum.Distance, "<=>": vectorsum.CosineDistance, "cosine_distance": vectorsum.CosineDistance,
	"<#>": vectorsum.InnerProduct, "inner_product": vectorsum.InnerProduct,
}

const vectorSample = "vector"

// summingAs has a distance between vectors add up as a database's build does. It leaves pgvector's other functions alone.
func (f *Func) summingAs(name string, db *catalog.Catalog) *Func {
	if _, measures := vectorMeasures[name]; !measures {
		return f
	}
	built, build := *f, vectorsum.BuildOf(db.Sample(vectorSample))
	if guessed := build.Completed(); *guessed != *build && db.Accepts(catalog.Math) {
		build = guessed
	}
	built.Eval = measuring(name, build)
	return &built
}

func defineVector(r *registry) {
	for name := range vectorMeasures {
		r.def(name+"(vector, vector) float8", measuring(name, vectorsum.BuildOf("")))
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

func measuring(name string, build *vectorsum.Build) evalFunc {
	measure := vectorMeasures[name]
	return func(args []value.Value) (value.Value, error) {
		last := lastVectors.Get().(*[2]lastVector)
		defer lastVectors.Put(last)
		a, b := last[0].read(args[0]), last[1].read(args[1])
		if len(a) != len(b) {
			return value.Null, sqlerr.New(dataException, "different vector dimensions %d and %d", len(a), len(b))
		}
		distance, err := build.Measure(measure, a, b)
		if name == "<#>" {
			distance = -distance
		}
		return value.Float8(distance), err
	}
}
