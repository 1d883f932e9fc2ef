package value

import (
	"fmt"
	"slices"
	"strconv"
)

func (s *Style) appendInterval(dst []byte, v Value) []byte {
	if sign := v.Infinite(); sign != 0 {
		return appendInfinity(dst, sign)
	}
	switch span := v.Span(); s.Intervals {
	case VerboseIntervals:
		return appendVerboseSpan(dst, span)
	case StandardIntervals:
		return appendStandardSpan(dst, span)
	case ISOIntervals:
		return appendISOSpan(dst, span)
	default:
		return appendSpan(dst, span)
	}
}

func appendSpan(dst []byte, span Span) []byte {
	start, afterNegative := len(dst), false
	for i, n := range [...]int32{span.Months / 12, span.Months % 12, span.Days} {
		if n == 0 {
			continue
		}
		if afterNegative && n > 0 {
			dst = append(dst, '+')
		}
		dst = append(strconv.AppendInt(dst, int64(n), 10), [...]string{" year", " mon", " day"}[i]...)
		if n != 1 {
			dst = append(dst, 's')
		}
		dst, afterNegative = append(dst, ' '), n < 0
	}
	switch {
	case span.Micros == 0 && len(dst) > start:
		return dst[:len(dst)-1]
	case span.Micros < 0:
		return appendClock(append(dst, '-'), -uint64(span.Micros))
	case afterNegative:
		dst = append(dst, '+')
	}
	return appendClock(dst, uint64(span.Micros))
}

// fields gives years, months, days, hours, minutes, and the seconds in microseconds.
func (s Span) fields() []int64 {
	return []int64{int64(s.Months / 12), int64(s.Months % 12), int64(s.Days), s.Micros / Hour, s.Micros % Hour / Minute, s.Micros % Minute}
}

const secondsField = 5

func appendField(dst []byte, field int, n int64) []byte {
	if field != secondsField {
		return strconv.AppendInt(dst, n, 10)
	}
	if n < 0 {
		dst, n = append(dst, '-'), -n
	}
	return appendFraction(strconv.AppendInt(dst, n/Second, 10), uint64(n%Second))
}

func appendISOSpan(dst []byte, span Span) []byte {
	if span == (Span{}) {
		return append(dst, "PT0S"...)
	}
	dst = append(dst, 'P')
	for i, n := range span.fields() {
		if i == 3 && span.Micros != 0 {
			dst = append(dst, 'T')
		}
		if n != 0 {
			dst = append(appendField(dst, i, n), "YMDHMS"[i])
		}
	}
	return dst
}

// appendVerboseSpan writes each field relative to the sign of the first, which becomes "ago".
func appendVerboseSpan(dst []byte, span Span) []byte {
	dst = append(dst, '@')
	var sign int64
	for i, n := range span.fields() {
		if n == 0 {
			continue
		}
		if sign == 0 {
			sign = n>>63 | 1
		}
		dst = append(appendField(append(dst, ' '), i, n*sign), [...]string{" year", " mon", " day", " hour", " min", " sec"}[i]...)
		if i == secondsField && max(n, -n) != Second || i != secondsField && n*sign != 1 {
			dst = append(dst, 's')
		}
	}
	return append(dst, [...]string{" ago", " 0", ""}[sign+1]...)
}

// appendStandardSpan gives each part its own sign if the standard cannot express the span.
func appendStandardSpan(dst []byte, span Span) []byte {
	f := span.fields()
	negative, positive := slices.Min(f) < 0, slices.Max(f) > 0
	for i, n := range f {
		f[i] = max(n, -n)
	}
	months := fmt.Sprintf("%d-%d", f[0], f[1])
	clock := appendFraction(fmt.Appendf(nil, "%d:%02d:%02d", f[3], f[4], f[5]/Second), uint64(f[5]%Second))
	sign := func(n int64) byte { return "+-"[n>>63&1] }
	if negative && positive || span.Months != 0 && (span.Days != 0 || span.Micros != 0) {
		return fmt.Appendf(dst, "%c%s %c%d %c%s", sign(int64(span.Months)), months, sign(int64(span.Days)), f[2], sign(span.Micros), clock)
	}
	if negative {
		dst = append(dst, '-')
	}
	switch {
	case span.Months != 0:
		return append(dst, months...)
	case span.Days != 0:
		return fmt.Appendf(dst, "%d %s", f[2], clock)
	case span.Micros != 0:
		return append(dst, clock...)
	default:
		return append(dst, '0')
	}
}
