// Package collation orders text and changes its case as a database's collation does.
package collation

import (
	"cmp"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Letters is a set of rules for which characters are letters, and for their case. One other than ASCII
// may end with marks for its words and its classes, and a version of Unicode.
type Letters string

// The sets of rules.
const (
	ASCII   Letters = "ascii"   // the locales C and POSIX
	Simple  Letters = "simple"  // Unicode, one character for one, as in libc
	Builtin Letters = "builtin" // Simple, but with only the digits of ASCII
	Full    Letters = "full"    // Unicode with its special cases, such as ß to SS, as in ICU
)

// LettersOf gives a collation's rules.
func LettersOf(c catalog.Collation) (Letters, error) {
	switch locale := cmp.Or(c.CType, c.Locale); languageOf(locale) {
	case "tr", "az", "lt", "el":
		return "", sqlerr.Unsupported("changing case in the locale %q", locale)
	}
	return lettersOf(c, ""), nil
}

func lettersOf(c catalog.Collation, mark Letters) Letters {
	switch c.Locale = cmp.Or(c.CType, c.Locale); {
	case c.Provider == "icu" || c.Locale == "PG_UNICODE_FAST":
		return (Full + wordMarks(c) + mark).under(unicodeOf(c))
	case c.Locale == "C" || c.Locale == "POSIX" || c.Locale == "":
		return ASCII
	case c.Provider == "builtin":
		return (Builtin + mark).under(unicodeOf(c))
	default:
		return (Simple + mark).under(unicodeOf(c))
	}
}

// FoldingOf gives how citext ignores case in a database with this collation.
func FoldingOf(c catalog.Collation) value.Folding {
	switch locale := cmp.Or(c.CType, c.Locale); {
	case languageOf(locale) == "tr" || languageOf(locale) == "az":
		return value.TurkishFolding.Under(unicodeOf(c))
	case c.Provider == "icu" || locale == "PG_UNICODE_FAST":
		return fullFolding(c.Version).Under(unicodeOf(c))
	case locale == "C" || locale == "POSIX":
		return value.ASCIIFolding
	default:
		return value.SimpleFolding.Under(unicodeOf(c))
	}
}

func languageOf(locale string) string {
	return strings.ToLower(locale[:strings.IndexAny(locale+".", "-_.@")])
}

// Lower puts text in lower case.
func (l Letters) Lower(s string) string {
	if l.rules() == Full && !IsASCII(s) {
		return l.unicode().Convert(unicode.LowerCase, s, fullFolding(string(l)).FullLower)
	}
	return l.convert(s, unicode.LowerCase)
}

// Upper puts text in upper case.
func (l Letters) Upper(s string) string {
	if l.rules() == Full && !IsASCII(s) {
		return l.unicode().Convert(unicode.UpperCase, s, cases.Upper(language.Und).String)
	}
	return l.convert(s, unicode.UpperCase)
}

// Title puts the first letter of each word in upper case, and the others in lower case.
func (l Letters) Title(s string) string {
	if l.rules() == Full {
		return l.fullTitle(s)
	}
	inWord := false
	return strings.Map(func(r rune) rune {
		if l == ASCII && r > unicode.MaxASCII {
			inWord = false
			return r
		}
		to := unicode.UpperCase
		if inWord {
			to = unicode.LowerCase
		}
		inWord = l.isAlphanumeric(r)
		return l.To(to, r)
	}, s)
}

func (l Letters) convert(s string, to int) string {
	return strings.Map(func(r rune) rune { return l.To(to, r) }, s)
}

// IsASCII reports whether every character is.
func IsASCII(s string) bool {
	for i := range len(s) {
		if s[i] > unicode.MaxASCII {
			return false
		}
	}
	return true
}
