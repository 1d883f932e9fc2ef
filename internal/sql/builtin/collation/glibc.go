package collation

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// lastGlibc is the latest release of glibc 2 that glibcChanges takes in.
const lastGlibc = 43

// glibcChanges lists the locales whose order differs between two releases of glibc 2, from 2.28 on.
var glibcChanges = []struct {
	before, after int
	locales       []string
	// letters, if set, are all that moved.
	letters string
}{
	{28, 31, []string{"ar_SA", "sl_SI"}, ""},
	{31, 36, []string{"or_IN"}, ""},
	{31, 36, []string{"sv_FI", "sv_SE"}, "wW"},
	{36, 41, []string{"ber_DZ", "cv_RU", "kab_DZ", "lv_LV", "th_TH"}, ""},
}

// acrossReleases limits the node's order of a locale to what the database's glibc orders alike.
func acrossReleases(weigh KeyFunc, locale, database, node string, unlisted func(rune) bool) (KeyFunc, error) {
	major, theirs := parseVersion(database)
	_, ours := parseVersion(node)
	if theirs == ours || major != 2 || ours == 0 {
		return weigh, nil
	}
	where := "with glibc " + database + " on the database and " + node + " on the node"
	name, _, _ := strings.Cut(locale, ".")
	for _, change := range glibcChanges {
		if min(theirs, ours) >= change.after || max(theirs, ours) <= change.before || !slices.Contains(change.locales, name) {
			continue
		}
		if change.letters == "" {
			return nil, sqlerr.Unsupported("ordering text in the locale %q, %s,", locale, where)
		}
		weigh = refusing(weigh, where, func(r rune) bool { return strings.ContainsRune(change.letters, r) })
	}
	if max(theirs, ours) > lastGlibc { // It may have given such a character a place.
		weigh = refusing(weigh, where, unlisted)
	}
	return weigh, nil
}
