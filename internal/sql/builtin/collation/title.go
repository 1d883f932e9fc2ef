package collation

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
)

// fullTitle is the title case of ICU and PG_UNICODE_FAST. Package cases finds other words: it would write "2Nd".
func (l Letters) fullTitle(s string) string {
	var out strings.Builder
	title := cases.Title(language.Und)
	if strings.Contains(s, "Σ") { // Its form depends on letters beyond its word.
		s = l.unicode().Convert(unicode.LowerCase, s, fullFolding(string(l)).LowerSigmas)
	}
	for text, alike := []rune(s), []rune(strings.Map(l.alike, s)); len(text) > 0; {
		start, end := l.firstWord(text, alike)
		first := string(text[start:min(start+1, end)])
		out.WriteString(string(text[:start]))
		out.WriteString(l.unicode().Convert(unicode.UpperCase, first, title.String))
		out.WriteString(strings.TrimPrefix(l.Lower(string(text[start:end])), l.Lower(first)))
		text, alike = text[end:], alike[end:]
	}
	return out.String()
}

// firstWord gives where the first word ends, and which of its characters takes title case.
func (l Letters) firstWord(text, alike []rune) (start, end int) {
	if strings.Contains(string(l), plainWords) {
		for end < len(text) && l.isAlphanumeric(text[end]) == l.isAlphanumeric(text[0]) {
			end++
		}
		return 0, end
	}
	end = wordLength(alike)
	for start < end && (!takesTitleCase(alike[start]) || text[start] == '@') {
		start++
	}
	return start, end
}

// takesTitleCase matches the characters that count as a word's first.
func takesTitleCase(r rune) bool {
	return unicode.In(r, unicode.L, unicode.N, unicode.S) && (!unicode.Is(unicode.Lm, r) || unicode.Is(unicode.Other_Lowercase, r))
}
