CREATE TABLE t (id int PRIMARY KEY, a text, b int, tags text[], v varchar(9)); CREATE TABLE u (id int PRIMARY KEY, b int, twice int GENERATED ALWAYS AS (b * 2) STORED)
INSERT INTO t VALUES (1, 'x', 1, '{p,q}', 'k'), (2, 'x', 2, '{s,r,t}', 'k'), (3, 'y', 0, '{}', 'l'), (4, NULL, NULL, '{z}', NULL); INSERT INTO u VALUES (1, 1), (2, 1), (9, 3)

-- A function's rows come after the sort and DISTINCT ON, unless those need them.
? SELECT DISTINCT ON (a) a, unnest(tags) FROM t ORDER BY a, id DESC
? SELECT DISTINCT ON (a) a, upper(unnest(tags)) FROM t ORDER BY a, id DESC LIMIT 2
? SELECT DISTINCT ON (id) id, unnest(tags) FROM t ORDER BY id
? SELECT DISTINCT ON (id) id, unnest(tags) FROM t
? SELECT DISTINCT ON (a) a, unnest(tags) g FROM t ORDER BY a, g DESC
? SELECT DISTINCT ON (unnest(tags)) id FROM t ORDER BY unnest(tags), id
? SELECT DISTINCT ON (a) a, generate_series(1, count(*)) FROM t GROUP BY a, b > 9 ORDER BY a
? SELECT DISTINCT ON (a) a, generate_series(1, 2), row_number() OVER (ORDER BY id) FROM t ORDER BY a, id
? SELECT DISTINCT a, generate_series(1, 2) FROM t ORDER BY a
? SELECT id, unnest(tags) FROM t ORDER BY id DESC LIMIT 3
? SELECT id, unnest(tags) FROM t ORDER BY id DESC LIMIT 2 OFFSET 3
? SELECT id, g FROM t, unnest(tags) g ORDER BY id DESC LIMIT 2
? SELECT string_agg(g, '') FROM (SELECT unnest(tags) g FROM t ORDER BY id DESC) s
? SELECT unnest(tags) g, count(*) FROM t GROUP BY g
? SELECT unnest(tags), count(*) FROM (SELECT tags || a AS tags FROM t) s GROUP BY unnest(tags)
? SELECT a, generate_series(1, 2) FROM t GROUP BY a

-- Where one is not allowed.
? SELECT CASE WHEN id > 1 THEN unnest(tags) END FROM t
? SELECT CASE unnest(tags) WHEN 'p' THEN 1 END FROM t
? SELECT CASE WHEN unnest(tags) = 'p' THEN 1 END FROM t
? SELECT unnest(tags), coalesce(unnest(tags), 'a') FROM t
? SELECT unnest(tags) = 'p' AND true FROM t
? SELECT NOT unnest(ARRAY[true]) FROM t
? SELECT unnest(ARRAY[true]) IS TRUE FROM t
? SELECT generate_series(1, 3) BETWEEN 1 AND 2
? SELECT generate_series(1, 3) IN (1, 2), nullif(generate_series(1, 3), 2), greatest(generate_series(1, 3), 2)
? SELECT generate_series(1, 3) IN (id, b) FROM t
? SELECT coalesce((SELECT unnest(tags) LIMIT 1), 'a') FROM t
? SELECT a FROM t GROUP BY a HAVING generate_series(1, 2) = 1
? SELECT * FROM unnest(DISTINCT ARRAY[1, 1])
? SELECT * FROM generate_series(1, 2) FILTER (WHERE false)
? SELECT * FROM sum(1)

-- Keys of grouping sets are items of the select list, and columns of FROM, however they are computed.
? SELECT a x, a y, count(*) FROM t GROUP BY ROLLUP (x, y)
? SELECT a x, a y, count(*) FROM t GROUP BY GROUPING SETS (1, 2)
? SELECT b + 1 x, b + 1 y, count(*) FROM t GROUP BY CUBE (x, y)
? SELECT a, a, count(*) FROM t GROUP BY ROLLUP (t.a)
? SELECT a x, a y, count(*) FROM t GROUP BY ROLLUP (y)
? SELECT a x, a y, count(*) FROM t GROUP BY GROUPING SETS (y, a)
? SELECT a x, a y, count(*) FROM t GROUP BY x, y ORDER BY y
? SELECT b, b::bigint, count(*) FROM t GROUP BY GROUPING SETS (b, b::bigint)
? SELECT v, v::text, grouping(v), grouping(v::text) FROM t GROUP BY GROUPING SETS (v, v::text)
? SELECT x, y, grouping(x, y), count(x) FROM (SELECT a x, a y FROM t) s GROUP BY CUBE (x, y)
? SELECT h, upper(a), h || a, count(*) FROM (SELECT upper(a) h, a FROM t) s WHERE h <> 'Y' GROUP BY GROUPING SETS (h, a) HAVING h IS NULL OR count(h) > 1
? SELECT k, a, count(*) FROM (SELECT 'all' k, a FROM t) s GROUP BY ROLLUP (k, a)
? WITH s AS (SELECT b + 1 c, b FROM t) SELECT c, b + 1, sum(c) OVER (ORDER BY c, b) FROM s WHERE b IS NOT NULL GROUP BY GROUPING SETS (c, b)
? SELECT twice, b * 2 FROM u GROUP BY GROUPING SETS (twice, b)
? SELECT t.a, l.z FROM t, LATERAL (SELECT t.a z) l GROUP BY GROUPING SETS (t.a, l.z)
? SELECT (SELECT count(*) FROM (SELECT t.b k FROM u) s GROUP BY ROLLUP (k) HAVING k IS NULL LIMIT 1) FROM t WHERE id = 1
? SELECT b, s.b, j.b, count(*) FROM (SELECT b + 0 b FROM t) s JOIN u USING (b) AS j GROUP BY ROLLUP (b)
? SELECT b, count(*) FROM t FULL JOIN u USING (b) GROUP BY t.b, u.b
? SELECT b, count(*) FROM (t FULL JOIN u USING (b)) j GROUP BY ROLLUP (j.b)
? SELECT id, a, b, count(*) FROM t GROUP BY id, ROLLUP (b)
? SELECT id, a FROM t GROUP BY ROLLUP (id)
? SELECT id, twice, u FROM u GROUP BY id
? SELECT upper(a) FROM (SELECT upper(a) h, a FROM t) s GROUP BY h
? SELECT h FROM (SELECT upper(a) h, a FROM t) s GROUP BY a
? SELECT y FROM (SELECT a x, a y FROM t) s GROUP BY x
? SELECT k FROM (SELECT 1 k, a FROM t) s GROUP BY a
? SELECT a, sum(CASE WHEN b <> 0 THEN r END) FROM (SELECT a, b, 10 / b r FROM t) s GROUP BY a
? SELECT DISTINCT count(*) FROM t GROUP BY a
? SELECT s, count(*) FROM (SELECT upper(a) FROM t) s GROUP BY s

-- Under RECURSIVE each query sees all the others.
? WITH RECURSIVE x AS (SELECT id FROM u), u AS (SELECT id + 100 id FROM t) SELECT * FROM x
? WITH x AS (SELECT id FROM u), u AS (SELECT id + 100 id FROM t) SELECT * FROM x
? WITH RECURSIVE x AS (SELECT (SELECT max(k) FROM y)), y (k) AS (SELECT * FROM z), z AS (SELECT 5) SELECT * FROM x, y
? WITH y AS (SELECT 1) SELECT * FROM (WITH RECURSIVE x AS (TABLE y), y AS (SELECT 2) TABLE x) s
? WITH RECURSIVE x AS (TABLE u), u AS (TABLE x) TABLE x
? WITH x (a, b) AS (SELECT 1) SELECT 2

-- Nothing that is written goes unread.
? SELECT id FROM t WINDOW w AS (ORDER BY nothing)
? SELECT 1 FROM t WINDOW w AS (ORDER BY count(*))
? SELECT 1 FROM t WINDOW w AS (), w AS ()
? SELECT id FROM t UNION SELECT id FROM u ORDER BY -id
? SELECT 1 FROM t JOIN u USING (id, id)
? SELECT (SELECT count(*) FROM u t RIGHT JOIN LATERAL (SELECT t.id) l ON true) FROM t
? SELECT count(*) FROM t FULL JOIN unnest(t.tags) ON true
CREATE SCHEMA other; CREATE TABLE other.t (id int); GRANT USAGE ON SCHEMA other TO authenticated
? SELECT t.id FROM t, other.t
? SELECT public.t.id FROM t, other.t

-- What follows mere arguments in FROM keeps its order.
CREATE TABLE ranked (id int PRIMARY KEY, kind int, score int); INSERT INTO ranked VALUES (1, 1, 20), (2, 1, 30), (3, 1, 10), (4, 2, 5), (5, 2, 6); GRANT SELECT ON ranked TO PUBLIC
CREATE FUNCTION best(k int) RETURNS SETOF ranked LANGUAGE sql STABLE AS $$ SELECT * FROM ranked WHERE kind = k ORDER BY score DESC $$
CREATE FUNCTION worst(k int) RETURNS SETOF ranked LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY SELECT * FROM ranked WHERE kind = k ORDER BY score; END $$
? SELECT json_agg(r.id) FROM (SELECT '{"k": 1}'::json AS j) p, LATERAL (SELECT k FROM json_to_record(p.j) AS _(k int) LIMIT 1) b, LATERAL best(b.k) r
? SELECT json_agg(r.id) FROM (SELECT '{"k": 1}'::json AS j) p, LATERAL (SELECT k FROM json_to_record(p.j) AS _(k int) LIMIT 1) b, LATERAL worst(b.k) r
? SELECT json_agg(r.id) FROM (SELECT '[{"k": 1}]'::json AS j) p, LATERAL (SELECT * FROM json_to_recordset(p.j) AS _(k int) LIMIT 1) b, LATERAL best(b.k) r
? SELECT json_agg(r.id) FROM json_to_recordset('[{"k": 2}, {"k": 1}]') AS b(k int), best(b.k) r
? WITH p AS (SELECT '{"k": 1}'::json AS j), b AS (SELECT CASE WHEN json_typeof(j) = 'array' THEN j ELSE json_build_array(j) END AS val FROM p), a AS (SELECT * FROM json_to_recordset((SELECT val FROM b)) AS _(k int)) SELECT json_agg(r.id) FROM (SELECT * FROM best(k := (SELECT k FROM a LIMIT 1))) r
? WITH a AS (SELECT 1 AS k), source AS (SELECT r.* FROM a, LATERAL best(a.k) r) SELECT (SELECT count(*) FROM source), json_agg(page.id) FROM (SELECT * FROM source LIMIT 2 OFFSET 1) page
? SELECT array_agg(r.id) FROM (VALUES (1)) v(k) CROSS JOIN LATERAL best(v.k) r
? SELECT array_agg(r.id) FROM unnest(ARRAY[2, 3, 1]) k LEFT JOIN best(k) r ON true
? SELECT array_agg(r.id) FROM (SELECT 1 AS k) v LEFT JOIN LATERAL best(v.k) r ON true
? SELECT array_agg(r.id) FROM unnest(ARRAY[2, 1]) WITH ORDINALITY v(k, n) JOIN LATERAL (SELECT id FROM ranked WHERE kind = v.k ORDER BY score DESC LIMIT 2) r ON true
? SELECT array_agg(id) FROM (SELECT r.id FROM (SELECT 1 AS k) v, best(v.k) r LIMIT 2) page

-- PostgREST reads these back in every query. Anywhere else they are settings like any other.
CREATE FUNCTION status_so_far() RETURNS text LANGUAGE sql STABLE AS $$ SELECT current_setting('response.status', true) $$
? SELECT current_setting('response.headers', true), nullif(current_setting('response.status', true), '')
? SELECT current_setting('response.headers')
! response.status ? SELECT status_so_far()
! response.other ? SELECT current_setting('response.other', true)
