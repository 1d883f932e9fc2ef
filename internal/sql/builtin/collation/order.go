package collation

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// KeyFunc appends bytes that order as the text does in a collation, and are equal only for equal text.
type KeyFunc func(dst []byte, text string) ([]byte, error)

// CheckLibrary refuses a libc collation if the database's C library orders text unlike glibc from
// release 2.28, which nodes have. The orders changed wholesale in that release.
func CheckLibrary(c catalog.Collation, glibc string) error {
	major, minor := parseVersion(glibc)
	if c.Provider != "libc" || !libcName.MatchString(c.Locale) || glibc == "" || major == 2 && minor >= 28 {
		return nil
	}
	return sqlerr.Unsupported("ordering text in the locale %q, on a database without glibc 2.28 or later,", c.Locale)
}

// Order gives a collation's KeyFunc, or nil if it orders text by its bytes.
func Order(c catalog.Collation) (KeyFunc, error) {
	if where := unknownLibrary(c, nodeGlibc); where != "" && !c.Trusted {
		return nil, sqlerr.New(sqlerr.FeatureNotSupported, "ordering text in the locale %q is not supported %s, since a later release may have moved any character. "+
			`Upgrade Fanlight, use COLLATE "C", or allow the order that nodes know with: %s`, c.Locale, where, catalog.Collations.Remedy())
	}
	var weigh KeyFunc
	var err error
	switch name, _, _ := strings.Cut(c.Locale, "."); {
	case c.Provider == "icu":
		weigh, err = icuWeights(icuReleaseOf(c.Version), c.Locale)
	case c.Provider == "builtin" || name == "C" || name == "POSIX" || name == "":
		return nil, nil
	default:
		weigh, err = libcWeights(c.Locale, c.Version)
	}
	if err != nil {
		return nil, err
	}
	return func(dst []byte, text string) ([]byte, error) {
		dst, err := weigh(dst, text)
		// Weights hold no zero. PostgreSQL breaks their ties by the bytes.
		return append(append(dst, 0), text...), err
	}, nil
}

// refusing is weigh for the texts that have no character whose place is unsure.
func refusing(weigh KeyFunc, where string, unsure func(rune) bool) KeyFunc {
	return func(dst []byte, text string) ([]byte, error) {
		if strings.ContainsFunc(text, unsure) { // The character may be from a row that a policy hides, so it is not named.
			return nil, sqlerr.Unsupported("ordering text with a character whose place is not known %s", where)
		}
		return weigh(dst, text)
	}
}
