package value

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
)

// FullLower is lower case with Unicode's special cases, under FullFolding or LoneSigmaFolding.
func (f Folding) FullLower(s string) string {
	return cases.Lower(language.Und).String(f.LowerSigmas(s))
}

// LowerSigmas puts only the sigmas in lower case, where the last of a word has a form of its own. Package
// cases looks only so far for the letters around one, and counts some that PostgreSQL and ICU skip.
func (f Folding) LowerSigmas(s string) string {
	var out strings.Builder
	for done := 0; ; {
		i := strings.Index(s[done:], "Σ")
		if i < 0 {
			return out.String() + s[done:]
		}
		out.WriteString(s[done : done+i])
		before, size := utf8.DecodeLastRuneInString(strings.TrimRightFunc(s[:done+i], ignoresCase))
		inWord := hasCase(before) || f == LoneSigmaFolding && size == 0 && done+i > 0
		done += i + len("Σ")
		if after, _ := utf8.DecodeRuneInString(strings.TrimLeftFunc(s[done:], ignoresCase)); inWord && !hasCase(after) {
			out.WriteRune('ς')
		} else {
			out.WriteRune('σ')
		}
	}
}

// hasCase is Unicode's property Cased.
func hasCase(r rune) bool {
	return unicode.In(r, unicode.Ll, unicode.Lu, unicode.Lt, unicode.Other_Lowercase, unicode.Other_Uppercase)
}

// ignoresCase is Unicode's property Case_Ignorable.
func ignoresCase(r rune) bool {
	const withinWords = "'.:\u00b7\u0387\u055f\u05f4\u2018\u2019\u2024\u2027\ufe13\ufe52\ufe55\uff07\uff0e\uff1a"
	return unicode.In(r, unicode.Mn, unicode.Me, unicode.Cf, unicode.Lm, unicode.Sk) || strings.ContainsRune(withinWords, r)
}
