package tuple

// This file reads values of varying length, which PostgreSQL's varatt.h defines. They may be compressed, stored apart, or both.

type form uint8

const (
	plain form = iota
	compressed
	external
)

const (
	// A pointer has a value's size with a header, its stored size, its ID, and its table.
	onDiskTag, pointerBytes = 18, 16
	// Beside a size, two bits name the compression.
	sizeMask, methodShift = 1<<30 - 1, 30
)

// datum is a value without its header.
type datum struct {
	bytes []byte
	form  form
}

func readVarying(data []byte) (v datum, end int, ok bool) {
	start := 1
	switch {
	case len(data) > 1 && data[0] == 1 && data[1] == onDiskTag:
		start, end, v.form = 2, 2+pointerBytes, external
	case len(data) > 0 && data[0]&1 == 1:
		end = int(data[0] >> 1)
	case len(data) >= 4:
		start, end = 4, int(order.Uint32(data)>>2)
		if data[0]&2 != 0 {
			v.form = compressed
		}
	}
	if end < start || end > len(data) {
		return v, 0, false
	}
	v.bytes = data[start:end]
	return v, end, true
}

// Apart has the values that were stored apart for the rows that follow, by their IDs.
type Apart map[uint32][]byte

// Add takes a row of a TOAST table, which is the next piece of a value.
func (a Apart) Add(row []byte) bool {
	count, present, data, ok := split(row)
	if !ok || count != 3 || present != nil || len(data) < 8 {
		return false
	}
	id, number := order.Uint32(data), order.Uint32(data[4:])
	piece, end, ok := readVarying(data[8:])
	if !ok || piece.form != plain || 8+end != len(data) || (number == 0) != (a[id] == nil) {
		return false
	}
	a[id] = append(a[id], piece.bytes...)
	return true
}

func (a Apart) has(pointer datum) bool { return a[order.Uint32(pointer.bytes[8:])] != nil }

func (v datum) expand(apart Apart) (_ []byte, ok bool) {
	stored := v.bytes
	if v.form == external {
		whole, size := int(order.Uint32(stored))-4, int(order.Uint32(stored[4:])&sizeMask)
		if stored = apart[order.Uint32(stored[8:])]; len(stored) != size || size >= whole {
			return stored, len(stored) == size && size == whole
		}
	}
	if len(stored) < 4 {
		return nil, false
	}
	size, method := int(order.Uint32(stored)&sizeMask), order.Uint32(stored)>>methodShift
	if size > MaxPrinted || method > 1 {
		return nil, false
	}
	expanded := []func(dst, src []byte) []byte{expandPGLZ, expandLZ4}[method](make([]byte, 0, size), stored[4:])
	return expanded, len(expanded) == size
}

// repeat appends bytes from some way back, which they may overlap. It gives nil if they are not there, or do not fit.
func repeat(dst []byte, back, length int) []byte {
	if back == 0 || back > len(dst) || length > cap(dst)-len(dst) {
		return nil
	}
	for start := len(dst) - back; length > 0; {
		n := min(length, len(dst)-start)
		dst, length = append(dst, dst[start:start+n]...), length-n
	}
	return dst
}

// expandPGLZ reads groups of eight items. A bit for each tells a repetition from a plain byte.
func expandPGLZ(dst, src []byte) []byte {
	for control := 1; len(src) > 0 && dst != nil; control >>= 1 {
		if control == 1 {
			control, src = int(src[0])|0x100, src[1:]
		}
		switch {
		case len(src) > 0 && control&1 == 0:
			dst, src = append(dst, src[0]), src[1:]
		case len(src) > 1 && src[0]&15 < 15:
			dst, src = repeat(dst, int(src[0]>>4)<<8|int(src[1]), int(src[0]&15)+3), src[2:]
		case len(src) > 2:
			dst, src = repeat(dst, int(src[0]>>4)<<8|int(src[1]), int(src[2])+18), src[3:]
		default:
			return nil
		}
	}
	return dst
}

// expandLZ4 reads a block, in which plain bytes and repetitions take turns.
func expandLZ4(dst, src []byte) []byte {
	length := func(n int) int {
		for more := n == 15; more && len(src) > 0; src = src[1:] {
			n, more = n+int(src[0]), src[0] == 255
		}
		return n
	}
	for len(src) > 0 && dst != nil {
		lengths := int(src[0])
		src = src[1:]
		n := length(lengths >> 4)
		if n > len(src) || n == len(src)-1 {
			return nil
		}
		if dst, src = append(dst, src[:n]...), src[n:]; len(src) > 0 {
			back := int(order.Uint16(src))
			src = src[2:]
			dst = repeat(dst, back, length(lengths&15)+4)
		}
	}
	return dst
}
