package catgen

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// forms lists expressions of each kind. In them <kind> is any expression, {kind} is one that cannot
// fail, and [kind] is a type.
var forms = map[kind][]string{
	number: {
		"(<number> + {number})", "({number} - <number>)", "(<number> * 2)", "(6 / <number>)", "abs(<number>)", "round(<number>, 1)", "round(<number>)",
		"length(<string>)", "octet_length(<string>)", "cardinality(<array>)", "(<array>)[1]", "(<json> ->> 'k')::[number]", "<string>::[number]",
		"extract(hour FROM <moment> + interval '0')", "extract(epoch FROM <moment>)", "extract(timezone FROM <moment>::timestamptz)", "extract(dow FROM <moment>)",
		"date_part('day', <moment>)", "extract(epoch FROM <span>)", "<truth>::int", "pg_catalog.abs(<number>)", "(ARRAY[<number>, {number}])[1]",
		"round(extract(epoch FROM localtimestamp - (now() AT TIME ZONE 'UTC')), -1)", "(current_date - now()::pg_catalog.date)", "extract(doy FROM <moment>)",
	},
	str: {
		"(<string> || {string})", "({string} || <number>)", "(<moment> || {string})", "lower(<string>)", "upper(<string>)", "trim(<string>)",
		"left(<string>, 2)", "concat(<string>, {number})", "concat(<moment>, {span})", "format('%s|%L', <moment>, {number})", "(<json> ->> 's')",
		"<number>::[string]", "<moment>::text", "<span>::text", "<array>::text", "<truth>::[string]", "text(<number>)", "array_to_string(<array>, '+')",
		"to_char(<moment>, 'YYYY-MM-DD HH24:MI TZ OF')", "ROW(<moment>, {string})::text", "ARRAY[<moment>]::text", "<moment>::time::text",
		"pg_catalog.lower(<string>)", "quote_literal(<moment>)", "({string} || mood)", "mood::[string]", "(ARRAY[<string>, {string}])[1]",
	},
	moment: {
		"(<moment> + {span})", "({moment} - <span>)", "date_trunc('day', <moment>)", "date_trunc('hour', <moment>)", "date_trunc('month', <moment>)",
		"(<moment> AT TIME ZONE 'Asia/Tokyo')", "(<moment> AT TIME ZONE 'UTC')", "(<moment>::date + 1)", "date(<moment>)", "(<moment>::date + time '02:30')",
		"<moment>::text::[moment]", "make_timestamptz(2024, 3, 10, 2, 30, <number>)", "to_timestamp(<number> * 1000000)",
		"to_timestamp(to_char(<moment>, 'YYYY-MM-DD HH24'), 'YYYY-MM-DD HH24')", "date_bin('6 hours', <moment>, {moment})",
		"date_trunc('week', <moment>)", "(<moment> + interval '1 day')", "(<moment> - interval '1 month')", "timestamptz '2024-11-03 01:30'",
		"(SELECT max(s) FROM generate_series(<moment>, '2090-07-03', '10 years 1 day') s)", "(to_json(<moment>) #>> '{}')::[moment]",
	},
	span: {"(<moment>::timestamptz - {moment})", "age(<moment>, {moment})", "(<span> + {span})", "(<span> * 2)", "<span>::text::[span]", "justify_hours(<span>)"},
	truth: {
		"(<number> = {number})", "(<number> < {number})", "({number} >= <number>)", "(<string> = {string})", "(<string> < {string})", "({string} <> <string>)",
		"(<moment> < {moment})", "({moment} <= <moment>)", "(<moment>::date = {moment})", "(<span> > {span})", "(<string> LIKE 'a%')", "(<string> ILIKE {string})",
		"(<number> IN ({number}, {number}))", "(<string> IN ({string}, 'a'))", "(<number> BETWEEN 1 AND {number})", "(<number> IS DISTINCT FROM {number})",
		"(<string> IS NOT DISTINCT FROM {string})", "(<number> = ANY ({array}))", "(<array> && {array})", "(<array> @> {array})", "(<number> IS NULL)", "(NOT <truth>)",
		"(({number}, {string}) < ({number}, {string}))", "(<number> IN (SELECT owner FROM public.things))", "(<number> OPERATOR(pg_catalog.=) {number})",
		"(<moment> < now())", "(<moment> > current_date - 7)", "(<moment> >= '2024-11-03 01:30')", "(<moment> IN ({moment}, '2024-03-10 02:30'))",
		"(<string> = ANY (ARRAY[{string}, 'a']))", "({number} <> ALL (SELECT id FROM public.things WHERE owner = 1))", "(mood > 'sad')",
	},
	array: {"ARRAY[<number>, {number}]", "(<array> || {array})", "array_append(<array>, {number})", "<array>::[number][]", "(<array>)[1:1]"},
	doc: {
		"to_jsonb(<moment>)", "to_jsonb(<span>)", "to_jsonb(<array>)", "jsonb_build_object('k', <number>, 's', {string})",
		"jsonb_build_object('s', <moment>)", "jsonb_build_object('s', mood)", "(<json> || {json})",
	},
}

// generalForms suit any kind T.
var generalForms = []string{
	"<T>::[T]", "<T>::[T]", "CAST(<T> AS [T])", "<T>::[T]", "coalesce({T}, {T})", "nullif(<T>, {T})", "(SELECT <T>)",
	"CASE WHEN {truth} THEN {T} ELSE {T} END", "CASE {number} WHEN {number} THEN {T} END",
}

// featureForms show what a feature changes.
var featureForms = []struct {
	feature
	kind
	forms []string
}{
	{operators, truth, []string{"(<number> === {number})", "(<string> === {string})", "(<string> OPERATOR(public.=) {string})", "(<moment> = {moment})", "(<array> = {array})"}},
	{casts, truth, []string{"(<number> = {string})", "(mood = {string})", "<number>::boolean", "(<moment> LIKE '2024%')"}},
	{casts, str, []string{"lower(<number>)", "upper(mood)", "ARRAY[mood]::text[]::text", "to_json(mood)::text", "(<truth> || {string})"}},
	{collations, truth, []string{"(<string> < {string})", "(<string> > 'B')", "(<string> BETWEEN 'a' AND 'Z')"}},
	{collations, str, []string{"greatest({string}, {string})", "upper(<string>)", "initcap(<string>)"}},
	{styles, str, []string{
		"current_setting('TimeZone')", "current_setting('DateStyle')", "current_setting('app.tenant', true)", "convert_to(<string>, 'UTF8')::text",
		"(<number>::float8 / 3)::text", `('a\\b' || <string>)`, "('{a,NULL}'::text[])[2]", "<span>::text", "<moment>::text",
	}},
	{styles, moment, []string{"'01/02/03'::[moment]", "'2024-01-02 03:04 IST'::timestamptz", "(<moment> AT TIME ZONE 'EST')"}},
	{styles, span, []string{"'-1 2:03:04'::interval"}},
	{styles, truth, []string{"({number} = NULL)"}},
	{extensions, truth, []string{"(<array> <@ {array})", "(<string> ~ 'A')", "(<string> = upper({string}))"}},
	{oddities, array, []string{"(ARRAY[<array>, {array}])[1]"}},
	{oddities, str, []string{"address::text", "concat(period, address)", "to_json(address)::text", "ARRAY[address]::text", "(price || <string>)", "'[1,2]'::int4range::text"}},
	{oddities, str, []string{"tag(<number>)", "pair(<string>, {string})", "current_schema", "current_schemas(true)::text", "current_user::text", "pg_typeof(<number>)::text"}},
}

var (
	placeholder = regexp.MustCompile(`[<{\[](T|number|string|moment|span|truth|array|json)[>}\]]`)
	// fixedColumn finds the columns of things that forms name.
	fixedColumn = regexp.MustCompile(`(^|[^.])\b(mood|address|period|price|words|seats|stay)\b`)
)

// writer writes the expressions of one statement.
type writer struct {
	*Generator
	scope scope
	// callable is the helpers that it may call. A helper calls only earlier ones.
	callable []function
	// params is nil where there can be none.
	params *[]*string
	// fromRow starts each chain at a column, so that PostgreSQL tries no part of it while it plans.
	fromRow bool
	// inBody is set where PostgreSQL may plan with the values of arguments and variables.
	inBody bool
}

func (g *Generator) over(s scope) *writer {
	return &writer{Generator: g, scope: s, callable: g.helpers}
}

// overRows writes expressions that need a row of things to fail.
func (w *writer) overRows() *writer {
	return &writer{Generator: w.Generator, scope: w.columns, callable: w.callable, fromRow: true}
}

func (w *writer) any() string { return w.of(pick(w.Generator, kinds...)) }

func (w *writer) of(k kind) string { return w.expr(k, pick(w.Generator, 1, 1, 2, 2, 3)) }

func (w *writer) condition() string { return w.form(truth, pick(w.Generator, 1, 2, 2, 3)) }

func (w *writer) expr(k kind, depth int) string {
	functions := filter(slices.Concat(w.callable, w.named), func(f function) bool { return f.result.kind == k })
	switch {
	case depth == 0 && w.fromRow:
		return w.column(k).name
	case depth == 0:
		return w.leaf(k)
	case len(functions) > 0 && w.chance(45):
		return w.call(pick(w.Generator, functions...), depth)
	case k == str && w.sometimes(collations, 20):
		return "(" + w.expr(k, depth-1) + " COLLATE " + w.collation() + ")"
	default:
		return w.form(k, depth)
	}
}

func (w *writer) form(k kind, depth int) string {
	form := pick(w.Generator, forms[k]...)
	if w.chance(30) && k != truth {
		form = pick(w.Generator, generalForms...)
	}
	for _, special := range featureForms {
		if special.kind == k && w.sometimes(special.feature, 25) {
			form = pick(w.Generator, special.forms...)
		}
	}
	if len(searchForms[k]) > 0 && w.sometimes(searches, 30) {
		form = pick(w.Generator, searchForms[k]...)
	} else if len(kitForms[k]) > 0 && w.sometimes(kits, 15) {
		form = pick(w.Generator, kitForms[k]...)
	}
	if len(w.scope) == 0 || w.scope[0] != w.columns[0] {
		form = fixedColumn.ReplaceAllString(form, "${1}(SELECT $2 FROM "+things+" WHERE id OPERATOR(pg_catalog.=) 1)")
	}
	return placeholder.ReplaceAllStringFunc(form, func(match string) string {
		wanted := kind(match[1 : len(match)-1])
		if wanted == "T" {
			wanted = k
		}
		switch match[0] {
		case '<':
			return w.expr(wanted, depth-1)
		case '{':
			if depth > 1 {
				return w.beside(wanted)
			}
			return w.leaf(wanted)
		default:
			t := w.typeOf(wanted)
			return w.spell(t.schema, t.name)
		}
	})
}

// call gives a function arguments of roughly its types.
func (w *writer) call(f function, depth int) string {
	args, deep, named := f.args, w.rand.IntN(len(f.args)+1)/2, w.chance(10)
	if f.optional && w.chance(50) {
		args = args[:len(args)-1]
	}
	// With overloads the point is which one fits, and with a helper that its body runs.
	fitting := w.chance(20) || strings.HasPrefix(f.name, "helper") && w.chance(85)
	return w.spell(f.schema, f.name) + "(" + list(args, func(i int, t sqlType) (arg string) {
		switch exact := filter(w.scope, func(c column) bool { return c.typ == t }); {
		case len(exact) > 0 && (i == deep || !w.inBody) && w.chance(50):
			arg = pick(w.Generator, exact...).name
		case fitting && i == deep:
			arg = w.expr(t.kind, depth-1) + "::" + t.qualified()
		case fitting:
			arg = quote(literals[t.kind][w.rand.IntN(safeLiterals)]) + "::" + t.qualified()
		case i == deep:
			arg = w.expr(t.kind, depth-1)
		default:
			arg = w.beside(t.kind)
		}
		if named {
			return fmt.Sprintf("a%d => %s", i+1, arg)
		}
		return arg
	}) + ")"
}

var (
	claims = map[kind]string{number: "(auth.jwt() ->> 'sub')::int", str: "(auth.jwt() ->> 'name')", moment: "(auth.jwt() ->> 'since')::timestamptz"}
	// plainTypes take every literal of their kind.
	plainTypes = map[kind][]string{str: {"text", "varchar"}, moment: {"date", "timestamp", "timestamptz"}, span: {"interval"}, truth: {"boolean"}, array: {"int[]"}, doc: {"jsonb"}}
)

// column is one of a kind, in a scope that has all kinds.
func (w *writer) column(k kind) column {
	return pick(w.Generator, filter(w.scope, func(c column) bool { return c.typ.kind == k })...)
}

// beside is a leaf next to an operand that can fail. In a body it is no variable, since one that is
// NULL lets PostgreSQL drop a strict call, with the other operand.
func (w *writer) beside(k kind) string {
	if w.inBody {
		return w.over(nil).leaf(k)
	}
	return w.leaf(k)
}

// leaf is a column, a claim, a parameter or a literal.
func (w *writer) leaf(k kind) string {
	columns, text := filter(w.scope, func(c column) bool { return c.typ.kind == k }), pick(w.Generator, literals[k]...)
	switch {
	case len(columns) > 0 && w.chance(75):
		return pick(w.Generator, columns...).name
	case claims[k] != "" && w.chance(15):
		return claims[k]
	case w.params != nil && w.chance(20):
		*w.params = append(*w.params, &literals[k][w.rand.IntN(safeLiterals)])
		return fmt.Sprint("$", len(*w.params))
	case w.params != nil && w.chance(25):
		return quote(literals[k][w.rand.IntN(safeLiterals)])
	case k == number:
		return "(" + text + ")"
	default:
		return "(" + quote(text) + "::" + pick(w.Generator, plainTypes[k]...) + ")"
	}
}
