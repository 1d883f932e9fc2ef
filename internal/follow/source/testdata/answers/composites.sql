CREATE EXTENSION citext; CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TYPE address AS (street varchar(8), gone int, number positive, since timestamptz); ALTER TYPE address DROP ATTRIBUTE gone
CREATE TYPE person AS (name citext, mood mood, home address, former address[], tags text[], extra jsonb, span int4range, weight float8)
CREATE TABLE t (id int PRIMARY KEY, a address, p person, list address[])
INSERT INTO t VALUES (1, ('a "b\,)', 3, '2024-01-02 03:04+00'), ROW('Ann', 'glad', ROW('', 1, NULL), ARRAY[('x y', 2, '2020-01-01')::address, NULL], '{a,"b c",NULL}', '{"k": [1, "\""]}', '[1,4)', 0.1), '{"(u,1,)","(v,2,)"}'), (2, NULL, NULL, NULL), (3, (NULL, NULL, NULL), ROW('bob', 'sad', NULL, '{}', NULL, 'null', 'empty', 'NaN'), '{NULL,"(,,)"}')
CREATE TABLE small (id int PRIMARY KEY, name text); INSERT INTO small VALUES (1, 'one'), (2, NULL); CREATE TABLE held (id int PRIMARY KEY, s small); INSERT INTO held SELECT id, s FROM small s
? SELECT * FROM t
? SELECT (a).street, (a).number + 1, (a).since + interval '1 day', (p).home.number, (p).tags[2], (p).extra -> 'k', upper((p).span), (p).former[1].street FROM t
? SELECT (a).*, (p).* FROM t
? SELECT id FROM t WHERE (p).name = 'ANN' OR (p).mood < 'glad'
? SELECT array_agg(id ORDER BY (p).mood) FROM t
? SELECT (a).street, count(*) FROM t GROUP BY (a).street
? SELECT (a).number FROM t GROUP BY (a).street
? SELECT street(a), number(home(p)) FROM t
? SELECT (a).missing FROM t
? SELECT a IS NULL, a IS NOT NULL, (p).home IS NULL, list IS NULL, a IS DISTINCT FROM NULL, ROW(a) IS NULL FROM t
? SELECT to_json(a), to_jsonb(p), to_json(list), row_to_json(p), array_to_json(list), json_build_object('p', p) FROM t
? SELECT json_agg(t ORDER BY id), jsonb_agg(p ORDER BY id) FROM t
? SELECT id, u.* FROM t, unnest(list) WITH ORDINALITY u
? SELECT id, u, u IS NULL, to_json(u) FROM t, unnest(list) u
? SELECT unnest(list), cardinality(list), list[2], (list[2]).street, list[1:1], list || a FROM t
? SELECT (array_agg(a ORDER BY id))[1].number, array_agg(a ORDER BY id), to_json(array_agg(a ORDER BY id)) FROM t
? SELECT (array_agg(s ORDER BY id))[1].name FROM small s
? SELECT u.name FROM unnest(ARRAY(SELECT s FROM small s)) u
? SELECT (s).name, to_json(s), s IS NOT NULL FROM held
? SELECT ROW('too long a street', id, NULL)::address, (ROW('s', '4', '2020-01-01')::address).since FROM t
? SELECT (ROW('s', -id, NULL)::address).number FROM t
? SELECT ROW(1)::address
? SELECT to_json(ROW('n', 'sad', ROW('s', id, NULL), list, NULL, NULL, NULL, 1)::person), (ROW('n', 'sad', a, ARRAY[a], NULL, NULL, NULL, 1)::person).former[1].number FROM t
? SELECT ARRAY[('a', 1, NULL), ('b', 2, NULL)]::address[], coalesce(a, ('z', 9, NULL)::address), (coalesce(a, ('z', 9, NULL)::address)).number FROM t
? SELECT ' ("a""b", 7 ,2020-01-01) '::address, ('(,,)'::address).number
? SELECT '(a,1)'::address
? SELECT '(a,0,)'::address
? SELECT '(too long a street,1,)'::address
? SELECT x.id, y.id, x.a = y.a, x.a IS DISTINCT FROM y.a, x.list[1] = ('u', 1, NULL)::address FROM t x, t y
? SELECT * FROM json_populate_record(NULL::address, '{"street": "s", "number": 2}')
CREATE FUNCTION label(a address) RETURNS text LANGUAGE sql STABLE AS $$ SELECT a.street || ($1).number $$
CREATE FUNCTION moved(a address) RETURNS address LANGUAGE plpgsql STABLE AS $$ DECLARE b address; BEGIN b := a; b.number := b.number + 1; RETURN b; END $$
CREATE FUNCTION home_of(i int) RETURNS address LANGUAGE sql STABLE AS $$ SELECT a FROM t WHERE id = i $$
CREATE FUNCTION each_of(l address[]) RETURNS SETOF address LANGUAGE plpgsql STABLE AS $$ DECLARE b address; BEGIN FOREACH b IN ARRAY coalesce(l, '{}') LOOP RETURN NEXT b; END LOOP; END $$
? SELECT label(a), moved(a), label(moved(a)), label(('s', 1, NULL)), label('(s,2,)'), (home_of(id)).street FROM t
? SELECT id, e.* FROM t, each_of(list) e
? SELECT * FROM each_of(ARRAY[('a', 1, NULL)::address])
? SELECT array_agg(id ORDER BY a DESC), (SELECT a FROM t ORDER BY a LIMIT 1), (SELECT id FROM t ORDER BY list[2] NULLS FIRST OFFSET 2) FROM t
! comparing ? SELECT DISTINCT a FROM t
CREATE TYPE pair AS (x int, y int, z int); CREATE VIEW pairs AS SELECT ROW(id, 10, 20)::pair AS made, '(1,2,3)'::pair AS written FROM t
? SELECT (made).z, to_json(made), (written).z FROM pairs
ALTER TYPE pair DROP ATTRIBUTE y, ADD ATTRIBUTE w int; ALTER TYPE address RENAME ATTRIBUTE street TO road
? SELECT (made).z, to_json(made), (written).z FROM pairs
? SELECT to_json(p) FROM t
ALTER TYPE mood RENAME TO temper; ALTER TYPE temper RENAME VALUE 'sad' TO 'low'; ALTER TABLE small ADD size int
? SELECT (p).mood < 'glad', to_json(p) FROM t
? SELECT to_json(s) FROM held
ALTER ROLE authenticated SET TimeZone = 'Asia/Tokyo'
! TimeZone ? SELECT coalesce(a, ('z', 9, '2020-01-01')::address)::text FROM t
ALTER ROLE authenticated RESET TimeZone
CREATE TYPE score AS (n int); CREATE FUNCTION backwards(score, score) RETURNS int LANGUAGE sql AS 'SELECT $2.n - $1.n'; CREATE FUNCTION beats(score, score) RETURNS boolean LANGUAGE sql AS 'SELECT $2.n < $1.n'
CREATE OPERATOR < (leftarg = score, rightarg = score, function = beats); CREATE OPERATOR CLASS best_first DEFAULT FOR TYPE score USING btree AS OPERATOR 1 <, FUNCTION 1 backwards(score, score)
! operator class ? SELECT id FROM t ORDER BY ROW(id)::score
