package tuple

import "github.com/fanlight/fanlight/internal/sql/value"

// A container, as PostgreSQL's jsonb.h defines it, has a header, an entry for each child, and then the children.
// An object has all its keys before its values. A lone scalar is an array with a flag.
const (
	childrenMask, isScalar, isObject = 0x0FFFFFFF, 0x10000000, 0x20000000
	// An entry has its child's kind, and its length or its end.
	lengthMask, hasEnd, kindShift                                               = 0x0FFFFFFF, 0x80000000, 28
	jsonString, jsonNumber, jsonFalse, jsonTrue, jsonNull, jsonContainer uint32 = 0, 1, 2, 3, 4, 5

	maxDepth = 200
)

type child struct {
	kind  uint32
	bytes []byte
}

func printJSONB(dst, stored []byte) ([]byte, bool) { return printContainer(dst, stored, 0) }

func printContainer(dst, stored []byte, depth int) (_ []byte, ok bool) {
	if len(stored) < 4 || depth > maxDepth {
		return dst, false
	}
	header, brackets, perItem := order.Uint32(stored), "[]", 1
	if header&isObject != 0 {
		brackets, perItem = "{}", 2
	}
	count := int(header & childrenMask)
	children, ok := readChildren(stored[4:], perItem*count)
	if ok && header&isScalar != 0 && count == 1 {
		return children[0].print(dst, depth)
	}
	dst = append(dst, brackets[0])
	for i := 0; i < count && ok; i++ {
		if !fits(dst, 0) {
			return dst, false
		}
		if i > 0 {
			dst = append(dst, ", "...)
		}
		if dst, ok = children[i].print(dst, depth); ok && header&isObject != 0 {
			dst, ok = children[count+i].print(append(dst, ": "...), depth)
		}
	}
	return append(dst, brackets[1]), ok
}

func readChildren(entries []byte, count int) (children []child, ok bool) {
	if len(entries) < 4*count {
		return nil, false
	}
	data, start := entries[4*count:], 0
	children = make([]child, count)
	for i := range children {
		entry := order.Uint32(entries[4*i:])
		kind, end := entry>>kindShift&7, int(entry&lengthMask)
		if entry&hasEnd == 0 {
			end += start
		}
		if kind == jsonNumber || kind == jsonContainer {
			start = (start + 3) &^ 3
		}
		if start > end || end > len(data) {
			return nil, false
		}
		children[i], start = child{kind, data[start:end]}, end
	}
	return children, true
}

func (c child) print(dst []byte, depth int) ([]byte, bool) {
	switch c.kind {
	case jsonString:
		return value.AppendJSONString(dst, string(c.bytes)), true
	case jsonNumber:
		if v, _, ok := readVarying(c.bytes); ok && v.form == plain {
			return printNumeric(dst, v.bytes)
		}
	case jsonFalse, jsonTrue, jsonNull:
		return append(dst, [...]string{"false", "true", "null"}[c.kind-jsonFalse]...), true
	case jsonContainer:
		return printContainer(dst, c.bytes, depth+1)
	}
	return dst, false
}
