package builtin

import (
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// keywords are those that need quotes in every release. Releases since 15 have added laterKeywords.
var (
	keywords = strings.Fields(`all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case cast char character check
		coalesce collate collation column concurrently constraint create cross current_catalog current_date current_role current_schema
		current_time current_timestamp current_user dec decimal default deferrable desc distinct do else end except exists extract false fetch
		float for foreign freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect interval into
		is isnull join lateral leading least left like limit localtime localtimestamp national natural nchar none normalize not notnull null nullif
		numeric offset on only or order out outer overlaps overlay placing position precision primary real references returning right row select
		session_user setof similar smallint some substring symmetric table tablesample then time timestamp to trailing treat trim true union unique
		user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces
		xmlparse xmlpi xmlroot xmlserialize xmltable`)
	laterKeywords = regexp.MustCompile(`^(json(_(array|object)(agg)?|_(exists|query|scalar|serialize|table|value))?|merge_action|system_user)$`)
	plainName     = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
)

func quoteName(name string) (string, error) {
	switch {
	case laterKeywords.MatchString(name):
		return "", sqlerr.Unsupported("quoting a name that only some releases of PostgreSQL reserve")
	case plainName.MatchString(name) && !slices.Contains(keywords, name):
		return name, nil
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`, nil
}
