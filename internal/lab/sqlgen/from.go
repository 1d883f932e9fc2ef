package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

// correlated gives FROM and WHERE clauses and their columns. With the given chance, WHERE ties them
// to outer.
func (q *query) correlated(outer scope, depth, percent int) (clauses string, s scope) {
	from, s := q.joins(depth)
	var conditions []string
	if q.chance(6) && q.spend() {
		more, right := q.joins(depth)
		from, conditions, s = from+", "+more, append(conditions, q.link(right, s)), slices.Concat(s, right)
	}
	if outer != nil && q.chance(percent) {
		conditions = append(conditions, q.link(s, outer))
	}
	for range pick(q.Generator, 0, 0, 1, 1, 1, 2) {
		conditions = append(conditions, q.condition(slices.Concat(s, s, outer), depth))
	}
	if conditions != nil {
		from += " WHERE " + strings.Join(conditions, " AND ")
	}
	return " FROM " + from, s
}

// joins is one item of a FROM list.
func (q *query) joins(depth int) (sql string, s scope) {
	sql, s = q.source(nil, depth)
	for q.chance(40) && q.spend() {
		var joined string
		joined, s = q.join(s, depth)
		sql += joined
	}
	return sql, s
}

// using is a join in parentheses, whose merged column has the alias that follows them.
func (q *query) using() (sql string, s scope) {
	left, right, alias := pick(q.Generator, q.tables...), pick(q.Generator, q.tables...), q.name("a")
	s = scope{{sql: "team", typ: integer}, {sql: "active", typ: boolean}, {sql: "other", typ: integer}}
	return fmt.Sprintf("((SELECT team, active FROM %s) l %s JOIN (SELECT team, owner AS other FROM %s WHERE active) r USING (team)) %s",
		left.name, pick(q.Generator, "INNER", "LEFT", "RIGHT", "FULL"), right.name, alias), s.qualified(alias)
}

func (q *query) values() (sql string, s scope) {
	s = scope{{sql: "c0", typ: integer}, {sql: "c1", typ: pick(q.Generator, columnTypes...)}}
	alias := q.name("a")
	rows := list(1+q.rand.IntN(3), func(int) string { return "(" + q.cell(s[0]) + "::int, " + q.constant(s[1].typ) + ")" })
	return fmt.Sprintf("(VALUES %s) %s(c0, c1)", rows, alias), s.qualified(alias)
}

// source is a table, a view, a CTE, a subquery or a nested join. Only a subquery reads lateral.
func (q *query) source(lateral scope, depth int) (sql string, s scope) {
	switch kind := q.rand.IntN(40); {
	case lateral != nil:
	case kind == 0:
		return q.values()
	case kind == 1 && q.spend():
		return q.using()
	case kind < 4 && q.spend():
		first, left := q.source(nil, depth)
		joined, both := q.join(left, depth)
		return "(" + first + joined + ")", both
	}
	t := pick(q.Generator, slices.Concat(q.tables, q.tables, q.views, q.ctes, q.ctes, q.ctes, q.ctes)...)
	if lateral != nil || depth > 0 && q.chance(20) && q.spend() {
		derived := q.selection(lateral, nil, depth-1)
		t = &table{name: "(" + derived.sql + ")", columns: derived.columns}
	}
	alias := q.name("a")
	return t.name + " " + alias, slices.Concat(t.columns, t.generated).qualified(alias)
}

func (s scope) qualified(alias string) scope {
	s = slices.Clone(s)
	for i := range s {
		s[i].sql = alias + "." + s[i].sql
	}
	return s
}

func (q *query) join(left scope, depth int) (sql string, both scope) {
	switch kind := q.rand.IntN(20); {
	case kind < 1:
		alias := q.name("a")
		array, n := q.column(left, integers).sql, q.column(left, integer).sql
		call := pick(q.Generator, "unnest("+array+") ?(n)", "jsonb_to_record(jsonb_build_object('n', "+n+")) ?(n int)", "generate_series(1, "+n+" % 3) ?(n)",
			"json_to_recordset(json_build_array(json_build_object('n', "+n+", 'a', "+array+"), '{}'::json)) ?(n int, a int[])")
		return " CROSS JOIN LATERAL " + strings.Replace(call, " ?(", " "+alias+"(", 1), append(left, column{sql: alias + ".n", typ: integer})
	case kind < 2:
		alias := q.name("a")
		return fmt.Sprintf(" %s JOIN LATERAL owned_by(%s) %s ON true", pick(q.Generator, "INNER", "LEFT"), q.column(left, integer).sql, alias),
			slices.Concat(left, scope{{sql: "n", typ: integer}, {sql: "label", typ: text}}.qualified(alias))
	case kind < 4:
		source, right := q.source(left, depth)
		return pick(q.Generator, " JOIN", " LEFT JOIN") + " LATERAL " + source + " ON true", append(left, right...)
	case kind < 6:
		// PostgreSQL needs an equality to run a full join.
		source, right := q.source(nil, depth)
		if on, found := q.equality(right, left); found {
			return " FULL JOIN " + source + " ON " + on, append(left, right...)
		}
		return " CROSS JOIN " + source, append(left, right...)
	default:
		source, right := q.source(nil, depth)
		on, both := q.link(right, left), slices.Concat(left, right)
		if q.chance(30) {
			on += " AND " + q.condition(both, depth-1)
		}
		return pick(q.Generator, " JOIN ", " JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ") + source + " ON " + on, both
	}
}

// link is a condition between two scopes, most often an equality.
func (q *query) link(inner, outer scope) string {
	if on, found := q.equality(inner, outer); found && q.chance(90) {
		return on
	}
	c := pick(q.Generator, inner...)
	return c.sql + pick(q.Generator, " < ", " >= ", " IS NOT DISTINCT FROM ") + q.column(outer, c.typ).sql
}

func (q *query) equality(inner, outer scope) (sql string, found bool) {
	var pairs []string
	for _, a := range inner {
		for _, b := range outer {
			if a.typ == b.typ && a.wide == b.wide {
				pairs = append(pairs, a.sql+" = "+b.sql)
			}
		}
	}
	if pairs == nil {
		return "", false
	}
	return pick(q.Generator, pairs...), true
}
