package value

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Arrays and records are lists. Their n counts the elements, and s is a header of aux bytes
// followed by each element's length and cell. A record's header is the list of its field names. An
// array's is the list of its lengths and lower bounds, and is empty for the usual kind, which has
// at most one dimension and starts at 1.

// Dimension is one axis of an array.
type Dimension struct{ Lower, Length int }

// Array makes a one-dimensional array that starts at 1.
func Array(elements []Value) Value { return newList(KindArray, nil, elements) }

// ShapedArray makes an array of any shape from its elements in row-major order.
func ShapedArray(dimensions []Dimension, elements []Value) Value {
	if len(elements) == 0 || len(dimensions) == 1 && dimensions[0].Lower == 1 {
		return Array(elements)
	}
	var header []byte
	for _, d := range dimensions {
		header = appendElement(appendElement(header, Int(int64(d.Lower))), Int(int64(d.Length)))
	}
	return newList(KindArray, header, elements)
}

// Record makes a composite value with a name for each field.
func Record(names []string, values []Value) Value {
	var header []byte
	for _, name := range names {
		header = appendElement(header, Text(name))
	}
	return newList(KindRecord, header, values)
}

func newList(kind Kind, header []byte, elements []Value) Value {
	body := header
	for _, element := range elements {
		body = appendElement(body, element)
	}
	return Value{kind: kind, aux: int32(len(header)), n: int64(len(elements)), s: string(body)}
}

func appendElement(dst []byte, v Value) []byte {
	var scratch [64]byte
	cell := appendCell(scratch[:0], v)
	return append(binary.AppendVarint(dst, int64(len(cell))), cell...)
}

func cells(s string) iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for s := s; s != ""; {
			size, rest := cutVarint(s)
			if !yield(decodeCell(rest[:size])) {
				return
			}
			s = rest[size:]
		}
	}
}

// Len is the number of elements of an array, in all dimensions, or of fields of a record.
func (v Value) Len() int { return int(v.n) }

// All yields the elements of an array or the fields of a record, and nothing for NULL.
func (v Value) All() iter.Seq[Value] { return cells(v.s[v.aux:]) }

// Elements is All as a new slice.
func (v Value) Elements() []Value { return slices.AppendSeq(make([]Value, 0, v.n), v.All()) }

// Names lists the field names of a record.
func (v Value) Names() []string {
	names := make([]string, 0, v.n)
	for name := range cells(v.s[:v.aux]) {
		names = append(names, name.s)
	}
	return names
}

// Dimensions is the shape of an array. An empty array has none.
func (v Value) Dimensions() []Dimension {
	if v.aux == 0 && v.n > 0 {
		return []Dimension{{Lower: 1, Length: v.Len()}}
	}
	var dimensions []Dimension
	for pair := range slices.Chunk(slices.Collect(cells(v.s[:v.aux])), 2) {
		dimensions = append(dimensions, Dimension{Lower: int(pair[0].n), Length: int(pair[1].n)})
	}
	return dimensions
}

// MapElements gives an array of the same shape, with f applied to each element other than NULL.
func (v Value) MapElements(f func(Value) (Value, error)) (Value, error) {
	elements, size := v.Elements(), 0
	for i, element := range elements {
		if element.IsNull() {
			continue
		}
		var err error
		if elements[i], err = f(element); err != nil {
			return Null, err
		}
		if size += elements[i].textBytes(); size > len(v.s)+MaxBytes {
			return Null, ErrTooLarge
		}
	}
	return newList(KindArray, []byte(v.s[:v.aux]), elements), nil
}

// MapPieces is MapElements for a function that converts a whole array. It gives that one a few elements at a time.
func (v Value) MapPieces(f func(Value) (Value, error)) (Value, error) {
	const elementsPerPiece = 64
	body, size := []byte(v.s[:v.aux]), 0
	for rest := v.s[v.aux:]; rest != ""; {
		piece := Value{kind: KindArray, s: rest}
		for ; rest != "" && piece.n < elementsPerPiece; piece.n++ {
			length, cell := cutVarint(rest)
			rest = cell[length:]
		}
		piece.s = piece.s[:len(piece.s)-len(rest)]
		converted, err := f(piece)
		if err != nil {
			return Null, err
		}
		for element := range converted.All() {
			size += element.textBytes()
		}
		body = append(body, converted.s...)
		if size > len(v.s)+MaxBytes {
			return Null, ErrTooLarge
		}
	}
	return Value{kind: KindArray, aux: v.aux, n: v.n, s: string(body)}, nil
}
