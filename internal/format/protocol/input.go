package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
	"unsafe"
)

// ErrViolation is in the chain of every error that says the other side broke the protocol.
var ErrViolation = errors.New("protocol violation")

// Violation formats an error that wraps ErrViolation.
func Violation(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrViolation, fmt.Sprintf(format, args...))
}

// input reads fields. After the first failure it is empty and every read gives zero, so callers
// check err once, at the end.
type input struct {
	rest []byte
	err  error
	// meter is nil for none.
	meter Meter
}

// reserve reports whether count values of a size may be made.
func (in *input) reserve(count int, size uintptr) bool {
	if in.meter != nil && in.err == nil {
		if in.err = in.meter.Reserve(count * int(size)); in.err != nil {
			in.rest = nil
		}
	}
	return in.err == nil
}

func (in *input) fail(format string, args ...any) {
	if in.err == nil {
		in.err = Violation(format, args...)
	}
	in.rest = nil
}

func (in *input) take(n uint64) []byte {
	if n > uint64(len(in.rest)) {
		in.fail("the message is cut short")
		return nil
	}
	taken := in.rest[:n]
	in.rest = in.rest[n:]
	return taken
}

func (in *input) byte() byte {
	if b := in.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (in *input) fixed64() uint64 {
	if b := in.take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

func (in *input) uint() uint64 {
	n, size := binary.Uvarint(in.rest)
	if size <= 0 {
		in.fail("a number is cut short or too long")
		return 0
	}
	in.rest = in.rest[size:]
	return n
}

func (in *input) int() int64 {
	n := in.uint()
	return int64(n>>1) ^ -int64(n&1)
}

func (in *input) upTo(limit uint64) uint64 {
	n := in.uint()
	if n > limit {
		in.fail("the number %d is out of range", n)
		return 0
	}
	return n
}

func (in *input) uint32() uint32 { return uint32(in.upTo(math.MaxUint32)) }

func (in *input) place() int { return int(in.upTo(math.MaxInt32)) }

// count reads the length of a list. Each element takes a byte at least, which bounds what a
// message can make its reader allocate.
func (in *input) count() int { return int(in.upTo(uint64(len(in.rest)))) }

func (in *input) string() string { return string(in.take(in.uint())) }

func (in *input) duration() time.Duration {
	return time.Duration(in.upTo(uint64(math.MaxInt64/time.Millisecond))) * time.Millisecond
}

func (in *input) error() *Error {
	return &Error{Code: in.string(), Message: in.string(), RetryAfter: in.duration()}
}

func (in *input) cell() Cell {
	n := in.uint()
	if n == 0 {
		return Cell{Null: true}
	}
	return Cell{Text: string(in.take(n - 1))}
}

// row reads cells that share one string, which no other row keeps alive.
func (in *input) row() Row {
	count := in.count()
	cells := input{rest: in.rest}
	for range count {
		in.take(max(in.uint(), 1) - 1)
	}
	if !in.reserve(count, unsafe.Sizeof(Cell{})) {
		return nil
	}
	cells.rest = cells.rest[:len(cells.rest)-len(in.rest)]
	text, row := string(cells.rest), make(Row, count)
	for i := range row {
		n := cells.uint()
		start := len(text) - len(cells.rest)
		size := len(cells.take(max(n, 1) - 1))
		row[i] = Cell{Text: text[start : start+size], Null: n == 0}
	}
	return row
}
