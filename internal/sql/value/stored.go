package value

import (
	"crypto/sha256"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Stored reads what PostgreSQL printed for a value that it holds. That needs no modifier applied, and
// includes a few values that its own input functions refuse.
//
// Any other text that Parse refuses gives a value of KindFailed, so that its row can still be kept, found
// and deleted. Two of those are equal only if their texts are, and they show nothing of the text.
func Stored(t Type, text string) Value {
	if v, ok := storedPlainly(&t, text); ok {
		return v
	}
	if t.ReadAtUse() {
		t = Of(BaseText)
	}
	v, err := ParseStored(t.Unmodified(), text)
	if err != nil {
		return Failed(sqlerr.Unsupported("the stored value with the digest %x", sha256.Sum256([]byte(text))))
	}
	return v
}

// storedPlainly is a short cut for the commonest types. The general way to their parsers takes longer than they do.
func storedPlainly(t *Type, text string) (v Value, ok bool) {
	if t.Array {
		return Null, false
	}
	var err error
	switch t.Base {
	case BaseText, BaseVarchar:
		v, err = Text(text), CheckText(text)
	case BaseBool:
		v, err = parseBool(text)
	case BaseInt4:
		v, err = parseInt(*t, text, 32)
	case BaseInt8:
		v, err = parseInt(*t, text, 64)
	case BaseFloat8:
		v, err = parseFloat(*t, text, 64)
	case BaseNumeric:
		v, err = parseNumeric(text)
	case BaseUUID:
		v, err = parseUUID(text)
	case BaseDate:
		return parseCanonicalMoment(KindDate, text)
	case BaseTimestamp:
		return parseCanonicalMoment(KindTimestamp, text)
	case BaseTimestampTZ:
		return parseCanonicalMoment(KindTimestampTZ, text)
	default:
		return Null, false
	}
	return v, err == nil
}

// The least interval has no positive twin, and the last microseconds of time round up to beyond it.
const (
	leastClock, nearlyLeastClock = "-2562047788:00:54.775808", "-2562047788:00:54.775807"
	endOfTime                    = "294277-01-01 00:00:00"
)

// ParseStored gives the value that plans compute with, from what PostgreSQL printed.
func ParseStored(t Type, text string) (Value, error) {
	asPrinted := t.Base.HeldAsPrinted() || t.Base == BaseOpaque
	if asPrinted && !t.Array {
		return Text(text), CheckText(text)
	}
	v, err := Parse(t, text)
	switch {
	case err == nil && !asPrinted:
	case t.Array:
		if texts, textErr := Parse(Type{Base: BaseText, Array: true}, text); textErr == nil {
			return texts.MapElements(func(element Value) (Value, error) { return ParseStored(t.Element(), element.s) })
		}
	case t.Kind() == KindRange:
		return parseRange(t.Base, text, ParseStored)
	case t.Kind() == KindMultirange:
		return parseMultirange(t.Base, text, ParseStored)
	case t.Base == BaseInterval && strings.HasSuffix(text, leastClock):
		if v, err = Parse(t, strings.TrimSuffix(text, leastClock)+nearlyLeastClock); err == nil {
			var sum SpanSum
			sum.Add(v.Span(), 1)
			sum.Add(Span{Micros: -1}, 1)
			return sum.Interval()
		}
	case t.Base == BaseTimestamp && text == endOfTime, t.Base == BaseTimestampTZ && text == endOfTime+"+00":
		return Value{kind: t.Kind(), n: endOfTimestamps * Day}, nil
	}
	return v, err
}
