package builtin

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	dataException       sqlerr.Code = "22000"
	arraySubscriptError sqlerr.Code = "2202E"

	// maxElements bounds the arrays that are split from text.
	maxElements = 1 << 20
)

func defineArrays(r *registry) {
	r.def("array(compatible...) compatible[]", makeArray).takesNulls()
	r.total("subscript(element[], int4...) element", subscript)
	r.total("slice(element[], int4, int4) element[]", slice)
	for _, names := range [][3]string{{"||", "||", "||"}, {"array_cat", "array_append", "array_prepend"}} {
		r.def(names[0]+"(compatible[], compatible[]) compatible[]", binary(concatArrays)).takesNulls()
		r.def(names[1]+"(compatible[], compatible) compatible[]", func(a []value.Value) (value.Value, error) { return insertElement(a[0], a[0].Len(), a[1]) }).takesNulls()
		r.def(names[2]+"(compatible, compatible[]) compatible[]", func(a []value.Value) (value.Value, error) { return insertElement(a[1], 0, a[0]) }).takesNulls()
	}
	r.total("@>(element[], element[]) bool", func(a []value.Value) value.Value { return value.Bool(!anyElementIn(a[0], a[1], false)) })
	r.total("<@(element[], element[]) bool", func(a []value.Value) value.Value { return value.Bool(!anyElementIn(a[1], a[0], false)) })
	r.total("&&(element[], element[]) bool", func(a []value.Value) value.Value { return value.Bool(anyElementIn(a[0], a[1], true)) })
	defineArrayShapes(r)
	r.def("array_position(compatible[], compatible) int4", func(a []value.Value) (value.Value, error) {
		found, err := positions(a[0], a[1])
		return optional(found, 0, value.Null), err
	}).takesNulls()
	r.def("array_position(compatible[], compatible, int4) int4", func(a []value.Value) (value.Value, error) {
		found, err := positions(a[0], a[1])
		if err == nil && a[2].IsNull() && a[0].Len() > 0 && (!a[1].IsNull() || len(found) > 0) {
			err = sqlerr.New(nullValueNotAllowed, "initial position must not be null")
		}
		skipped, _ := slices.BinarySearchFunc(found, value.Int(a[2].Int()), value.Compare)
		return optional(found, skipped, value.Null), err
	}).takesNulls()
	r.def("array_positions(compatible[], compatible) int4[]", func(a []value.Value) (value.Value, error) {
		found, err := positions(a[0], a[1])
		if a[0].IsNull() {
			return value.Null, nil
		}
		return value.Array(found), err
	}).takesNulls()
	r.def("array_remove(compatible[], compatible) compatible[]", binary(removeElements)).takesNulls()
	r.def("array_replace(compatible[], compatible, compatible) compatible[]", replaceElements).takesNulls()
	for _, more := range []string{"", ", text"} {
		r.printing("array_to_string(element[], text"+more+") text", asText, func(s *value.Style, a []value.Value) (value.Value, error) {
			if a[0].IsNull() || a[1].IsNull() {
				return value.Null, nil
			}
			return join(s, a[1].Str(), a[0].Elements(), optional(a, 2, value.Null))
		}).takesNulls()
		r.def("string_to_array(text, text"+more+") text[]", splitToArray).takesNulls()
	}
}

func defineArrayShapes(r *registry) {
	r.total("cardinality(element[]) int4", func(a []value.Value) value.Value { return integer(a[0].Len()) })
	for name, measure := range map[string]func(value.Dimension) int{
		"array_length": func(d value.Dimension) int { return d.Length },
		"array_lower":  func(d value.Dimension) int { return d.Lower },
		"array_upper":  func(d value.Dimension) int { return d.Lower + d.Length - 1 },
	} {
		r.total(name+"(element[], int4) int4", func(a []value.Value) value.Value {
			if dimensions, n := a[0].Dimensions(), int(a[1].Int()); 1 <= n && n <= len(dimensions) {
				return integer(measure(dimensions[n-1]))
			}
			return value.Null
		})
	}
	r.total("array_ndims(element[]) int4", func(a []value.Value) value.Value {
		if a[0].Len() == 0 {
			return value.Null
		}
		return integer(len(a[0].Dimensions()))
	})
	r.total("array_dims(element[]) text", func(a []value.Value) value.Value {
		if a[0].Len() == 0 {
			return value.Null
		}
		var text []byte
		for _, d := range a[0].Dimensions() {
			text = fmt.Appendf(text, "[%d:%d]", d.Lower, d.Lower+d.Length-1)
		}
		return value.Text(string(text))
	})
}

// shaped is value.ShapedArray within the limit on size.
func shaped(dimensions []value.Dimension, elements []value.Value) (value.Value, error) {
	if err := value.CheckList(elements); err != nil {
		return value.Null, err
	}
	return value.ShapedArray(dimensions, elements), nil
}

func makeArray(items []value.Value) (value.Value, error) {
	return shaped([]value.Dimension{{Lower: 1, Length: len(items)}}, items)
}

// stackArrays makes an array with one more dimension than its items have.
func stackArrays(items []value.Value) (value.Value, error) {
	dimensions := []value.Dimension{{Lower: 1, Length: len(items)}}
	if err := value.CheckList(items); err != nil {
		return value.Null, err
	}
	var elements []value.Value
	for _, item := range items {
		if !slices.Equal(item.Dimensions(), items[0].Dimensions()) {
			return value.Null, sqlerr.New(arraySubscriptError, "multidimensional arrays must have sub-arrays with matching dimensions")
		}
		elements = slices.AppendSeq(elements, item.All())
	}
	if dimensions = append(dimensions, items[0].Dimensions()...); len(dimensions) > value.MaxDimensions {
		return value.Null, value.ErrTooManyDimensions
	}
	return shaped(dimensions, elements)
}

func subscript(args []value.Value) value.Value {
	dimensions, offset := args[0].Dimensions(), 0
	if len(dimensions) != len(args)-1 {
		return value.Null
	}
	for i, d := range dimensions {
		index := int(args[i+1].Int()) - d.Lower
		if index < 0 || index >= d.Length {
			return value.Null
		}
		offset = offset*d.Length + index
	}
	for element := range args[0].All() {
		if offset--; offset < 0 {
			return element
		}
	}
	return value.Null
}

// slice cuts the first dimension.
func slice(args []value.Value) value.Value {
	dimensions := args[0].Dimensions()
	if len(dimensions) == 0 {
		return args[0]
	}
	outer := dimensions[0]
	start, end := max(int(args[1].Int())-outer.Lower, 0), min(int(args[2].Int())-outer.Lower+1, outer.Length)
	if start >= end {
		return value.Array(nil)
	}
	for i := range dimensions {
		dimensions[i].Lower = 1
	}
	dimensions[0].Length = end - start
	stride := args[0].Len() / outer.Length
	return value.ShapedArray(dimensions, args[0].Elements()[start*stride:end*stride])
}

func concatArrays(a, b value.Value) (value.Value, error) {
	switch {
	case b.IsNull() || b.Len() == 0 && !a.IsNull():
		return a, nil
	case a.Len() == 0:
		return b, nil
	}
	left, right := a.Dimensions(), b.Dimensions()
	if len(left) < len(right) {
		left = slices.Insert(left, 0, value.Dimension{Lower: right[0].Lower, Length: 1})
	} else if len(right) < len(left) {
		right = slices.Insert(right, 0, value.Dimension{Length: 1})
	}
	if !slices.Equal(left[1:], right[1:]) {
		return value.Null, sqlerr.New(arraySubscriptError, "cannot concatenate incompatible arrays")
	}
	left[0].Length += right[0].Length
	return shaped(left, slices.AppendSeq(a.Elements(), b.All()))
}

// lowerBound is that of an array with at most one dimension. Any other gives an error with the code.
func lowerBound(array value.Value, code sqlerr.Code) (int, error) {
	switch dimensions := array.Dimensions(); len(dimensions) {
	case 0:
		return 1, nil
	case 1:
		return dimensions[0].Lower, nil
	default:
		return 0, sqlerr.New(code, "argument must be empty or one-dimensional array")
	}
}

func insertElement(array value.Value, index int, element value.Value) (value.Value, error) {
	lower, err := lowerBound(array, dataException)
	if err != nil {
		return value.Null, err
	}
	return shaped([]value.Dimension{{Lower: lower, Length: array.Len() + 1}}, slices.Insert(array.Elements(), index, element))
}

// anyElementIn reports whether some element of wanted is present in array, or whether some is absent.
// NULL is never present.
func anyElementIn(array, wanted value.Value, present bool) bool {
	has := func(v value.Value) bool {
		for element := range array.All() {
			if value.Compare(element, v) == 0 {
				return true
			}
		}
		return false
	}
	if array.Len()*wanted.Size()+wanted.Len()*array.Size() > 4096 {
		keys := make(map[string]bool, array.Len())
		for element := range array.All() {
			keys[string(value.AppendKey(nil, element))] = true
		}
		has = func(v value.Value) bool { return keys[string(value.AppendKey(nil, v))] }
	}
	for v := range wanted.All() {
		if (!v.IsNull() && has(v)) == present {
			return true
		}
	}
	return false
}

// equalTo tests values against one. It works out that one's key once, since that may be costly.
func equalTo(wanted value.Value) func(value.Value) bool {
	key, scratch := value.AppendKey(nil, wanted), []byte{}
	return func(v value.Value) bool {
		scratch = value.AppendKey(scratch[:0], v)
		return bytes.Equal(scratch, key)
	}
}

func positions(array, wanted value.Value) (found []value.Value, err error) {
	isWanted := equalTo(wanted)
	position, err := lowerBound(array, sqlerr.FeatureNotSupported)
	for element := range array.All() {
		if isWanted(element) {
			found = append(found, integer(position))
		}
		position++
	}
	return found, err
}

func removeElements(array, doomed value.Value) (value.Value, error) {
	lower, err := lowerBound(array, sqlerr.FeatureNotSupported)
	if err != nil || array.IsNull() {
		return value.Null, err
	}
	kept := slices.DeleteFunc(array.Elements(), equalTo(doomed))
	return shaped([]value.Dimension{{Lower: lower, Length: len(kept)}}, kept)
}

func replaceElements(args []value.Value) (value.Value, error) {
	if args[0].IsNull() {
		return value.Null, nil
	}
	elements, isOld := args[0].Elements(), equalTo(args[1])
	for i, element := range elements {
		if isOld(element) {
			elements[i] = args[2]
		}
	}
	return shaped(args[0].Dimensions(), elements)
}

// splitToArray splits into characters if the separator is NULL, and not at all if it is empty.
func splitToArray(args []value.Value) (value.Value, error) {
	text, separator := args[0].Str(), args[1].Str()
	switch {
	case args[0].IsNull():
		return value.Null, nil
	case text == "":
		return value.Array(nil), nil
	case separator == "" && !args[1].IsNull():
		separator = "\x00" // No text holds it.
	}
	var parts []string
	for part := range split(text, separator) {
		if parts = append(parts, part); len(parts) > maxElements {
			break
		}
	}
	return textArray(parts, optional(args, 2, value.Null))
}

// textArray lists texts, with NULL for those that equal null.
func textArray(texts []string, null value.Value) (value.Value, error) {
	if len(texts) > maxElements {
		return value.Null, value.ErrTooLarge
	}
	elements := make([]value.Value, len(texts))
	for i, text := range texts {
		if value.Text(text) != null {
			elements[i] = value.Text(text)
		}
	}
	return makeArray(elements)
}

// WithoutNullElements gives the form that the extension intarray has of an operator on arrays.
func WithoutNullElements(f *Func) *Func {
	checked := *f
	checked.Name, checked.Infallible = "intarray "+f.Name, false
	checked.Eval = func(args []value.Value) (value.Value, error) {
		for _, array := range args {
			if slices.ContainsFunc(array.Elements(), value.Value.IsNull) {
				return value.Null, sqlerr.New("22004", "array must not contain nulls")
			}
		}
		return f.Eval(args)
	}
	return &checked
}
