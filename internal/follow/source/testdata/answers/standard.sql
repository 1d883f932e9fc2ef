CREATE EXTENSION citext; CREATE EXTENSION fuzzystrmatch; CREATE EXTENSION "uuid-ossp"
CREATE TABLE t AS SELECT i AS id, nullif(i * i % 17, 4) AS n, timestamptz '2024-01-28' + nullif(i * i % 41, 1) * interval '37 hours' AS at FROM generate_series(1, 40) i; ALTER TABLE t ADD PRIMARY KEY (id)
INSERT INTO t VALUES (41, 2147483647, 'infinity'), (42, -2147483648, '-infinity')
? SELECT id, sum(id) OVER (ORDER BY n RANGE 3 PRECEDING), count(*) OVER (ORDER BY n DESC RANGE BETWEEN 1 FOLLOWING AND 6 FOLLOWING), min(id) FILTER (WHERE id > 9) OVER (ORDER BY n NULLS FIRST RANGE BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING) FROM t
? SELECT id, sum(id) OVER (PARTITION BY id % 2 ORDER BY at RANGE BETWEEN '7 days' PRECEDING AND CURRENT ROW), first_value(at) OVER (ORDER BY at DESC NULLS LAST RANGE BETWEEN interval '1 month' PRECEDING AND UNBOUNDED FOLLOWING), lag(id) OVER (ORDER BY id RANGE 1 PRECEDING) FROM t
? SELECT at::date, sum(count(*)) OVER (ORDER BY at::date RANGE BETWEEN '3 days' PRECEDING AND '36 hours' FOLLOWING), count(*) OVER (ORDER BY avg(id) RANGE BETWEEN 1.5 PRECEDING AND 3 PRECEDING) FROM t GROUP BY 1
? SELECT count(*) OVER (ORDER BY n RANGE -1 PRECEDING) FROM t
? SELECT count(*) OVER (ORDER BY n RANGE NULL PRECEDING) FROM t
? SELECT count(*) OVER (ORDER BY id RANGE '3000000000' PRECEDING) FROM t
? SELECT count(*) OVER (ORDER BY at RANGE 1 PRECEDING) FROM t
? SELECT count(*) OVER (ORDER BY n, id RANGE 1 PRECEDING) FROM t

-- The NULL comes first, since PostgreSQL's JSON_EXISTS of one is false after a row that had an error.
CREATE TABLE people (id int PRIMARY KEY, email citext, j jsonb); INSERT INTO people VALUES (4, NULL, NULL), (1, 'Ann.A@Example.com', '{"a": 1.50, "b": [1, "x"], "c": true}'), (2, 'böb', '{"a": "7", "b": [2], "c": null}'), (3, '', '[]')
? SELECT split_part(email, '@', 2), split_part(email, 'a', 2), split_part(email, '', 1), replace(email, 'A.', '\&-'), replace(email, '', 'x'), strpos(email, 'EX') FROM people
? SELECT levenshtein(a.email::text, b.email::text), levenshtein(a.email::text, 'bob'), uuid_generate_v5(uuid_nil(), a.email::text) FROM people a, people b
? SELECT levenshtein(repeat('a', 256), email::text) FROM people
!15 JSON_OBJECT ? SELECT json_object('id': id, (email::text) VALUE NULL), json_object('j': j), json_object((('k')::text) VALUE email RETURNING jsonb), json_object() FROM people WHERE id < 4
!15 JSON_OBJECT ? SELECT json_object(email: 1) FROM people
!15 JSON_ARRAY ? SELECT json_array(id, email), json_array(email, j NULL ON NULL), json_array(j, p RETURNING json), json_array() FROM people p
!15 JSON_ARRAY ? SELECT json_array(id % 2 RETURNING jsonb), json_object('n': count(*)) FROM people GROUP BY json_array(id % 2 RETURNING jsonb)
!16 JSON_VALUE ? SELECT json_value(j, '$.a'), json_value(j, '$.a' RETURNING int), json_value(j, '$.b'), json_value(j, '$.b[*]'), json_value(j, '$.b[*].abs()'), json_value(j, '$.c'), json_value(j, '$.c' RETURNING boolean) FROM people
!16 JSON_QUERY ? SELECT json_query(j, '$.b'), json_query(j::json, '$.b[*]'), json_query(j::text, '$.c'), json_exists(j, 'strict $.a'), json_exists(j, '$.b[*].abs()'), json_exists((SELECT j), '$.b ? (@ > 1)') FROM people
!16 JSON_VALUE ? SELECT json_value(email::text, '$.a') FROM people
!16 JSON_VALUE ? SELECT json_value(j, '$.a'), count(*) FROM people GROUP BY json_value(j, '$.a')
! UNIQUE ? SELECT json_object('a': 1 WITH UNIQUE KEYS)
