package value

import (
	"cmp"
	"strings"
	"unicode"
)

// Unicode is ten times the version of Unicode that a library has. Zero stands for that of Go's tables.
type Unicode uint8

// Has reports whether u is a version or a later one.
func (u Unicode) Has(version Unicode) bool { return cmp.Or(u, 150) >= version }

// goUnicode is the last version that added a pair of cases which Go has.
const goUnicode Unicode = 140

// casePairs lists the pairs of cases that came after Unicode 10.
var casePairs = []struct {
	since               Unicode
	upper, lower, count rune
}{
	{110, 0x1c90, 0x10d0, 43}, {110, 0x1cbd, 0x10fd, 3}, {110, 0xa7b8, 0xa7b9, 1}, {110, 0x16e40, 0x16e60, 32},
	{120, 0xa7ba, 0xa7bb, 1}, {120, 0xa7bc, 0xa7bd, 1}, {120, 0xa7be, 0xa7bf, 1}, {120, 0xa7c2, 0xa7c3, 1},
	{120, 0xa7c4, 0xa794, 1}, {120, 0xa7c5, 0x282, 1}, {120, 0xa7c6, 0x1d8e, 1},
	{130, 0xa7c7, 0xa7c8, 1}, {130, 0xa7c9, 0xa7ca, 1}, {130, 0xa7f5, 0xa7f6, 1},
	{140, 0x2c2f, 0x2c5f, 1}, {140, 0xa7c0, 0xa7c1, 1}, {140, 0xa7d0, 0xa7d1, 1}, {140, 0xa7d6, 0xa7d7, 1}, {140, 0xa7d8, 0xa7d9, 1},
	{140, 0x10570, 0x10597, 11}, {140, 0x1057c, 0x105a3, 15}, {140, 0x1058c, 0x105b3, 7}, {140, 0x10594, 0x105bb, 2},
	{160, 0x1c89, 0x1c8a, 1}, {160, 0xa7cb, 0x264, 1}, {160, 0xa7cc, 0xa7cd, 1}, {160, 0xa7da, 0xa7db, 1}, {160, 0xa7dc, 0x19b, 1},
	{160, 0x10d50, 0x10d70, 22},
	{170, 0xa7ce, 0xa7cf, 1}, {170, 0xa7d2, 0xa7d3, 1}, {170, 0xa7d4, 0xa7d5, 1}, {170, 0x16ea0, 0x16ebb, 25},
}

// OwnCase gives a character in unicode.UpperCase or unicode.LowerCase, if that is another under u than in Go's tables.
func (u Unicode) OwnCase(to int, r rune) (_ rune, differs bool) {
	if u == 0 || r <= unicode.MaxLatin1 {
		return r, false
	}
	for _, pair := range casePairs {
		from, other := pair.lower, pair.upper
		if to == unicode.LowerCase {
			from, other = other, from
		}
		if from <= r && r < from+pair.count {
			if pair.since > u {
				return r, pair.since <= goUnicode
			}
			return other + r - from, pair.since > goUnicode
		}
	}
	return r, false
}

// Convert changes the case of a text. It leaves to convert, which uses Go's tables, all that those have right.
func (u Unicode) Convert(to int, s string, convert func(string) string) string {
	if u == 0 {
		return convert(s)
	}
	if u > goUnicode {
		return u.convertNewer(to, s, convert)
	}
	var out strings.Builder
	start := 0
	for i, r := range s {
		if _, differs := u.OwnCase(to, r); differs {
			out.WriteString(convert(s[start:i]) + string(r))
			start = i + len(string(r))
		}
	}
	return out.String() + convert(s[start:])
}

// convertNewer has a letter that no conversion changes stand in for each one that Go lacks. That it has
// a case decides whether a sigma beside it is final.
func (u Unicode) convertNewer(to int, s string, convert func(string) string) string {
	const standIn = 'ĸ'
	var held []rune
	converted := convert(strings.Map(func(r rune) rune {
		own, differs := u.OwnCase(to, r)
		if _, otherWay := u.OwnCase(unicode.UpperCase+unicode.LowerCase-to, r); !differs && !otherWay && r != standIn {
			return r
		}
		held = append(held, own)
		return standIn
	}, s))
	return strings.Map(func(r rune) rune {
		if r == standIn {
			r, held = held[0], held[1:]
		}
		return r
	}, converted)
}
