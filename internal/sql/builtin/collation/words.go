package collation

import (
	"cmp"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/fanlight/fanlight/internal/sql/value"
)

//go:generate go run ages_generate.go

// agesText lists the letters, marks and digits that came after Unicode 10. A line has a range, its
// version, and an old character that has the same part in a word.
//
//go:embed ages.txt
var agesText string

// change is a range of characters whose part in a word is that of another before a version, and from it on.
// Zero stands for the character itself.
type change struct {
	first, last   rune
	since         value.Unicode
	before, after rune
}

const (
	unassigned, mark, alphabeticMark = '\u0378', '\u0301', '\u093f'
	modifierLetter, letterlikeSign   = '\u02bb', '\u02c2'
)

// reclassed lists the older characters whose part has changed.
var reclassed = []change{
	{0xb8, 0xb8, 170, 0, letterlikeSign}, {0x2e5, 0x2eb, 130, unassigned, 0}, {0x363, 0x36f, 160, 0, alphabeticMark},
	{0x55a, 0x55a, 130, unassigned, 0}, {0x55b, 0x55c, 110, unassigned, 0}, {0x55e, 0x55e, 110, unassigned, 0}, {0x55f, 0x55f, 130, unassigned, 0}, {0x58a, 0x58a, 130, unassigned, 0},
	{0xc04, 0xc04, 150, mark, 0}, {0xf82, 0xf83, 150, mark, 0}, {0x10fc, 0x10fc, 150, modifierLetter, 0}, {0x1cf2, 0x1cf3, 120, alphabeticMark, 0},
	{0x1dd3, 0x1de6, 160, 0, alphabeticMark}, {0xa708, 0xa716, 130, unassigned, 0}, {0xa7f2, 0xa7f4, 150, modifierLetter, 0},
	{0xab69, 0xab69, 150, modifierLetter, 0}, {0x11080, 0x11081, 150, mark, 0}, {0x111c9, 0x111c9, 110, unassigned, 0}, {0x16fe3, 0x16fe3, 140, modifierLetter, 0x65e5},
	{0x1f3fb, 0x1f3ff, 110, unassigned, 0},
}

var added = sync.OnceValue(func() (all []change) {
	for line := range strings.Lines(agesText) {
		c := change{before: unassigned}
		_, _ = fmt.Sscanf(line, "%x %x %d %x", &c.first, &c.last, &c.since, &c.after) // The tests read the same bytes.
		all = append(all, c)
	}
	return all
})

func findChange(list []change, r rune) (change, bool) {
	i, _ := slices.BinarySearchFunc(list, r, func(c change, r rune) int { return int(c.last - r) })
	if i == len(list) || r < list[i].first {
		return change{}, false
	}
	return list[i], true
}

// alike gives a character that has, by Go's tables, the part in a word that r has in the library.
func (l Letters) alike(r rune) rune {
	switch {
	case r == '@' && strings.Contains(string(l), atIsLetter):
		return letterlikeSign
	case strings.ContainsRune(":\ufe55\uff1a", r) && strings.Contains(string(l), colonEndsWords):
		return unassigned
	case r <= unicode.MaxASCII:
		return r
	case r >= '０' && r <= '９' && l.rules() == Full && !l.unicode().Has(120):
		return unassigned
	}
	c, changed := findChange(added(), r)
	if later, again := findChange(reclassed, r); again && (!changed || l.unicode().Has(c.since)) {
		c = later
	}
	if l.unicode().Has(c.since) {
		return cmp.Or(c.after, r)
	}
	return cmp.Or(c.before, r)
}

// isAlphanumeric reports whether a character continues a word outside ICU.
func (l Letters) isAlphanumeric(r rune) bool {
	r = l.alike(r)
	return unicode.In(r, unicode.L, unicode.Nl, unicode.Other_Alphabetic) || unicode.IsDigit(r) && (l.rules() != Builtin || r <= unicode.MaxASCII)
}

// letterlike lists the signs that Unicode's rules for words take for letters.
var letterlike = &unicode.RangeTable{R16: []unicode.Range16{
	{0x2c2, 0x2c5, 1}, {0x2d2, 0x2d7, 1}, {0x2de, 0x2df, 1}, {0x2e5, 0x2ff, 1}, {0x55a, 0x55c, 1}, {0x55e, 0x55e, 1}, {0x58a, 0x58a, 1},
	{0x5f3, 0x5f3, 1}, {0x109e, 0x109f, 1}, {0x19de, 0x19df, 1}, {0x1aa0, 0x1aad, 1}, {0xa708, 0xa716, 1}, {0xa720, 0xa721, 1},
	{0xa789, 0xa78a, 1}, {0xaa77, 0xaa79, 1}, {0xaade, 0xaadf, 1}, {0xab5b, 0xab5b, 1},
}, R32: []unicode.Range32{{0x1173a, 0x1173b, 1}, {0x1173f, 0x1173f, 1}}}

// isWordLetter leaves out the scripts that make words of their own beside Latin letters.
func isWordLetter(r rune) bool {
	if r <= unicode.MaxLatin1 {
		return unicode.IsLetter(r)
	}
	apart := unicode.In(r, unicode.Ideographic, unicode.Han, unicode.Hiragana, unicode.Katakana) || r >= '가' && r <= '힣' || strings.ContainsRune("〱〲〳〴〵ーｰ", r)
	return !apart && !attaches(r) && unicode.In(r, unicode.L, unicode.Nl, unicode.Other_Alphabetic, letterlike)
}

func isWordDigit(r rune) bool { return unicode.IsDigit(r) || r == '\u066b' || r == '\u19da' }

func isConnector(r rune) bool { return unicode.Is(unicode.Pc, r) || r == '\u202f' }

// attaches matches the characters that belong to the one before them.
func attaches(r rune) bool {
	return unicode.In(r, unicode.M, unicode.Cf) && r != '\u200b' || r == '\uff9e' || r == '\uff9f' || r >= 0x1f3fb && r <= 0x1f3ff
}

// wordLength measures the first word by Unicode's rules. Any other character is one by itself.
func wordLength(text []rune) (n int) {
	const inBoth = ".'‘’\u2024\ufe52\uff07\uff0e"
	for ; n < len(text); n++ {
		joins := func(set string, is func(rune) bool) bool {
			if !strings.ContainsRune(set, text[n]) {
				return false
			}
			before, after := n-1, n+1
			for before > 0 && attaches(text[before]) {
				before--
			}
			for after < len(text) && attaches(text[after]) {
				after++
			}
			return before >= 0 && after < len(text) && is(text[before]) && is(text[after])
		}
		r := text[n]
		if !isWordLetter(r) && !isWordDigit(r) && !isConnector(r) && (n == 0 || !attaches(r)) &&
			!joins(inBoth+":·\u0387\u055f\u05f4\u2027\ufe13\ufe55\uff1a", isWordLetter) && !joins(inBoth+",;", isWordDigit) {
			break
		}
	}
	return max(n, 1)
}
