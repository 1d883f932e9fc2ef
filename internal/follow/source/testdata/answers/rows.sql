CREATE TABLE things (id int PRIMARY KEY, gone int, name text, tags text[]); ALTER TABLE things DROP gone; INSERT INTO things VALUES (1, 'a', NULL), (2, 'b', '{c}')
CREATE FUNCTION label(t things) RETURNS text LANGUAGE sql STABLE AS $$ SELECT t.id || t.name $$; CREATE FUNCTION twice(t things) RETURNS SETOF things LANGUAGE sql STABLE AS $$ SELECT t.* UNION ALL SELECT t.* $$
? SELECT * FROM json_populate_record(NULL::things, '{"id": 1, "tags": ["a"]}')
? SELECT * FROM jsonb_populate_recordset(NULL::things, '[{"id": 1}, {"name": 2}]')
? SELECT jsonb_populate_recordset(t, '[{"id": null}, {"name": 2}]') FROM things t
? SELECT jsonb_populate_record(NULL::things, NULL) IS NULL, (jsonb_populate_record(NULL::things, '{"name": "x"}')).name
? SELECT label(l), l.label, to_json(l::things), (twice(l)).*, (l).* FROM (SELECT 1::int2 AS a, 'x' AS b, NULL::text[] AS c) l
? SELECT label(l), l::things IS NULL, (l::things)::text FROM (SELECT) x LEFT JOIN (SELECT 1 AS a, 'x' AS b, NULL::text[] AS c) l ON false
? SELECT label(ROW(1, 'a', '{b}')), (ROW(1.6, 2, NULL)::things).*, (ROW(1, 'x'::text)).*
? SELECT label(ROW(1.6, 'a', NULL))
? SELECT ROW(1, 'a')::things
? SELECT (1).*
? SELECT (t).*, count(*) FROM things t GROUP BY id ORDER BY 2
? SELECT (t).* FROM things t GROUP BY name
? SELECT id, (jsonb_each(to_jsonb(t))).* FROM things t
! beside another ? SELECT jsonb_populate_recordset(NULL::things, '[{}]'), generate_series(1, 2)
CREATE VIEW filled AS SELECT name FROM json_populate_record(NULL::things, '{"id": 1}')
! making a row of things ? TABLE filled
CREATE SCHEMA extensions; GRANT USAGE ON SCHEMA extensions TO PUBLIC; CREATE EXTENSION pgcrypto SCHEMA extensions
? SELECT extensions.digest(name, a), extensions.digest(name::bytea, a), extensions.hmac(name, 'key', a) FROM things, unnest('{md5,sha1,sha224,SHA256,sha384,sha512}'::text[]) a
! hash algorithm ? SELECT extensions.digest('a', 'ripemd160')
? SELECT ts_filter('a:1A,2 b:3B c'::tsvector, '{a,d}'), pg_size_pretty(id * 123456789::bigint) FROM things
? SELECT (t).* FROM (SELECT name, tags FROM things) t GROUP BY name, tags
? SELECT name, (SELECT count(*) FROM (SELECT (u).* FROM things u WHERE u.name = t.name) x) FROM things t GROUP BY name
