package catgen

import (
	"fmt"
	"strings"
)

// kind is a family of types that mostly convert to each other.
type kind string

const (
	number kind = "number"
	str    kind = "string"
	moment kind = "moment"
	span   kind = "span"
	truth  kind = "truth"
	array  kind = "array"
	doc    kind = "json"
)

// Common kinds are listed more than once.
var kinds = []kind{number, number, number, str, str, str, moment, moment, span, truth, array, doc}

type sqlType struct {
	name string
	kind kind
	// schema is set for a domain.
	schema string
}

func (t sqlType) qualified() string {
	if t.schema == "" {
		return t.name
	}
	return t.schema + "." + t.name
}

var builtinTypes = []sqlType{
	{name: "smallint", kind: number}, {name: "int", kind: number}, {name: "bigint", kind: number}, {name: "numeric", kind: number},
	{name: "numeric(4,1)", kind: number}, {name: "numeric(2)", kind: number}, {name: "real", kind: number}, {name: "float8", kind: number},
	{name: "text", kind: str}, {name: "varchar", kind: str}, {name: "varchar(3)", kind: str}, {name: "char(4)", kind: str},
	{name: "date", kind: moment}, {name: "timestamp", kind: moment}, {name: "timestamptz", kind: moment},
	{name: "timestamp(0)", kind: moment}, {name: "timestamptz(1)", kind: moment},
	{name: "interval", kind: span}, {name: "interval(0)", kind: span}, {name: "interval day to minute", kind: span},
	{name: "boolean", kind: truth},
	{name: "int[]", kind: array}, {name: "bigint[]", kind: array}, {name: "numeric(3,1)[]", kind: array},
	{name: "jsonb", kind: doc},
}

// literals has values of each kind, which not all of its types take. The first few, as many as
// safeLiterals, suit every type and pass every domain's checks. The moments lie in and around the
// hours that the generated time zones skip or repeat.
var literals = map[kind][]string{
	number: {"1", "2", "0", "-1", "3", "7", "99", "1.25", "2.5", "-0.05", "1234"},
	str:    {"a", "ab", "", "A", "B", "b ", "é", "Zoë", "12", "abc  ", "abcdef", "a'b"},
	moment: {
		"2024-03-10 02:30:00", "2024-11-03 05:30:00.56+00", "2024-11-03 01:30:00", "2024-11-03 06:30:00+00", "2024-03-09 07:15:00+00", "2024-03-31 01:30:00",
		"2024-10-27 00:59:59.96+00", "2024-04-06 14:45:00+00", "2024-10-06 02:15:00", "2018-11-04", "2018-11-04 12:00:00+00", "2011-12-29 22:00:00+00",
		"2011-12-30", "2023-12-31 23:59:59.5+00", "2024-01-31 18:20:00+00", "1971-06-01 00:20:00+00", "1880-01-01 00:00:00+00", "2090-07-01 03:00:00+00",
	},
	span:  {"1 day", "24 hours", "1 month", "-1 day", "90 minutes 30.6 seconds", "1 year 2 months -3 days 04:05:06.7", "-2 hours", "0"},
	truth: {"true", "true", "false"},
	array: {"{1}", "{1,2}", "{}", "{0,2}", "{3,1,1}", "{2,NULL}", "{200}"},
	doc:   {`{"k": 1}`, `{"k": 2, "s": "a"}`, `{}`, `{"k": null}`, `{"k": -1.5, "s": "abcdef"}`},
}

const safeLiterals = 2

var checks = map[kind][]string{
	number: {"VALUE > 0", "VALUE BETWEEN 0 AND 5", "VALUE <> 3", "VALUE IS NOT NULL", "VALUE IN (1, 2, 7)"},
	str:    {"VALUE <> ''", "VALUE ~ '^[a-z]+ *$'", "length(VALUE) < 4", "VALUE = lower(VALUE)"},
	moment: {"VALUE > '2020-01-01'", "extract(month FROM VALUE) <> 10", "VALUE::date <> '2024-03-09'"},
	span:   {"VALUE > '0'", "VALUE < '1 year'"},
	truth:  {"VALUE"},
	array:  {"cardinality(VALUE) BETWEEN 1 AND 2", "VALUE[1] = 1"},
	doc:    {"VALUE ? 'k'", "VALUE ->> 'k' IS NOT NULL"},
}

func (g *Generator) typeOf(k kind) sqlType {
	if own := filter(g.types, func(t sqlType) bool { return t.kind == k && t.schema != "" }); len(own) > 0 && g.chance(35) {
		return pick(g, own...)
	}
	return pick(g, filter(g.types, func(t sqlType) bool { return t.kind == k })...)
}

func (g *Generator) anyType() sqlType { return g.typeOf(pick(g, kinds...)) }

// addDomains makes domains over built-in types, over each other and over arrays of each other.
// Some have the same name in several schemas.
func (g *Generator) addDomains() {
	if !g.has(domains) {
		return
	}
	for range 7 {
		base := g.anyType()
		d := sqlType{name: fmt.Sprint("domain", g.next()), kind: base.kind, schema: g.anySchema()}
		over := base.qualified()
		if base.kind == number && g.chance(25) {
			d.kind, over = array, over+"[]"
		}
		if d.kind == str && g.sometimes(collations, 50) {
			over += " COLLATE " + g.collation()
		}
		g.add(g.domain(d, over))
		if twin := (sqlType{d.name, d.kind, g.anySchema()}); twin.schema != d.schema && g.chance(40) {
			g.add(g.domain(twin, over))
		}
	}
}

func (g *Generator) domain(d sqlType, over string) string {
	g.types = append(g.types, d)
	return "CREATE DOMAIN " + d.qualified() + " AS " + over + g.maybe(15, " NOT NULL") + g.maybe(75, g.check(d)) + g.maybe(15, g.check(d))
}

func (g *Generator) check(d sqlType) string { return " CHECK (" + pick(g, checks[d.kind]...) + ")" }

func (g *Generator) alterDomain() string {
	d := pick(g, filter(g.types, func(t sqlType) bool { return strings.HasPrefix(t.name, "domain") })...)
	return "ALTER DOMAIN " + d.qualified() + pick(g, " SET NOT NULL", " DROP NOT NULL", " ADD"+g.check(d), " ADD"+g.check(d)+" NOT VALID",
		" DROP CONSTRAINT "+d.name+"_check")
}

func (g *Generator) collation() string {
	return pick(g, `"C"`, `"POSIX"`, `"default"`, `"en-x-icu"`, `"en-x-icu"`, `"sv-x-icu"`, "public.own_order")
}

// addExtensions installs what brings types, operators and functions that compete with built-in ones.
func (g *Generator) addExtensions() {
	if g.has(collations) {
		g.add("CREATE COLLATION public.own_order " + pick(g, `FROM "C"`, "(provider = icu, locale = 'de')",
			"(provider = icu, locale = 'und-u-ks-level2', deterministic = false)"))
	}
	if g.has(extensions) {
		citext := sqlType{"citext", str, g.anySchema()}
		g.types = append(g.types, citext)
		g.add("CREATE EXTENSION citext SCHEMA "+citext.schema, "CREATE EXTENSION "+pick(g, "intarray", "pg_trgm", "hstore", "pgcrypto")+" SCHEMA "+g.anySchema())
	}
}
