package fence

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// callsMath matches an expression that may call the math library, also through an extension.
var callsMath = regexp.MustCompile(`\b(a?(sin|cos|tan)[dh]?|atan2d?|cot|erfc?|exp|ln|log|log10|cbrt|pow|power|ts_rank(_cd)?|latitude|longitude|\w*(earth|distance|dwithin|gc_to_sec|sec_to_gc)\w*)\(|\^|<->|<@>`)

// noteLibraries fills in the Libraries of each table that has a stored column which nodes compute.
func noteLibraries(cat *catalog.Catalog) {
	for _, table := range cat.Tables {
		rows, expressions := cat.Stamp.Rows[table.ID], computedExpressions(cat, table)
		if expressions == "" {
			continue
		}
		rows.Libraries = fmt.Sprintln(cat.Glibc, cat.ICU, cat.Edited)
		for _, fix := range cat.FixesFor(expressions) {
			rows.Libraries += fix + "\n"
		}
		for _, s := range cat.Signatures {
			if s.Altered {
				rows.Libraries += fmt.Sprintln("altered", s.Name)
			}
		}
		if strings.Contains(expressions, "to_ts") || strings.Contains(expressions, "ts_headline") {
			rows.Libraries += fmt.Sprintln("search", cat.SearchVersion)
			if cat.EditedSearches["english"] {
				rows.Libraries += "other stop words\n"
			}
		}
		rows.Libraries += mathOf(cat, expressions)
		for line := range strings.Lines(cat.Zones) {
			if strings.Contains(expressions, "'"+zoneOf(line)+"'") {
				rows.Libraries += line
			}
		}
		for _, zone := range cat.MixedZones { // Rows may have been written by either rule.
			if strings.Contains(expressions, "'"+zone+"'") {
				rows.Libraries += "mixed " + zone + "\n"
			}
		}
	}
}

// mathOf lists the digests of the math library, if some expressions may call that.
func mathOf(cat *catalog.Catalog, expressions string) (lines string) {
	if callsMath.MatchString(expressions) {
		for _, function := range libm.Sampled() {
			lines += fmt.Sprintln(function, cat.Samples[libm.SampleName(function)])
		}
	}
	return lines
}

// computedExpressions joins, in lower case, those of a table's stored columns that nodes compute.
func computedExpressions(cat *catalog.Catalog, table *catalog.Table) (joined string) {
	rows := cat.Stamp.Rows[table.ID]
	for i, column := range table.Columns {
		if rows != nil && rows.Formulas[i] != 0 {
			joined += strings.ToLower(column.Generated)
		}
	}
	return joined
}

// mixedZones gives the MixedZones of a catalog that was just described.
func mixedZones(before, after *catalog.Catalog, awaited *awaitedSurvey) []string {
	if before.Stamp.Server.StartedMicros != after.Stamp.Server.StartedMicros {
		return nil
	}
	mixed := slices.Clone(before.MixedZones)
	restarted := awaited != nil && awaited.startedMicros != after.Stamp.Server.StartedMicros
	if before.Zones == after.Zones || restarted {
		return mixed
	}
	count := map[string]int{}
	for line := range strings.Lines(before.Zones + after.Zones) {
		count[line]++
	}
	for line, n := range count {
		if n == 1 {
			mixed = append(mixed, zoneOf(line))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(mixed)))
}

// zoneOf takes a line of a catalog's Zones.
func zoneOf(line string) string {
	name, _, _ := strings.Cut(line, " ")
	return name
}
