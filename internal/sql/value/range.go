package value

import (
	"cmp"
	"math"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// A range's s is the list of its two bounds, and is empty for the empty range. Its n has a bit for
// each bound's After.

// RangeTypes gives the type of each built-in range's bounds.
var RangeTypes = map[Base]Base{
	"int4range": BaseInt4, "int8range": BaseInt8, "numrange": BaseNumeric,
	"daterange": BaseDate, "tsrange": BaseTimestamp, "tstzrange": BaseTimestampTZ,
}

// EmptyRange is that of any type.
var EmptyRange = Value{kind: KindRange}

// Bound is an end of a range, as a cut between values.
type Bound struct {
	// Value is NULL for a cut before or after all values.
	Value Value
	// After is set for an upper bound that includes the value, and for a lower one that does not.
	After bool
}

// CompareBounds orders cuts, whichever ends they are.
func CompareBounds(a, b Bound) int {
	side := func(b Bound) int { return 2*int(Bool(b.After).n) - 1 }
	switch {
	case a.Value.IsNull() && b.Value.IsNull():
		return cmp.Compare(side(a), side(b))
	case a.Value.IsNull():
		return side(a)
	case b.Value.IsNull():
		return -side(b)
	}
	return cmp.Or(Compare(a.Value, b.Value), cmp.Compare(side(a), side(b)))
}

// Range makes the range between two cuts that are in canonical form. It is empty unless they are in order.
func Range(lower, upper Bound) Value {
	if CompareBounds(lower, upper) >= 0 {
		return EmptyRange
	}
	var scratch [48]byte
	return Value{kind: KindRange, n: Bool(lower.After).n | Bool(upper.After).n<<1, s: string(appendElement(appendElement(scratch[:0], lower.Value), upper.Value))}
}

// Bounds gives those of a range. The empty one has NULL for both.
func (v Value) Bounds() (lower, upper Bound) {
	size, rest := cutVarint(v.s)
	_, second := cutVarint(rest[size:])
	return Bound{decodeCell(rest[:size]), v.n&1 != 0}, Bound{decodeCell(second), v.n&2 != 0}
}

// NewRange is the constructor of a type of range, with brackets such as "[)". A bound may be NULL.
// Without a type, the range is continuous.
func NewRange(t Base, from, to Value, brackets string) (Value, error) {
	lower, upper := Bound{from, !from.IsNull() && brackets[0] == '('}, Bound{to, to.IsNull() || brackets[1] == ']'}
	if !from.IsNull() && !to.IsNull() && Compare(from, to) > 0 {
		return Null, sqlerr.New(dataException, "range lower bound must be less than or equal to range upper bound")
	}
	if CompareBounds(lower, upper) < 0 {
		for _, b := range []*Bound{&lower, &upper} {
			if err := b.canonicalize(RangeTypes[t]); err != nil {
				return Null, err
			}
		}
	}
	return Range(lower, upper), nil
}

// canonicalize puts a cut between integers or dates before a value.
func (b *Bound) canonicalize(t Base) (err error) {
	switch v := &b.Value; {
	case t == "" || !b.After || v.kind != KindInt && (v.kind != KindDate || v.Infinite() != 0):
		return nil
	case t == BaseInt4 && v.n == math.MaxInt32 || v.n == math.MaxInt64:
		return sqlerr.New(sqlerr.NumericValueOutOfRange, "%s out of range", Of(t))
	default:
		v.n, b.After = v.n+1, false
		*v, err = checkRange(*v)
		return err
	}
}

func appendRangeKey(dst []byte, v Value) []byte {
	dst = append(dst, keyPresent)
	if v == EmptyRange {
		return append(dst, 0)
	}
	lower, upper := v.Bounds()
	for _, b := range [...]Bound{lower, upper} {
		if after := byte(Bool(b.After).n); b.Value.IsNull() {
			dst = append(dst, 1+2*after)
		} else {
			dst = append(appendScalarKey(append(dst, 2), b.Value), after)
		}
	}
	return dst
}

func validRange(v Value) bool {
	if v == EmptyRange || v.aux != 0 || countCells(v.s, maxListDepth) != 2 {
		return v == EmptyRange
	}
	lower, upper := v.Bounds()
	return lower.Value.kind <= KindNumeric && upper.Value.kind <= KindNumeric
}

func (s *Style) rangeText(v Value) []byte {
	if v == EmptyRange {
		return []byte("empty")
	}
	lower, upper := v.Bounds()
	text := []byte{"[("[Bool(lower.After || lower.Value.IsNull()).n]}
	text = s.appendField(append(s.appendField(text, lower.Value), ','), upper.Value)
	return append(text, ")]"[Bool(upper.After && !upper.Value.IsNull()).n])
}

func parseRange(t Base, text string, parseBound func(Type, string) (Value, error)) (Value, error) {
	malformed := func() (Value, error) {
		return Null, sqlerr.New(sqlerr.InvalidText, "malformed range literal: %s", Excerpt(text))
	}
	body := trimSpace(text)
	if len(body) == len("empty") && strings.EqualFold(body, "empty") {
		return EmptyRange, nil
	} else if body == "" || body[0] != '[' && body[0] != '(' {
		return malformed()
	}
	from, rest := cutBound(body[1:])
	if !strings.HasPrefix(rest, ",") {
		return malformed()
	}
	to, rest := cutBound(rest[1:])
	if rest != "]" && rest != ")" {
		return malformed()
	}
	bounds := []Value{from, to}
	for i, written := range bounds {
		if !written.IsNull() {
			var err error
			if bounds[i], err = parseBound(Of(RangeTypes[t]), written.s); err != nil {
				return Null, err
			}
		}
	}
	return NewRange(t, bounds[0], bounds[1], body[:1]+rest)
}

// ParseContinuousRange reads a range of a type without a canonical function.
func ParseContinuousRange(bounds Type, text string) (Value, error) {
	return parseRange("", text, func(_ Type, text string) (Value, error) { return Parse(bounds, text) })
}

func cutBound(s string) (bound Value, rest string) { return cutField(s, ",)]") }

// cutField gives the text of a bound or a field without its quotes and escapes, or NULL if nothing is written.
func cutField(s, enders string) (field Value, rest string) {
	var text []byte
	for i, quoted := 0, false; i < len(s); i++ {
		switch c := s[i]; {
		case !quoted && strings.IndexByte(enders, c) >= 0:
			if i > 0 {
				field = Text(string(text))
			}
			return field, s[i:]
		case i+1 < len(s) && (c == '\\' || quoted && c == '"' && s[i+1] == '"'):
			i++
			text = append(text, s[i])
		case c == '"':
			quoted = !quoted
		default:
			text = append(text, c)
		}
	}
	return Null, ""
}
