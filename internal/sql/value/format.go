package value

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"strconv"
)

// AppendText writes a value in the Plain style.
func AppendText(dst []byte, v Value) []byte { return Plain.AppendText(dst, v) }

// AppendText is PostgreSQL's output function. It appends nothing for NULL.
func (s *Style) AppendText(dst []byte, v Value) []byte {
	switch v.kind {
	case KindInt:
		return strconv.AppendInt(dst, v.n, 10)
	case KindBool:
		return append(dst, "ft"[v.n&1])
	case KindFloat4:
		return s.appendFloat(dst, v.Float(), 32)
	case KindFloat8:
		return s.appendFloat(dst, v.Float(), 64)
	case KindNumeric:
		return appendNumeric(dst, v)
	case KindDate, KindTimestamp, KindTimestampTZ:
		return s.appendMoment(dst, v)
	case KindTime:
		return appendClock(dst, uint64(v.n))
	case KindInterval:
		return s.appendInterval(dst, v)
	case KindBytes:
		if s.EscapedBytes {
			return appendEscaped(dst, v.s)
		}
		return appendHex(append(dst, `\x`...), v.s)
	case KindUUID:
		dst = appendHex(dst, v.s[:4])
		for i := 4; i < 12; i += 2 {
			dst = appendHex(append(dst, '-'), v.s[i:i+2])
		}
		return appendHex(dst, v.s[12:])
	case KindArray:
		return append(dst, s.arrayText(v)...)
	case KindRecord:
		return append(dst, s.recordText(v)...)
	case KindMultirange:
		return append(dst, s.multirangeText(v)...)
	case KindRange:
		return append(dst, s.rangeText(v)...)
	default:
		return append(dst, v.s...)
	}
}

// String is the value's Text in the Plain style.
func (v Value) String() string { return Plain.Text(v) }

// Text is a value's text, or "NULL".
func (s *Style) Text(v Value) string {
	switch v.kind {
	case KindNull:
		return "NULL"
	case KindText, KindChar, KindCIText, KindLocalCIText, KindJSON, KindJSONB:
		return v.s
	}
	var scratch [64]byte
	return string(s.AppendText(scratch[:0], v))
}

func appendHex(dst []byte, s string) []byte {
	const digits = "0123456789abcdef"
	for i := range len(s) {
		dst = append(dst, digits[s[i]>>4], digits[s[i]&15])
	}
	return dst
}

func appendEscaped(dst []byte, s string) []byte {
	for i := range len(s) {
		switch c := s[i]; {
		case c == '\\':
			dst = append(dst, c, c)
		case c < ' ' || c > '~':
			dst = append(dst, '\\', '0'+c>>6, '0'+c>>3&7, '0'+c&7)
		default:
			dst = append(dst, c)
		}
	}
	return dst
}

func (s *Style) appendFloat(dst []byte, f float64, width int) []byte {
	smallest, largest, exactBelow, sure := 1e-4, 1e15, float64(1<<53), 15
	if width == 32 {
		smallest, largest, exactBelow, sure = float64(float32(1e-4)), 1e6, 1<<24, 6
	}
	switch size := math.Abs(f); {
	case math.IsNaN(f):
		return append(dst, "NaN"...)
	case math.IsInf(f, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(f, -1):
		return append(dst, "-Infinity"...)
	case s.RoundedFloats:
		return fmt.Appendf(dst, "%.*g", max(sure+s.ExtraDigits, 1), f)
	case f == 0 || smallest <= size && size < largest:
		return appendShortest(dst, f, 'f', width)
	case size < exactBelow:
		return appendShortest(dst, f, 'e', width)
	default:
		return append(dst, largeFloatText(f, width)...)
	}
}

// appendShortest gives the even one of two shortest texts that are equally near. For a power of two, Go may give the other.
func appendShortest(dst []byte, f float64, format byte, width int) []byte {
	start := len(dst)
	dst = strconv.AppendFloat(dst, f, format, -1, width)
	if math.Float64bits(f)<<12 != 0 {
		return dst
	}
	digits, _, _ := bytes.Cut(dst[start:], []byte("e"))
	_, decimals, _ := bytes.Cut(digits, []byte("."))
	rounded := strconv.FormatFloat(f, format, len(decimals), width)
	if back, _ := readFloat(rounded, width); back == f {
		return append(dst[:start], rounded...)
	}
	return dst
}

// largeFloatText is the shortest text that is strictly nearer to f than to its neighbours. Go also
// accepts one that lies midway, such as 1e+23, and PostgreSQL does not.
func largeFloatText(f float64, width int) string {
	text := strconv.FormatFloat(f, 'e', -1, width)
	for precision := 0; ; precision++ {
		if exact, ok := new(big.Rat).SetString(text); ok && roundsTo(exact, f, width) {
			return text
		}
		text = strconv.FormatFloat(f, 'e', precision, width)
	}
}

// roundsTo reports whether an integer and all numbers very near it round to f.
func roundsTo(exact *big.Rat, f float64, width int) bool {
	for _, nudge := range []int64{-1, 1} {
		near := new(big.Rat).Add(exact, big.NewRat(nudge, 8))
		rounded, _ := near.Float64()
		if width == 32 {
			narrow, _ := near.Float32()
			rounded = float64(narrow)
		}
		if rounded != f {
			return false
		}
	}
	return true
}
