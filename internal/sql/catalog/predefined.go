package catalog

import "strings"

// PredefinedCollation reads the name of one of PostgreSQL's own collations. It is nil for the database's.
func PredefinedCollation(name string) *Collation {
	switch locale, icu := strings.CutSuffix(name, "-x-icu"); {
	case name == "default":
		return nil
	case name == "ucs_basic":
		return &Collation{Provider: "builtin", Locale: "C"}
	case name == "pg_c_utf8":
		return &Collation{Provider: "builtin", Locale: "C.UTF-8"}
	case name == "pg_unicode_fast":
		return &Collation{Provider: "builtin", Locale: "PG_UNICODE_FAST"}
	case name == "unicode":
		return &Collation{Provider: "icu", Locale: "und"}
	case icu:
		return &Collation{Provider: "icu", Locale: locale}
	}
	return &Collation{Provider: "libc", Locale: name}
}
