package value

import (
	"math"
	"strings"
)

// A value's text can be far longer than the value: each level of nested lists doubles the quotes within it.

const (
	// maxScalarText bounds the text of a value whose kind is below KindText.
	maxScalarText = 40
	maxFloatText  = len("-1.2345678901234567e+308")
	maxBoundsText = len("[-2147483648:-2147483648]=")
	// endlessText is where sizes stop growing, so that they cannot overflow.
	endlessText = 1 << 40
)

// TextSize is the length of some columns' text in the Plain style, with a byte more for each. It may be a few bytes
// too much for a list or a huge float, and is never too little. Its time follows the size of the cells.
func (r Row) TextSize(columns []int) int {
	size := len(columns)
	for _, column := range columns {
		size += textSize(r.Value(column))
	}
	return size
}

// TextBound is at least TextSize, and quicker.
func (r Row) TextBound(columns []int) int {
	size := len(columns)
	for _, column := range columns {
		size += CellTextBound(r.Cell(column))
	}
	return size
}

// CellTextBound is at least the length of the text of what Row.Cell gave.
func CellTextBound(cell string) int {
	if cell == "" {
		return 0
	}
	switch kind := Kind(cell[0]); {
	case kind == KindText:
		return len(cell) - 1
	case kind <= KindInt:
		return 5 * len(cell) / 2 // A byte holds less than two and a half digits.
	case kind < KindText:
		return maxScalarText
	default:
		return textSize(decodeCell(cell))
	}
}

func textSize(v Value) int {
	var scratch [2 * maxScalarText]byte
	switch v.kind {
	case KindBytes:
		return len(`\x`) + 2*len(v.s)
	case KindUUID:
		return len("----") + 2*len(v.s)
	case KindNumeric:
		if v.Special() {
			return len("-Infinity")
		}
		digits := len(v.s)
		if digits == 0 {
			digits = len(v.AppendDigits(scratch[:0]))
		}
		return max(-v.Sign(), 0) + max(digits, v.Scale()+1) + min(v.Scale(), 1)
	case KindArray, KindRecord, KindRange, KindMultirange:
		return measureList(v).size
	case KindFloat4, KindFloat8:
		if math.Abs(v.Float()) >= 1e15 || v.kind == KindFloat4 && math.Abs(v.Float()) >= 1e6 { // These are slow to print.
			return maxFloatText
		}
	}
	if v.kind < KindText || v.kind == KindInterval {
		return len(AppendText(scratch[:0], v))
	}
	return len(v.s)
}

// listMeasure is the size of a list's text, and how many bytes of that a list around it must escape.
type listMeasure struct{ size, escapes int }

func measureList(v Value) listMeasure {
	m := listMeasure{size: len("{}")}
	switch {
	case v == EmptyRange:
		return listMeasure{size: len("empty")}
	case v.kind == KindRange:
		lower, upper := v.Bounds()
		m.add(lower.Value)
		m.add(upper.Value)
		return m
	case v.kind == KindArray && v.aux != 0:
		lists := 1
		for _, d := range v.Dimensions() {
			m.size, lists = m.size+maxBoundsText+len("{}")*lists, lists*d.Length
		}
	}
	for item := range v.All() {
		m.add(item)
	}
	return m
}

// add counts an item and its comma.
func (m *listMeasure) add(v Value) {
	item, quoted := listMeasure{}, true
	switch v.kind {
	case KindNull:
		item.size, quoted = len("NULL"), false
	case KindBool, KindInt, KindFloat4, KindFloat8, KindNumeric, KindUUID:
		item.size, quoted = textSize(v), false
	case KindArray, KindRecord, KindRange, KindMultirange:
		item = measureList(v)
	case KindBytes:
		item = listMeasure{textSize(v), 1}
	default:
		item = listMeasure{textSize(v), strings.Count(v.s, `"`) + strings.Count(v.s, `\`)}
	}
	if quoted {
		item = listMeasure{item.size + item.escapes + 2, 2*item.escapes + 2}
	}
	m.size, m.escapes = min(m.size+item.size+1, endlessText), min(m.escapes+item.escapes, endlessText)
}
