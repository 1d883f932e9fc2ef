package sqlgen

import (
	"fmt"
	"slices"
	"strings"
)

// Family is several queries that overlap, in no particular order. They read the same tables, and
// differ by further or tighter conditions, by limits and pages, by columns and sometimes by order.
func (g *Generator) Family() []Query {
	base := &query{Generator: g, sources: pick(g, 0, 0, 1)}
	from, s := base.source(nil, 0)
	if g.chance(30) {
		var joined string
		joined, s = base.join(s, 0)
		from += joined
	}
	conditions := []string{"true"}
	if g.chance(70) {
		conditions[0] = base.condition(s, 1)
	}
	bounded, order := g.column(s, integer), g.totalOrder(s)
	family := make([]Query, 3+g.rand.IntN(4))
	for i := range family {
		q := &query{Generator: g, params: slices.Clone(base.params)}
		where := slices.Clone(conditions)
		if g.chance(40) {
			where = append(where, bounded.sql+pick(g, " <= ", " <= ", " = ", " > ")+q.comparand(bounded))
		}
		if g.chance(30) {
			where = append(where, q.condition(s, 1))
		}
		sql := q.member(s, " FROM "+from+" WHERE "+strings.Join(where, " AND "), order)
		family[i] = Query{SQL: sql, Params: q.params, Ordered: true}
	}
	return family
}

// totalOrder sorts by every column. Usually a table's key comes early, as in applications.
func (g *Generator) totalOrder(s scope) string {
	direction := g.direction()
	return pick(g, s...).sql + direction + ", " + list(len(s), func(i int) string { return s[i].sql + direction })
}

func (q *query) member(s scope, from, order string) string {
	if q.chance(10) {
		key := pick(q.Generator, s...).sql
		return fmt.Sprintf("SELECT %s, count(*)%s GROUP BY 1 ORDER BY 1", key, from)
	}
	if q.chance(10) {
		order = q.totalOrder(s)
	}
	shown := q.rand.Perm(len(s))
	sql := "SELECT " + list(1+q.rand.IntN(len(s)), func(i int) string { return s[shown[i]].sql }) + from + " ORDER BY " + order
	if q.chance(70) {
		sql += " LIMIT " + q.count(pick(q.Generator, 1, 2, 3, 5, 8))
		if q.chance(25) {
			sql += " OFFSET " + q.count(1+q.rand.IntN(3))
		}
	}
	return sql
}
