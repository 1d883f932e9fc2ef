package features

import (
	"fmt"
	"strings"
)

// groups is the number of large groups, among which the rows and the users are spread evenly.
const groups = 20

// feature is one kind of query or policy.
type feature struct {
	name string
	// role, after "features_", selects one of the schema's policies. By default all rows are visible.
	role string
	// sql must have a total order. Its $1, if it has one, is what param gives for a user.
	sql   string
	param func(user int) string
	// written puts that in the text, so that each user has another.
	written bool
	// do changes user 1's result, and undo changes it back. By default they add and remove the star.
	do, undo string
}

// The star is a row of user 1 that meets every filter, and comes first in every order.
const (
	addStar = `INSERT INTO items VALUES (0, 1, 1, NULL, 'urgent', 'a', 'C1-star', 1000000000, 0, 1000, '{t1}', '{"ref": "R1", "size": 1}',
		now() + interval '1 day', NULL)`
	removeStar = "DELETE FROM items WHERE id = 0"

	joinSmall  = "UPDATE members SET active = true WHERE user_id = 1 AND group_id = 21"
	leaveSmall = "UPDATE members SET active = false WHERE user_id = 1 AND group_id = 21"
	leaveOwn   = "UPDATE members SET active = false WHERE user_id = 1 AND group_id = 1"
	joinOwn    = "UPDATE members SET active = true WHERE user_id = 1 AND group_id = 1"

	columns = "SELECT id, name, n FROM items "
	inGroup = columns + "WHERE group_id = $1 "
	newest  = "ORDER BY at DESC, id DESC LIMIT 20"
	totals  = "SELECT level, count(*), sum(amount) FROM items GROUP BY level ORDER BY level"
)

func groupOf(user int) string { return fmt.Sprint(1 + (user-1)%groups) }

// formatted gives a parameter that has the user's number in it.
func formatted(format string) func(int) string {
	return func(user int) string { return fmt.Sprintf(format, user) }
}

func thousandKeys(user int) string {
	keys := make([]string, 1000)
	for i := range keys {
		keys[i] = fmt.Sprint(i*19 + user - 1)
	}
	return "{" + strings.Join(keys, ",") + "}"
}

var own = formatted("%d")

var list = []feature{
	{name: "by key", sql: columns + "WHERE id = $1 - 1", param: own},
	{name: "100 rows", sql: columns + "WHERE owner_id = $1 ORDER BY id", param: own},
	{name: "100 rows, by a literal", sql: columns + "WHERE owner_id = $1 ORDER BY id", param: own, written: true},
	{name: "1,000 rows", sql: inGroup + "ORDER BY at DESC, id DESC LIMIT 1000", param: groupOf},
	{name: "top 20, indexed", sql: inGroup + newest, param: groupOf},
	{name: "top 20, not indexed", sql: inGroup + "ORDER BY amount DESC, id DESC LIMIT 20", param: groupOf},
	{name: "top 20 at offset 500", sql: inGroup + newest + " OFFSET 500", param: groupOf},
	{name: "top 20 by collated text", sql: inGroup + "ORDER BY name, id LIMIT 20", param: groupOf},
	{name: "page of collated text", sql: inGroup + "AND (name, id) < ('b8', 0) ORDER BY name, id LIMIT 20", param: groupOf},
	{name: "top 20 by enum", sql: inGroup + "ORDER BY level, id LIMIT 20", param: groupOf},
	{name: "top 20 by lower()", sql: inGroup + "ORDER BY lower(name), id LIMIT 20", param: groupOf},
	{name: "top 20 by coalesce()", sql: inGroup + "ORDER BY coalesce(edited_at, at) DESC, id DESC LIMIT 20", param: groupOf},
	{name: "top 20 by arithmetic", sql: inGroup + "ORDER BY n - m DESC, id DESC LIMIT 20", param: groupOf},

	{name: "LIKE with a prefix", sql: columns + "WHERE code LIKE $1 ORDER BY id", param: formatted("C%d-%%")},
	{name: "ILIKE with a prefix", sql: columns + "WHERE code ILIKE $1 ORDER BY id", param: formatted("c%d-%%")},
	{name: "LIKE in a group", sql: inGroup + "AND code LIKE '%-st%' " + newest, param: groupOf},
	{name: "search by words", sql: columns + "WHERE to_tsvector('simple', code) @@ plainto_tsquery('simple', $1) " + newest, param: formatted("c%d-star")},
	{name: "search by ILIKE", sql: columns + "WHERE code ILIKE $1 " + newest, param: formatted("%%c%d-sta%%")},
	{name: "search by similarity", sql: columns + "WHERE code % $1 ORDER BY code <-> $1, id LIMIT 20", param: formatted("c%d-starr")},
	{name: "search without accents", sql: columns + "WHERE unaccent(code) ILIKE unaccent($1) " + newest, param: formatted("%%c%d-stà%%")},
	{name: "JSON path", sql: inGroup + "AND data @? '$ ? (@.size < 2)' " + newest, param: groupOf},
	{name: "PostgREST's wrapper", param: groupOf, sql: `WITH pgrst_source AS (` + inGroup + newest + `)
		SELECT count(t), coalesce(json_agg(t), '[]'), nullif(current_setting('response.status', true), '') FROM (SELECT * FROM pgrst_source) t`},
	{name: "lower() =", sql: columns + "WHERE lower(code) = $1 ORDER BY id", param: formatted("c%d-star")},
	{name: "IS NULL", sql: inGroup + "AND parent_id IS NULL " + newest, param: groupOf},
	{name: "jsonb field =", sql: columns + "WHERE data ->> 'ref' = $1 ORDER BY id", param: formatted("R%d")},
	{name: "array contains", sql: columns + "WHERE tags @> ARRAY[$1] " + newest, param: formatted("t%d")},
	{name: "OR", sql: columns + "WHERE owner_id = $1 OR parent_id = $1 " + newest, param: own},
	{name: "IN list", sql: columns + "WHERE owner_id IN ($1, $1 + 50, $1 + 100, $1 + 150) " + newest, param: own},
	{name: "since now()", sql: inGroup + "AND at > now() - interval '10 minutes' " + newest, param: groupOf},

	{name: "join", param: groupOf, sql: `SELECT i.id, i.n, p.name, g.title FROM items i JOIN groups g ON g.id = i.group_id
		LEFT JOIN items p ON p.id = i.parent_id WHERE i.group_id = $1 ORDER BY i.at DESC, i.id DESC LIMIT 20`},
	{name: "nested JSON", param: groupOf, sql: `SELECT id, n, (SELECT json_agg(body ORDER BY id) FROM notes WHERE item_id = items.id)
		FROM items WHERE group_id = $1 ` + newest},
	{name: "EXISTS", sql: inGroup + "AND EXISTS (SELECT 1 FROM notes WHERE item_id = items.id) " + newest, param: groupOf},
	{name: "NOT EXISTS", sql: inGroup + "AND NOT EXISTS (SELECT 1 FROM notes WHERE item_id = items.parent_id) " + newest, param: groupOf},
	{name: "NOT IN", sql: inGroup + "AND id NOT IN (SELECT item_id FROM notes WHERE item_id > 0) " + newest, param: groupOf},
	{name: "IN a subquery", sql: columns + "WHERE id IN (SELECT item_id FROM notes WHERE id < $1 + 20) ORDER BY id", param: own},
	{name: "join, filter on the other", param: formatted("Group %d"),
		sql: "SELECT i.id, i.n FROM groups g JOIN items i ON i.group_id = g.id WHERE g.title = $1 ORDER BY i.at DESC, i.id DESC LIMIT 20"},
	{name: "join, OR across tables", param: own, sql: `SELECT i.id, i.n FROM items i LEFT JOIN items p ON p.id = i.parent_id
		WHERE i.owner_id = $1 OR p.owner_id = $1 ORDER BY i.at DESC, i.id DESC LIMIT 20`},
	{name: "join, count for each", param: groupOf, sql: `SELECT i.id, i.n, count(t.id) FROM items i LEFT JOIN notes t ON t.item_id = i.id
		WHERE i.group_id = $1 GROUP BY i.id ORDER BY i.at DESC, i.id DESC LIMIT 20`},
	{name: "join to a grouped view", param: groupOf, sql: `SELECT i.id, i.n, c.notes FROM items i LEFT JOIN (SELECT item_id, count(*) AS notes
		FROM notes GROUP BY item_id) c ON c.item_id = i.id WHERE i.group_id = $1 ORDER BY i.at DESC, i.id DESC LIMIT 20`},
	{name: "join with DISTINCT", param: groupOf, sql: `SELECT DISTINCT i.id, i.n, i.at FROM items i JOIN notes t ON t.item_id = i.id
		WHERE i.group_id = $1 ORDER BY i.at DESC, i.id DESC LIMIT 20`},
	{name: "UNION ALL, top 20", param: groupOf, sql: `SELECT id, at FROM items WHERE group_id = $1 UNION ALL
		SELECT id, at FROM items WHERE group_id = $1 + 1 ` + newest},
	{name: "CTE", sql: "WITH mine AS MATERIALIZED (SELECT * FROM items WHERE group_id = $1) SELECT id, n FROM mine " + newest, param: groupOf},
	{name: "optional filters", param: groupOf,
		sql: columns + "WHERE ($1::int IS NULL OR group_id = $1) AND (NULL::int IS NULL OR owner_id = 5) " + newest},
	{name: "coalesce filter", param: own, sql: columns + "WHERE owner_id = coalesce($1, owner_id) " + newest},
	{name: "not distinct", param: own, sql: columns + "WHERE owner_id IS NOT DISTINCT FROM $1 " + newest},
	{name: "row IN", param: own, sql: columns + "WHERE (owner_id, group_id) IN (($1, 1), ($1 + 1, 2)) " + newest},
	{name: "numeric param", param: own, sql: columns + "WHERE owner_id = $1::numeric " + newest},
	{name: "date param", sql: columns + "WHERE at >= current_date + 1 ORDER BY id"},
	{name: "jsonb contains", sql: columns + "WHERE data @> $1 ORDER BY id", param: formatted(`{"ref": "R%d"}`)},
	{name: "any column", sql: columns + "WHERE $1 = ANY (tags) " + newest, param: formatted("t%d")},
	{name: "10,000 rows", sql: columns + "WHERE id < 9990 + $1 / 1000 ORDER BY id", param: own},
	{name: "1,000 keys", sql: columns + "WHERE id = ANY ($1) ORDER BY id", param: thousandKeys},
	{name: "UNION", sql: columns + "WHERE owner_id = $1 UNION " + columns + "WHERE parent_id = $1 ORDER BY id", param: own},
	{name: "count and sum", sql: "SELECT count(*), sum(n) FROM items WHERE group_id = $1", param: groupOf},
	{name: "min and max", sql: "SELECT min(at), max(at) FROM items WHERE group_id = $1", param: groupOf},
	{name: "GROUP BY", sql: "SELECT m, sum(n) FROM items WHERE group_id = $1 GROUP BY m ORDER BY 2 DESC, m LIMIT 20", param: groupOf},
	{name: "DISTINCT ON", sql: "SELECT DISTINCT ON (level) id, n FROM items WHERE group_id = $1 ORDER BY level, at DESC", param: groupOf},
	{name: "top 3 of each, LATERAL", sql: `SELECT g.id, i.id, i.n FROM groups g,
		LATERAL (SELECT id, n FROM items WHERE group_id = g.id ORDER BY at DESC LIMIT 3) i ORDER BY 1, 2`},
	{name: "top 3 of each, row_number()", param: groupOf, sql: `SELECT id, n FROM (SELECT id, n,
		row_number() OVER (PARTITION BY level ORDER BY at DESC) AS place FROM items WHERE group_id = $1) ranked WHERE place <= 3 ORDER BY id`},
	{name: "top 20 with rank()", param: groupOf,
		sql: "SELECT id, n, rank() OVER (ORDER BY n DESC) FROM items WHERE group_id = $1 ORDER BY n DESC, id LIMIT 20"},
	{name: "top 20 with a total", sql: "SELECT id, n, count(*) OVER () FROM items WHERE group_id = $1 " + newest, param: groupOf},
	{name: "top 20 with ties", param: groupOf, sql: "SELECT * FROM (" + inGroup + "ORDER BY n DESC FETCH FIRST 20 ROWS WITH TIES) top ORDER BY id"},
	{name: "regression", param: groupOf, sql: "SELECT regr_count(n, id), round(regr_slope(n, id)::numeric, 3) FROM items WHERE group_id = $1"},
	{name: "function that calls itself", param: groupOf, do: "INSERT INTO folders VALUES (0, 22)", undo: "DELETE FROM folders WHERE id = 0",
		sql: "SELECT folders_below($1)"},
	{name: "EXECUTE with %L", sql: "SELECT * FROM newest_in($1) ORDER BY 1", param: groupOf},
	{name: "RANGE with an offset", param: own,
		sql: "SELECT id, sum(n) OVER (ORDER BY at RANGE '10 seconds' PRECEDING) FROM items WHERE owner_id = $1 ORDER BY id"},
	{name: "ranges overlap", param: groupOf,
		sql: inGroup + "AND tstzrange(at, at + interval '1 hour') && tstzrange(current_date, NULL) " + newest},
	{name: "two set functions", param: groupOf,
		sql: "SELECT id, generate_subscripts(tags, 1), unnest(tags) FROM (SELECT * FROM items WHERE group_id = $1 " + newest + ") top ORDER BY 1, 2"},
	{name: "percentiles of intervals", param: own,
		sql: "SELECT percentile_cont(ARRAY[0.5, 1]) WITHIN GROUP (ORDER BY n * interval '1 second') FROM items WHERE owner_id = $1"},
	{name: "WITH RECURSIVE", param: groupOf, do: "INSERT INTO folders VALUES (0, 22)", undo: "DELETE FROM folders WHERE id = 0",
		sql: `WITH RECURSIVE below (id, depth) AS (SELECT $1::int, 0 UNION ALL SELECT f.id, depth + 1 FROM folders f JOIN below ON parent_id = below.id)
		SELECT * FROM below ORDER BY id LIMIT 100`},

	{name: "policy: owner", role: "owner", sql: columns + newest},
	{name: "policy: claim", role: "claim", sql: columns + newest},
	{name: "policy: IN", role: "in", sql: columns + newest},
	{name: "policy: EXISTS", role: "exists", sql: columns + newest},
	{name: "policy: definer", role: "definer", sql: columns + newest},
	{name: "policy: plpgsql", role: "plpgsql", sql: columns + newest},
	{name: "policy: either of three", role: "either", sql: columns + newest},
	{name: "policy: two joins", role: "chain", sql: columns + newest},
	{name: "policy: recursive", role: "recursive", sql: columns + newest},
	{name: "policy: loop", role: "loop", sql: columns + newest},
	{name: "policy: handler", role: "handler", sql: columns + newest},
	{name: "policy: EXECUTE", role: "execute", sql: columns + newest},
	{name: "policy: long helper", role: "long", sql: inGroup + newest, param: groupOf},
	{name: "revoke, top 20", role: "exists", sql: columns + newest, do: leaveOwn, undo: joinOwn},
	{name: "revoke, totals", role: "exists", sql: totals, do: leaveOwn, undo: joinOwn},
	{name: "grant 10 rows, totals", role: "exists", sql: totals, do: joinSmall, undo: leaveSmall},
}

// migrations are run in this order, under users of the feature "policy: IN".
var migrations = []struct{ name, sql string }{
	{"add a column", "ALTER TABLE items ADD COLUMN extra int NOT NULL DEFAULT 7"},
	{"drop a column", "ALTER TABLE items DROP COLUMN extra"},
	{"create an index", "CREATE INDEX ON items (m, n)"},
	{"change the policy", "ALTER POLICY listed ON items USING (id >= 0 AND group_id IN (SELECT group_id FROM members WHERE user_id = viewer() AND active))"},
	{"rewrite the table", "ALTER TABLE items ALTER COLUMN m TYPE bigint"},
}

// expensive are queries that go on until one of the node's limits ends them, or nearly.
var expensive = []string{
	"SELECT count(*) FROM items a JOIN items b ON a.n + b.m = 7",
	"SELECT id FROM items WHERE repeat(name, 50) ~ '(a|b|c)+x$' ORDER BY id LIMIT 5",
	"SELECT id FROM items ORDER BY md5(name || code) LIMIT 5",
	"SELECT count(DISTINCT i % 1000) FROM generate_series(1, 100000000) AS i",
}
