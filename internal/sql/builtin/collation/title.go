package collation

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
)

// fullTitle is ICU's title case. Package cases finds other words: it would write "2Nd".
func (l Letters) fullTitle(s string) string {
	var out strings.Builder
	title := cases.Title(language.Und)
	for text, alike := []rune(s), []rune(strings.Map(l.alike, s)); len(text) > 0; {
		start, end := 0, wordLength(alike)
		for start < end && (!takesTitleCase(alike[start]) || text[start] == '@') {
			start++
		}
		// The first character stays in view, since a final sigma depends on what precedes it.
		first := string(text[start:min(start+1, end)])
		out.WriteString(string(text[:start]))
		out.WriteString(l.unicode().Convert(unicode.UpperCase, first, title.String))
		out.WriteString(strings.TrimPrefix(l.Lower(string(text[start:end])), l.Lower(first)))
		text, alike = text[end:], alike[end:]
	}
	return out.String()
}

// takesTitleCase matches the characters that count as a word's first.
func takesTitleCase(r rune) bool {
	return unicode.In(r, unicode.L, unicode.N, unicode.S) && (!unicode.Is(unicode.Lm, r) || unicode.Is(unicode.Other_Lowercase, r))
}
