package collation

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// newerCases lists the pairs of cases that are newer than Go's tables, which have Unicode 15.
var newerCases = []struct {
	since               string
	upper, lower, count rune
}{
	{"16", 0x1c89, 0x1c8a, 1}, {"16", 0xa7cb, 0x264, 1}, {"16", 0xa7cc, 0xa7cd, 1}, {"16", 0xa7da, 0xa7db, 1}, {"16", 0xa7dc, 0x19b, 1},
	{"16", 0x10d50, 0x10d70, 22},
	{"17", 0xa7ce, 0xa7cf, 1}, {"17", 0xa7d2, 0xa7d3, 1}, {"17", 0xa7d4, 0xa7d5, 1}, {"17", 0x16ea0, 0x16ebb, 25},
}

// Versioned notes in a collation the release of the library behind it, in a database.
func Versioned(c catalog.Collation, in *catalog.Catalog) catalog.Collation {
	switch c.Provider {
	case "icu":
		c.Version = in.ICU
	case "builtin":
		c.Version = fmt.Sprint(in.Release, ".0")
	default:
		c.Version = in.Glibc
	}
	return c
}

// unicodeOf is the version of Unicode that a collation's library has, or "" if that is not newer than Go's.
func unicodeOf(c catalog.Collation) Letters {
	var major, minor int
	if _, err := fmt.Sscanf(c.Version, "%d.%d", &major, &minor); err != nil {
		return ""
	}
	switch icu, libc := c.Provider == "icu" && major == 153, c.Provider == "libc" && major == 2; {
	case icu && minor >= 136:
		return "17"
	case icu && minor >= 128, libc && minor >= 41, c.Provider == "builtin" && major >= 18:
		return "16"
	}
	return ""
}

// rules is l without the version of Unicode that may follow.
func (l Letters) rules() Letters { return Letters(strings.TrimRight(string(l), "0123456789")) }

// newer changes the case of a letter if that takes a newer Unicode than Go's.
func (l Letters) newer(to int, r rune) rune {
	version := string(l[len(l.rules()):])
	for _, pair := range newerCases {
		from, other := pair.lower, pair.upper
		if to == unicode.LowerCase {
			from, other = other, from
		}
		if from <= r && r < from+pair.count && pair.since <= version {
			return other + r - from
		}
	}
	return r
}

// To gives a character's own form in a case, which is unicode.UpperCase or unicode.LowerCase.
func (l Letters) To(to int, r rune) rune {
	switch {
	case r <= unicode.MaxASCII:
		return unicode.To(to, r)
	case l == ASCII:
		return r
	}
	return l.newer(to, unicode.To(to, r))
}

// withNewer completes a change of case that Go's tables have made.
func (l Letters) withNewer(to int, s string) string {
	return strings.Map(func(r rune) rune {
		if r <= unicode.MaxLatin1 {
			return r
		}
		return l.newer(to, r)
	}, s)
}
