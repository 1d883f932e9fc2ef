package builtin

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// defineArrayEdits declares what fills, cuts and rearranges an array.
func defineArrayEdits(r *registry) {
	r.def("array_fill(element, int4[]) element[]", binary(fillArray)).takesNulls()
	r.def("trim_array(element[], int4) element[]", binary(trimArray))
	r.def("array_reverse(element[]) element[]", func(a []value.Value) (value.Value, error) {
		if a[0].Len() == 0 {
			return a[0], nil
		}
		dimensions := a[0].Dimensions()
		items := slices.Collect(slices.Chunk(a[0].Elements(), a[0].Len()/dimensions[0].Length))
		slices.Reverse(items)
		return shaped(dimensions, slices.Concat(items...))
	})
}

func fillArray(element, lengths value.Value) (value.Value, error) {
	switch {
	case len(lengths.Dimensions()) > 1:
		return value.Null, errSubscripts
	case lengths.IsNull() || slices.Contains(lengths.Elements(), value.Null):
		return value.Null, sqlerr.New(nullValueNotAllowed, "dimension values cannot be null")
	case lengths.Len() > value.MaxDimensions:
		return value.Null, value.ErrTooManyDimensions
	}
	var dimensions []value.Dimension
	count := min(lengths.Len(), 1)
	for length := range lengths.All() {
		dimensions = append(dimensions, value.Dimension{Lower: 1, Length: int(length.Int())})
		count *= int(length.Int())
		if length.Int() < 0 || count > maxElements || count*element.Size() > value.MaxBytes {
			return value.Null, value.ErrTooLarge
		}
	}
	return shaped(dimensions, slices.Repeat([]value.Value{element}, count))
}

func trimArray(array, count value.Value) (value.Value, error) {
	outer, n := append(array.Dimensions(), value.Dimension{})[0], int(count.Int())
	if n < 0 || n > outer.Length {
		return value.Null, sqlerr.New(arraySubscriptError, "number of elements to trim must be between 0 and %d", outer.Length)
	}
	return slice([]value.Value{array, integer(outer.Lower), integer(outer.Lower + outer.Length - n - 1)}), nil
}

// SetElement gives the function of an array, a subscript and a value that assigns that to the element.
func SetElement(t value.Type) *Func {
	return &Func{Name: "set element", Args: []value.Type{t, value.Of(value.BaseInt4), t.Element()}, Result: t, Eval: setElement}
}

// setElement extends the array with NULLs as far as it has to.
func setElement(args []value.Value) (value.Value, error) {
	array, index := args[0], int(args[1].Int())
	if args[1].IsNull() {
		return value.Null, sqlerr.New(nullValueNotAllowed, "array subscript in assignment must not be null")
	}
	lower, err := lowerBound(array, arraySubscriptError)
	if err != nil {
		return value.Null, err
	}
	if array.Len() == 0 {
		lower = index
	}
	start, end := min(lower, index), max(lower+array.Len(), index+1)
	if end-start > maxElements || end > math.MaxInt32 {
		return value.Null, value.ErrTooLarge
	}
	elements := make([]value.Value, end-start)
	copy(elements[lower-start:], array.Elements())
	elements[index-start] = args[2]
	return shaped([]value.Dimension{{Lower: start, Length: end - start}}, elements)
}
