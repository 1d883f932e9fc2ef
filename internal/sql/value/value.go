// Package value holds SQL values, their types, their order and their encodings.
//
// A Value describes itself: it can be compared, hashed, stored and printed without its Type.
// So the store, the windows and the wire know nothing of types or collations.
package value

import (
	"math"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Kind is a value's representation. The numbers are stored on disk.
type Kind uint8

// The kinds, in three groups by the fields of Value that they use.
const (
	KindNull Kind = iota

	// These use n alone.
	KindBool
	KindInt         // smallint, integer and bigint
	KindFloat4      // the bits of a float64 that holds a float32
	KindFloat8      // the bits of a float64
	KindDate        // days since 2000-01-01
	KindTime        // microseconds since midnight
	KindTimestamp   // microseconds since 2000-01-01
	KindTimestampTZ // microseconds since 2000-01-01 UTC
	KindUnchanged   // in a logged update, a column that keeps its old value

	// These use s alone.
	KindText   // text, varchar, name, enums and the types that are held as they are printed
	KindChar   // character(n): trailing spaces do not count in comparisons
	KindCIText // case does not count in comparisons
	KindBytes
	KindUUID   // 16 bytes
	KindJSON   // the text as it was given
	KindJSONB  // the normalised text
	KindFailed // an error that is raised only if the value is read

	// These may use every field.
	KindNumeric
	KindInterval
	KindArray
	KindRecord
	KindLocalCIText // citext under the Folding in aux
	KindRange       // these two are only computed: tables hold their text
	KindMultirange
)

// Value is one immutable SQL value. The zero Value is NULL.
//
// The == operator tests for the same representation, which is stricter than SQL's equality:
// the numerics 1.0 and 1.00 differ under ==, and Compare finds them equal.
type Value struct {
	kind Kind
	aux  int32
	n    int64
	s    string
}

// MaxBytes bounds a value that is computed rather than given, so that a short query cannot ask for
// much memory. No result may be larger anyway.
const MaxBytes = 16 << 20

// ErrTooLarge is the error for a computed value beyond MaxBytes.
var ErrTooLarge = sqlerr.New(sqlerr.ProgramLimitExceeded, "a computed value exceeds the limit of 16 MiB")

// Values that need no constructor.
var (
	Null      = Value{}
	True      = Value{kind: KindBool, n: 1}
	False     = Value{kind: KindBool}
	Unchanged = Value{kind: KindUnchanged}
)

// Bool makes a boolean.
func Bool(b bool) Value {
	if b {
		return True
	}
	return False
}

// Int makes an integer of any width.
func Int(n int64) Value { return Value{kind: KindInt, n: n} }

// Float8 makes a double precision number.
func Float8(f float64) Value { return Value{kind: KindFloat8, n: int64(math.Float64bits(f))} }

// Text makes a string.
func Text(s string) Value { return Value{kind: KindText, s: s} }

// Float4 makes a real number.
func Float4(f float32) Value { return Value{kind: KindFloat4, n: int64(math.Float64bits(float64(f)))} }

// Char makes a character(n) string, which the caller has padded.
func Char(s string) Value { return Value{kind: KindChar, s: s} }

// CIText makes a string whose case does not count.
func CIText(s string) Value { return Value{kind: KindCIText, s: s} }

// Bytes makes a bytea.
func Bytes(s string) Value { return Value{kind: KindBytes, s: s} }

// UUID makes a uuid.
func UUID(id [16]byte) Value { return Value{kind: KindUUID, s: string(id[:])} }

// Size is about the number of bytes that the value takes, for budgets.
func (v Value) Size() int { return 8 + len(v.s) }

// textBytes is len(v.s) with the zeros that a numeric has only in its text, up to 16,383 of them. A
// list counts those, so that printing it is bounded too.
func (v Value) textBytes() int {
	if v.kind == KindNumeric {
		return max(len(v.s), v.Scale())
	}
	return len(v.s)
}

// Clone gives the value in memory of its own, so that it keeps no row alive.
func (v Value) Clone() Value {
	v.s = strings.Clone(v.s)
	return v
}

// raisedMark ends no message, since no text has a NUL.
const raisedMark = "\x00"

// Failed defers an error. A constant that is computed ahead of time must not fail a query that
// would never have evaluated it.
func Failed(err error) Value {
	e := sqlerr.From(err)
	v := Value{kind: KindFailed, s: string(e.Code) + e.Message}
	if e.Raised { // The text is all that a row keeps of it.
		v.s += raisedMark
	}
	return v
}

// Err is the error that Failed deferred, or nil for any other value.
func (v Value) Err() error {
	if v.kind != KindFailed {
		return nil
	}
	message, raised := strings.CutSuffix(v.s[5:], raisedMark)
	return &sqlerr.Error{Code: sqlerr.Code(v.s[:5]), Message: message, Raised: raised}
}

// Kind is the value's representation.
func (v Value) Kind() Kind { return v.kind }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.kind == KindNull }

// IsTrue reports whether v is the boolean true. NULL is not.
func (v Value) IsTrue() bool { return v.kind == KindBool && v.n != 0 }

// Int is the number of an integer, date, time or timestamp.
func (v Value) Int() int64 { return v.n }

// Float is the number of a float of either width.
func (v Value) Float() float64 { return math.Float64frombits(uint64(v.n)) }

// Str is the content of a string, of bytes or of JSON.
func (v Value) Str() string { return v.s }

// BeyondRange is a timestamp for comparisons only, between the infinity of a sign and all finite ones.
func BeyondRange(kind Kind, sign int) Value {
	v := Infinity(kind, sign)
	v.n -= int64(sign)
	return v
}
