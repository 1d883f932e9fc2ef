package decode

import (
	"cmp"
	"encoding/binary"
	"errors"
	"strings"
)

var errMalformed = errors.New("the database sent a malformed message")

// reader takes fields off the front of a message. Past the end it gives zeros and sets err, so
// callers check once. pglogrepl's parser allocates for each value, and panics on short input.
type reader struct {
	rest string
	err  error
}

func (r *reader) take(n int) string {
	if n < 0 || n > len(r.rest) {
		r.fail(errMalformed)
		return ""
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

// number reads an unsigned big-endian integer of the given size in bytes.
func (r *reader) number(size int) uint64 {
	var n uint64
	bytes := r.take(size)
	for i := range len(bytes) {
		n = n<<8 | uint64(bytes[i])
	}
	return n
}

func (r *reader) byte() byte { return byte(r.number(1)) }

func (r *reader) name() string {
	name := r.take(strings.IndexByte(r.rest, 0))
	r.take(1)
	return name
}

// fail keeps the first error.
func (r *reader) fail(err error) { r.rest, r.err = "", cmp.Or(r.err, err) }

// The kinds of field in a tuple.
const (
	fieldNull      = 'n'
	fieldUnchanged = 'u'
	fieldText      = 't'
)

func (r *reader) field() (kind byte, text string) {
	if rest := r.rest; len(rest) >= 5 && rest[0] == fieldText {
		if end := 5 + uint64(binary.BigEndian.Uint32([]byte(rest[1:5]))); end <= uint64(len(rest)) {
			r.rest = rest[end:]
			return fieldText, rest[5:end]
		}
	}
	kind = r.byte()
	if kind != fieldNull && kind != fieldUnchanged {
		r.fail(errMalformed)
	}
	return kind, ""
}

// The tags that precede a tuple: the new row, the old key, or the whole old row.
const (
	tupleNew = 'N'
	tupleKey = 'K'
	tupleOld = 'O'
)
