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
	title, lower := cases.Title(language.Und), cases.Lower(language.Und)
	for text := []rune(s); len(text) > 0; {
		word := text[:wordLength(text)]
		for text = text[len(word):]; len(word) > 1 && word[0] == '_'; word = word[1:] {
			out.WriteByte('_')
		}
		// The first character stays in view, since a final sigma depends on what precedes it.
		first := string(word[0])
		out.WriteString(l.withNewer(unicode.UpperCase, title.String(first)))
		out.WriteString(l.withNewer(unicode.LowerCase, strings.TrimPrefix(lower.String(string(word)), lower.String(first))))
	}
	return out.String()
}

// isWordLetter leaves out the scripts that make words of their own beside Latin letters.
func isWordLetter(r rune) bool {
	return unicode.IsLetter(r) && (r <= unicode.MaxLatin1 ||
		!unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul))
}

// wordLength measures the first word by Unicode's rules. Any other character is one by itself.
func wordLength(text []rune) (n int) {
	for ; n < len(text); n++ {
		joins := func(set string, is func(rune) bool) bool {
			return n > 0 && n+1 < len(text) && strings.ContainsRune(set, text[n]) && is(text[n-1]) && is(text[n+1])
		}
		r := text[n]
		if !isWordLetter(r) && !unicode.IsDigit(r) && r != '_' && (n == 0 || !unicode.In(r, unicode.M, unicode.Cf)) &&
			!joins(".'‘’:·", isWordLetter) && !joins(".'‘’,;", unicode.IsDigit) {
			break
		}
	}
	return max(n, 1)
}
