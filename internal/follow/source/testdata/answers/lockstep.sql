CREATE TABLE t (id int PRIMARY KEY, team int, tags text[], data jsonb, took interval, at time); INSERT INTO t VALUES (1, 1, '{a,b,c}', '[{"b": [1, 2]}, {"b": []}]', '1 mon 2 days 3 hours', '10:00'), (2, 1, NULL, '[{"b": [3]}]', '00:00:01.000001', '11:30'), (3, 2, '{}', '[]', NULL, NULL), (4, 1, '{d}', NULL, '-7 days', '23:59')
-- Several set functions in a select list.
? SELECT id, unnest(tags), generate_series(1, id) FROM t
? SELECT id, unnest(tags), generate_subscripts(tags, 1), jsonb_array_elements(data), unnest(tags) || '!' FROM t
? SELECT id, jsonb_array_elements(jsonb_array_elements(data) -> 'b') FROM t
? SELECT id, generate_series(1, generate_series(1, id)), unnest(tags), generate_series(0, generate_series(2, 3)) FROM t
? SELECT generate_series(1, 3) + generate_series(10, 11), jsonb_each('{"a": 1}'), (jsonb_each_text('{"a": 1, "b": 2}')).key
? SELECT array_agg(x) FROM (SELECT unnest('{c,a,b}'::text[]), generate_series(5, 1, -1)) x
? SELECT team, unnest(array_agg(id ORDER BY id)), generate_series(1, count(*) + 1) FROM t GROUP BY team
? SELECT id, unnest(tags) u, generate_series(1, 2) g FROM t ORDER BY g DESC, u, id LIMIT 3
? SELECT DISTINCT unnest(tags) IS NULL, generate_series(1, 2) FROM t
? SELECT generate_series(1, 2), generate_series(1, 2, 0)
CREATE FUNCTION two() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT * FROM generate_series(1, 2)'
! beside another ? SELECT two(), generate_series(1, 3)
! beside another ? SELECT generate_series(1, 3), two()
-- Percentiles of intervals, and at several fractions.
? SELECT team, percentile_cont(0.5) WITHIN GROUP (ORDER BY took), percentile_cont(0.77) WITHIN GROUP (ORDER BY took DESC), percentile_cont(0.9) WITHIN GROUP (ORDER BY took) FROM t GROUP BY team
? SELECT team, percentile_cont(0.3) WITHIN GROUP (ORDER BY at), percentile_disc(0.3) WITHIN GROUP (ORDER BY took), mode() WITHIN GROUP (ORDER BY took) FROM t GROUP BY team
? SELECT team, percentile_cont(ARRAY[0, 0.25, NULL, 0.95, 1]) WITHIN GROUP (ORDER BY took), percentile_cont('{{0.1},{0.6}}'::float8[]) WITHIN GROUP (ORDER BY id) FROM t GROUP BY team
? SELECT percentile_disc(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY tags[1]), percentile_disc('{}'::float8[]) WITHIN GROUP (ORDER BY id) FROM t
? SELECT percentile_cont(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY took) FROM t
? SELECT percentile_cont(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY took) FROM t WHERE id = 3
