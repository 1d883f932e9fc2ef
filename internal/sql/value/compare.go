package value

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// Compare orders two values of one kind as PostgreSQL does, with text in byte order. It gives
// -1, 0 or 1. NULL equals NULL and follows everything else.
func Compare(a, b Value) int {
	if a.kind != b.kind {
		return cmp.Compare(a.kind-1, b.kind-1)
	}
	switch a.kind {
	case KindNull, KindBool, KindInt, KindDate, KindTime, KindTimestamp, KindTimestampTZ, KindUnchanged:
		return cmp.Compare(a.n, b.n)
	case KindText, KindBytes, KindUUID, KindJSON, KindFailed:
		return strings.Compare(a.s, b.s)
	case KindFloat4, KindFloat8:
		return cmp.Compare(orderedFloat(a), orderedFloat(b))
	case KindChar:
		return strings.Compare(strings.TrimRight(a.s, " "), strings.TrimRight(b.s, " "))
	case KindNumeric:
		if a.s != "" || b.s != "" {
			break
		}
		if a.aux == b.aux {
			return cmp.Compare(a.n, b.n)
		}
		scale := max(a.Scale(), b.Scale())
		x, xFits := a.SmallAt(scale)
		if y, yFits := b.SmallAt(scale); xFits && yFits {
			return cmp.Compare(x, y)
		}
	}
	return compareKeys(a, b)
}

func compareKeys(a, b Value) int {
	if a == b {
		return 0
	}
	var left, right [64]byte
	return bytes.Compare(AppendKey(left[:0], a), AppendKey(right[:0], b))
}

// orderedFloat orders floats as PostgreSQL does: the zeros are equal, and NaN is greatest.
func orderedFloat(v Value) uint64 {
	switch f := v.Float(); {
	case math.IsNaN(f):
		return math.MaxUint64 - 1
	case f < 0:
		return ^uint64(v.n)
	default:
		return uint64(v.n) | 1<<63
	}
}

// The first byte of a key is never keyEnd, which closes a list, and is keyNull only for NULL.
const (
	keyEnd     = 0x00
	keyPresent = 0x01
	keyNull    = 0xff
)

// AppendKey appends bytes that order as Compare does for values of one kind, and are equal exactly
// if Compare gives 0. No key is a prefix of another, so keys can be concatenated, and inverted to
// descend.
func AppendKey(dst []byte, v Value) []byte {
	if v.kind == KindJSONB || v.kind == KindArray || v.kind == KindRecord || v.kind >= KindRange {
		// Passing dst into the recursion would move every caller's scratch buffer to the heap.
		return append(dst, appendNestedKey(make([]byte, 0, len(v.s)+8), v)...)
	}
	return appendScalarKey(dst, v)
}

func appendScalarKey(dst []byte, v Value) []byte {
	switch v.kind {
	case KindNull:
		return append(dst, keyNull)
	case KindBool, KindInt, KindDate, KindTime, KindTimestamp, KindTimestampTZ, KindUnchanged:
		return appendIntKey(dst, v.n)
	case KindText, KindJSON:
		return append(append(append(dst, keyPresent), v.s...), keyEnd)
	case KindFloat4, KindFloat8:
		return binary.BigEndian.AppendUint64(append(dst, keyPresent), orderedFloat(v))
	case KindChar:
		return append(append(append(dst, keyPresent), strings.TrimRight(v.s, " ")...), keyEnd)
	case KindCIText:
		dst = append(dst, keyPresent)
		for _, r := range v.s {
			dst = utf8.AppendRune(dst, unicode.ToLower(r))
		}
		return append(dst, keyEnd)
	case KindLocalCIText:
		return append(append(append(dst, keyPresent), v.Folded()...), keyEnd)
	case KindUUID:
		return append(append(dst, keyPresent), v.s...)
	case KindNumeric:
		return appendNumericKey(dst, v)
	case KindInterval:
		days, micros := v.Span().flatten()
		return appendIntKey(appendIntKey(dst, days), micros)
	default:
		return appendBytesKey(dst, v.s)
	}
}

// appendIntKey gives 0 to 236 one byte. Other numbers get a byte that tells their sign and length.
func appendIntKey(dst []byte, n int64) []byte {
	const zero, largestSmall = 9, 236
	if 0 <= n && n <= largestSmall {
		return append(dst, byte(zero+n))
	}
	size := max(1, (bits.Len64(uint64(n^n>>63))+7)/8)
	tag := zero + largestSmall + size
	if n < 0 {
		tag = zero - size
	}
	var digits [8]byte
	binary.BigEndian.PutUint64(digits[:], uint64(n))
	return append(append(dst, byte(tag)), digits[8-size:]...)
}

// appendBytesKey writes the bytes 0 and 1 as two bytes each, which frees 0 to end the key.
func appendBytesKey(dst []byte, s string) []byte {
	dst = append(dst, keyPresent)
	for i := range len(s) {
		if s[i] <= 1 {
			dst = append(dst, 1, s[i]+1)
		} else {
			dst = append(dst, s[i])
		}
	}
	return append(dst, keyEnd)
}

func appendNestedKey(key []byte, v Value) []byte {
	switch {
	case v.kind == KindJSONB:
		return AppendJSONBKey(key, v, Text)
	case v.kind == KindRange:
		return appendRangeKey(key, v)
	case v.kind != KindArray && v.kind != KindRecord && v.kind != KindMultirange:
		return appendScalarKey(key, v)
	}
	key = append(key, keyPresent)
	for element := range v.All() {
		key = appendNestedKey(key, element)
	}
	key = append(key, keyEnd)
	if v.kind != KindArray {
		return key
	}
	dimensions := v.Dimensions()
	key = append(key, byte(len(dimensions)))
	for _, d := range dimensions {
		key = appendIntKey(key, int64(d.Length))
	}
	for _, d := range dimensions {
		key = appendIntKey(key, int64(d.Lower))
	}
	return key
}

// Hash mixes v into seed. Values for which Compare gives 0 hash alike, in every process.
func Hash(seed uint64, v Value) uint64 {
	var digest uint64
	switch v.kind {
	case KindNull:
		digest = 0x6a09e667f3bcc908
	case KindBool, KindInt, KindDate, KindTime, KindTimestamp, KindTimestampTZ:
		digest = uint64(v.n)
	case KindText, KindBytes, KindUUID:
		digest = xxhash.Sum64String(v.s)
	default:
		var scratch [64]byte
		digest = xxhash.Sum64(AppendKey(scratch[:0], v))
	}
	h := bits.RotateLeft64(seed*0x9e3779b97f4a7c15, 29) + digest + 0x632be59bd9b4e019
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

// Rank digests a value so that a < b implies Rank(a) <= Rank(b), and equal values have equal ranks.
func Rank(v Value) uint64 {
	var prefix [8]byte
	switch v.kind {
	case KindNull:
		return math.MaxUint64
	case KindBool, KindInt, KindDate, KindTime, KindTimestamp, KindTimestampTZ:
		return uint64(v.n) ^ 1<<63
	case KindFloat4, KindFloat8:
		return orderedFloat(v)
	case KindText, KindBytes, KindUUID:
		copy(prefix[:], v.s)
	default:
		var scratch [64]byte
		copy(prefix[:], AppendKey(scratch[:0], v))
	}
	return binary.BigEndian.Uint64(prefix[:])
}
