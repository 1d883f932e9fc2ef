package collation

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Versioned notes in a collation the release of the library behind it, in a database.
func Versioned(c catalog.Collation, in *catalog.Catalog) catalog.Collation {
	switch c.Provider {
	case "icu":
		c.Version = in.ICU
	case "builtin":
		c.Version = fmt.Sprint(in.Release, ".0")
		if c.Locale == "PG_UNICODE_FAST" && in.Unfixed(value.LoneSigmas) != 0 {
			c.Version += loneSigmas
		}
	default:
		c.Version = in.Glibc
	}
	c.Trusted = unknownLibrary(c, nodeGlibc) != "" && in.Accepts(catalog.Collations)
	return c
}

// loneSigmas ends the version of a collation that lacks the fix of value.LoneSigmas, and marks its Letters.
const loneSigmas = "!"

// fullFolding gives that of a version or of Letters, under the Full rules.
func fullFolding(marked string) value.Folding {
	if strings.Contains(marked, loneSigmas) {
		return value.LoneSigmaFolding
	}
	return value.FullFolding
}

// failedSample is the version that the setup gives a later ICU which does not act like the known ones.
const failedSample = "1.0"

// unknownLibrary names the release that keeps a node with some glibc from verifying a collation's order, if any does.
// A release may move any character, and no sample could show that it has not.
func unknownLibrary(c catalog.Collation, node string) string {
	major, theirs := parseVersion(c.Version)
	_, ours := parseVersion(node)
	switch _, known := icuReleases[c.Version]; {
	case c.Provider == "icu" && (c.Version == failedSample || !known && icuReleaseOf(c.Version).table == lastICU):
		return "under a release of ICU that Fanlight does not know"
	case c.Provider == "libc" && libcName.MatchString(c.Locale) && major == 2 && theirs != ours && max(theirs, ours) > lastGlibc:
		return "with glibc " + c.Version + " on the database and " + node + " on the node"
	}
	return ""
}

// parseVersion gives zeros for what is no version.
func parseVersion(version string) (major, minor int) {
	if _, err := fmt.Sscanf(version, "%d.%d", &major, &minor); err != nil {
		return 0, 0
	}
	return major, minor
}

// glibcUnicode gives the version of Unicode from each release of glibc 2 on.
var glibcUnicode = []struct {
	minor   int
	unicode value.Unicode
}{{43, 170}, {41, 160}, {39, 151}, {37, 0}, {35, 140}, {31, 130}, {30, 120}, {28, 110}, {0, 100}}

// unicodeOf is the version of Unicode that a collation's library has.
func unicodeOf(c catalog.Collation) value.Unicode {
	switch major, minor := parseVersion(c.Version); {
	case major == 0:
	case c.Provider == "icu":
		return icuReleaseOf(c.Version).unicode
	case c.Provider == "builtin" && major >= 18:
		return 160
	case c.Provider == "builtin":
		return 151
	case c.Version == "2.31.12": // The setup marks a 2.31 to which Unicode 13 was not added, as it was in Debian 11.
		return 120
	case c.Provider == "libc" && major == 2:
		for _, release := range glibcUnicode {
			if minor >= release.minor {
				return release.unicode
			}
		}
	}
	return 0
}

func (l Letters) under(u value.Unicode) Letters {
	if u == 0 {
		return l
	}
	return l + Letters(fmt.Sprint(u))
}

// These mark how a library finds words. Under plainWords, a word is a run of letters and digits.
const colonEndsWords, atIsLetter, plainWords = ":", "@", "_"

// wordMarks gives those of a collation with the Full rules. Swedish and Finnish have words with a colon.
func wordMarks(c catalog.Collation) Letters {
	if strings.HasSuffix(c.Version, loneSigmas) {
		return plainWords + loneSigmas
	} else if c.Provider != "icu" {
		return plainWords
	}
	marks := icuReleaseOf(c.Version).words
	if language := languageOf(c.Locale); language == "sv" || language == "fi" {
		marks = strings.ReplaceAll(marks, colonEndsWords, "")
	}
	return Letters(marks)
}

const digits = "0123456789"

// rules is l without the marks and the version of Unicode that may follow.
func (l Letters) rules() Letters {
	return Letters(strings.TrimRight(string(l), digits+colonEndsWords+atIsLetter+plainWords+loneSigmas+unknownRelease+ownRules))
}

func (l Letters) unicode() value.Unicode {
	version := string(l[len(strings.TrimRight(string(l), digits)):])
	if version == "" {
		return 0
	}
	u, _ := strconv.ParseUint(version, 10, 8) // The method under wrote it.
	return value.Unicode(u)
}

// To gives a character's own form in a case, which is unicode.UpperCase or unicode.LowerCase.
func (l Letters) To(to int, r rune) rune {
	if r <= unicode.MaxASCII {
		return unicode.To(to, r)
	}
	if own, differs := l.unicode().OwnCase(to, r); differs || l == ASCII {
		return own
	}
	return unicode.To(to, r)
}
