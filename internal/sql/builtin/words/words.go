// Package words says which characters make up words, as text search and trigrams ask the database's
// C library. Its answers differ by release for newer characters, which are refused.
package words

import (
	"slices"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/rangetable"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// settled has the characters that glibc has known since 2.28.
var settled = sync.OnceValue(func() *unicode.RangeTable { return rangetable.Assigned("11.0.0") })

// unsettled has those that Unicode has since made letters, or no longer takes for marks.
var unsettled = [][2]rune{
	{0x363, 0x36f}, {0xc04, 0xc04}, {0xf82, 0xf83}, {0x1063, 0x1064}, {0x1069, 0x106d}, {0x1087, 0x108d}, {0x108f, 0x108f}, {0x109a, 0x109b},
	{0x1734, 0x1734}, {0x1dd3, 0x1de6}, {0xa802, 0xa802}, {0xa80b, 0xa80b}, {0xa8ff, 0xa8ff}, {0xa9e5, 0xa9e5}, {0xaa7b, 0xaa7d}, {0x11080, 0x11081},
}

// Check refuses a text that has a character of which the database's view is not known.
func Check(text string, in value.Alphabet) error {
	for _, r := range text {
		switch {
		case r < utf8.RuneSelf || in == value.ASCIIAlphabet:
		case in == value.UnknownAlphabet:
			return sqlerr.Unsupported("finding words in text beyond ASCII, with the database's C library,")
		case r < 0x300 || isPicture(r):
		case !unicode.Is(settled(), r) || slices.ContainsFunc(unsettled, func(span [2]rune) bool { return span[0] <= r && r <= span[1] }):
			return sqlerr.Unsupported("finding words in text with a character that releases of Unicode classify differently")
		}
	}
	return nil
}

// isPicture matches the blocks of emoji, which are no letters whether a release knows them or not.
func isPicture(r rune) bool { return 0x1f300 <= r && r <= 0x1faff || 0x2b00 <= r && r <= 0x2bff }

// IsLetter is glibc's iswalpha, which takes digits beyond ASCII for letters.
func IsLetter(r rune) bool {
	if r < utf8.RuneSelf {
		return 'a' <= r|0x20 && r|0x20 <= 'z'
	}
	return unicode.In(r, unicode.L, unicode.Nd, unicode.Nl, unicode.Other_Alphabetic)
}

// IsDigit matches only those of ASCII.
func IsDigit(r rune) bool { return '0' <= r && r <= '9' }

// InWord matches letters and digits.
func InWord(r rune, in value.Alphabet) bool {
	return IsDigit(r) || (r < utf8.RuneSelf || in != value.ASCIIAlphabet) && IsLetter(r)
}

// IsSpace leaves out the spaces that do not break a line.
func IsSpace(r rune, in value.Alphabet) bool {
	return unicode.IsSpace(r) && (r < utf8.RuneSelf || in != value.ASCIIAlphabet && r != 0x85 && r != 0xa0 && r != 0x2007 && r != 0x202f)
}
