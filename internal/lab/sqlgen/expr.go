package sqlgen

import (
	"fmt"
	"regexp"
	"slices"
)

// scope is the columns that an expression may read.
type scope []column

// forms lists, for each type, expressions in which <type> stands for an operand. None can fail, and
// numerics keep one scale.
var forms = map[sqlType][]string{
	integer: {
		"(<int> + <int>)", "(<int> * 2 - <int>)", "(<int> % 3)", "(<int> / nullif(<int>, 0))", "abs(<int> - 2)", "length(<text>)",
		"(<date> - <date>)", "(<jsonb> ->> 'k')::int", "cardinality(<int[]>)", "(<int[]>)[1]", "extract(month FROM <date>)::int",
		"strpos(<text>, 'b')", "me()", "<boolean>::int",
	},
	bigint: {"(<bigint> + <int>)", "(<bigint> / 2)", "<int>::bigint"},
	text: {
		"label_of(<int>)", "(<text> || <text>)", "lower(<text>)", "upper(<text>)", "substr(<text>, 1, 1)", "<int>::text", "concat(<text>, '-', <int>)",
		"(<jsonb> ->> 's')", "replace(<text>, 'a', 'b')", "<stage>::text", "left(<text>, <int>)", "trim(<text>)", "array_to_string(<int[]>, '+')",
	},
	boolean: {
		"(<text> LIKE 'a%')", "(<text> ILIKE '_B%')", "(<text> ~ '^[ab]+$')", `(<jsonb> @> '{"k": 1}')`, "(<jsonb> ? 's')",
		"(<int> = ANY (<int[]>::int[]))", "(<int> <> ALL (<int[]>::int[]))", "(<int[]> && <int[]>)", "(<boolean> IS NOT TRUE)", "(<int> < <bigint>)",
		"(<numeric(12,2)> >= <int>)", "((<int>, <text>) > (<int>, <text>))", "(<date> <= <timestamptz>)", "is_member(<int>)",
		"(<smallint> = <int>)", "(<bigint> = <int>)", "(<varchar(8)> = <text>)", "(<char(3)> = <text>)", "(<float8> > <int>)", "(<int> = <numeric(12,2)>)",
		"under_mine(<int>)", "(<int> < 1.5)", "((<int>, <int>) IN ((1, 2), (0, 0), (3, <int>)))", "(<int> IN (<int>, NULL, 2))",
	},
	numeric:   {"(<numeric(12,2)> + <int>)", "round(<numeric(12,2)> * 1.075, 2)", "(<numeric(12,2)> / 3)::numeric(12,2)", "abs(<numeric(12,2)>)"},
	float:     {"(<float8> + <int>)", "abs(<float8>)"},
	date:      {"(<date> + <int>)", "<timestamptz>::date"},
	timestamp: {"date_trunc('day', <timestamptz>)", "(<timestamptz> + interval '1 month')", "(<timestamptz> - <int> * interval '12 hours')"},
	jsonb:     {"jsonb_build_object('k', <int>, 's', <text>)", "(<jsonb> || <jsonb>)", "(<jsonb> - 'k')"},
	integers:  {"ARRAY[<int>, <int>]", "array_append(<int[]>, <int>)"},
}

// generalForms suit any type T.
var generalForms = []string{
	"coalesce(<T>, <T>)", "nullif(<T>, <T>)", "greatest(<T>, <T>)", "least(<T>, <T>)",
	"CASE WHEN <boolean> THEN <T> ELSE <T> END", "CASE <int> WHEN 0 THEN <T> WHEN 1 THEN <T> END",
}

var operand = regexp.MustCompile(`<([A-Za-z][^<> ]*)>`)

// column is a column of a type, or a constant if the scope has none.
func (g *Generator) column(s scope, t sqlType) column {
	matching := slices.DeleteFunc(slices.Clone(s), func(c column) bool { return c.typ != t })
	if len(matching) == 0 {
		return column{sql: g.constant(t), typ: t}
	}
	return pick(g, matching...)
}

// expr is most often a plain column, since those are what plans treat specially.
func (q *query) expr(s scope, t sqlType, depth int) column {
	if depth <= 0 || q.chance(65) {
		return q.column(s, t)
	}
	if q.chance(25) && q.spend() {
		return q.scalar(s, t, depth-1)
	}
	return q.computed(s, t, depth)
}

func (q *query) computed(s scope, t sqlType, depth int) column {
	form := pick(q.Generator, generalForms...)
	if len(forms[t]) > 0 && q.chance(70) {
		form = pick(q.Generator, forms[t]...)
	}
	return column{typ: t, sql: "(" + operand.ReplaceAllStringFunc(form, func(match string) string {
		wanted := sqlType(match[1 : len(match)-1])
		if wanted == "T" {
			wanted = t
		}
		return q.expr(s, wanted, depth-1).sql
	}) + ")"}
}

// anyExpr has the type of one of the scope's columns.
func (q *query) anyExpr(s scope, depth int) column {
	return q.expr(s, pick(q.Generator, s...).typ, depth)
}

// comparand is a literal or a parameter to compare c with.
func (q *query) comparand(c column) string {
	if q.chance(50) {
		return q.literal(c)
	}
	return q.param(q.text(c))
}

func (q *query) param(text string) string {
	q.params = append(q.params, &text)
	return fmt.Sprint("$", len(q.params))
}

func (q *query) condition(s scope, depth int) string {
	switch kind := q.rand.IntN(20); {
	case depth <= 0 || kind < 9:
		return q.test(q.anyExpr(s, depth-1))
	case kind < 12:
		return "(" + q.condition(s, depth-1) + pick(q.Generator, " AND ", " OR ", " OR ") + q.condition(s, depth-1) + ")"
	case kind < 13:
		return "NOT (" + q.condition(s, depth-1) + ")"
	case kind < 15:
		return q.computed(s, boolean, depth).sql
	case kind < 19 && q.spend():
		return q.subqueryCondition(s, depth-1)
	default:
		left := q.anyExpr(s, depth-1)
		return left.sql + pick(q.Generator, " = ", " <= ", " <> ", " IS NOT DISTINCT FROM ") + q.expr(s, left.typ, depth-1).sql
	}
}

// test compares c with values.
func (q *query) test(c column) string {
	switch kind := q.rand.IntN(16); {
	case kind < 3 && !c.wide:
		return c.sql + " = " + q.comparand(c)
	case kind < 9:
		return c.sql + pick(q.Generator, " < ", " <= ", " > ", " >= ", " <> ", " <> ", " IS DISTINCT FROM ") + q.comparand(c)
	case kind < 12:
		return fmt.Sprintf("%s %s (%s)", c.sql, pick(q.Generator, "IN", "IN", "NOT IN"), list(3, func(int) string { return q.comparand(c) }))
	case kind < 13:
		return fmt.Sprintf("%s %s %s AND %s", c.sql, pick(q.Generator, "BETWEEN", "NOT BETWEEN"), q.comparand(c), q.comparand(c))
	case kind < 14 && c.typ == integer:
		return c.sql + " = ANY (" + q.param("{"+list(3, func(int) string { return q.text(c) })+"}") + ")"
	default:
		return c.sql + pick(q.Generator, " IS NULL", " IS NOT NULL", " IS NOT NULL")
	}
}

func (q *query) subqueryCondition(s scope, depth int) string {
	if q.chance(45) {
		from, _ := q.correlated(s, depth, 90)
		return pick(q.Generator, "", "", "NOT ") + "EXISTS (SELECT 1" + from + ")"
	}
	left := q.anyExpr(s, 0)
	if q.chance(15) {
		second := q.anyExpr(s, 0)
		return fmt.Sprintf("(%s, %s) %s (%s)", left.sql, second.sql, pick(q.Generator, "IN", "NOT IN"), q.selection(s, []sqlType{left.typ, second.typ}, depth).sql)
	}
	return left.sql + pick(q.Generator, " IN ", " IN ", " NOT IN ", " > ANY ", " <= ALL ") +
		"(" + q.selection(s, []sqlType{left.typ}, depth).sql + ")"
}

// scalar is a subquery with at most one row.
func (q *query) scalar(s scope, t sqlType, depth int) column {
	if t == jsonb && q.chance(50) {
		rows, alias := q.selection(s, nil, depth), q.name("a")
		return column{typ: t, sql: fmt.Sprintf("(SELECT jsonb_build_object('l', json_agg(%s ORDER BY %s)) FROM (%s) %[1]s)", alias, q.totalOrder(rows.columns.qualified(alias)), rows.sql)}
	}
	from, inner := q.correlated(s, depth, 80)
	if t == integers && q.chance(50) {
		return column{typ: t, sql: "ARRAY(SELECT " + q.column(inner, integer).sql + from + " ORDER BY 1" + q.direction() + ")"}
	}
	if q.chance(60) {
		return column{typ: t, sql: "(SELECT " + q.aggregate(inner, t) + from + ")"}
	}
	return column{typ: t, sql: fmt.Sprintf("(SELECT %s%s ORDER BY %s%s, 1 LIMIT 1)", q.column(inner, t).sql, from, pick(q.Generator, inner...).sql, q.direction())}
}

// aggregate is an aggregate with a result of type t. Each of its arguments reads s or is constant.
func (q *query) aggregate(s scope, t sqlType) string {
	x, other, filter := q.column(s, t).sql, pick(q.Generator, s...).sql, ""
	if q.chance(15) {
		x = (&query{Generator: q.Generator}).computed(s, t, 2).sql // It may go unused, so it has no parameters.
	}
	if q.chance(20) {
		filter = " FILTER (WHERE " + q.test(pick(q.Generator, s...)) + ")"
	}
	distinct, order := pick(q.Generator, "", "", "DISTINCT "), " ORDER BY "+other+q.direction()+", "
	extreme := pick(q.Generator, "min(", "max(") + x + ")" + filter
	switch t {
	case integer, bigint:
		return pick(q.Generator, "count(*)"+filter, "count("+distinct+other+")"+filter, "sum("+distinct+x+")"+filter, extreme) + "::" + string(t)
	case numeric:
		return pick(q.Generator, "sum("+distinct+x+")"+filter, "round(avg("+x+")"+filter+", 2)", extreme)
	case float:
		return pick(q.Generator, "sum("+x+")"+filter, extreme)
	case text:
		return pick(q.Generator, "string_agg("+x+", ','"+order+x+")"+filter, extreme)
	case boolean:
		return pick(q.Generator, "bool_and(", "bool_or(") + x + ")" + filter
	case integers:
		element := q.column(s, integer).sql
		return pick(q.Generator, "array_agg("+element+order+element+")", "array_agg(DISTINCT "+element+")") + filter
	case jsonb:
		second := pick(q.Generator, s...).sql
		return fmt.Sprintf("jsonb_build_object('l', jsonb_agg(jsonb_build_object('a', %s, 'b', %s)%s%[2]s)%[4]s)", other, second, order, filter)
	case varchar:
		return extreme + "::" + string(t)
	case uuid:
		return "(array_agg(" + x + order + x + ")" + filter + ")[1]"
	default:
		return extreme
	}
}
