CREATE TABLE t (id int PRIMARY KEY, n int, word text, short varchar(5), flag boolean, c char(4), at timestamp(0), amount numeric(6,2)); CREATE DOMAIN pos AS int CHECK (VALUE > 0); CREATE TABLE d (id int, p pos, ps pos[]); CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN happy AS mood CHECK (VALUE > 'sad'); CREATE DOMAIN obj AS jsonb CHECK (jsonb_typeof(VALUE) = 'object'); CREATE DOMAIN iv AS interval hour to minute
INSERT INTO t VALUES (1, 2, '1', 'a', true, 'a', '2020-01-01', 1.5), (2, 0, 'x', 'b', false, 'b', null, 2), (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL); INSERT INTO d VALUES (1, 1, '{1}')

-- Where a value becomes one of a domain.
? SELECT ps = '{0}' FROM d
? SELECT ps @> '{0}' FROM d
? SELECT ps || '{0}' FROM d
? SELECT array_append(ps, '0') FROM d
? SELECT array_append(ps, 0) FROM d
? SELECT p = ANY ('{0}') FROM d
? SELECT ARRAY[p, '0'] FROM d
? SELECT ARRAY[p, p] = '{0}' FROM d
? SELECT lag(p, 1, '0') OVER () FROM d
? SELECT nullif(p, 0), greatest(p, '0') FROM d
? SELECT ps FROM d UNION ALL SELECT '{0}'
? SELECT p FROM d UNION ALL SELECT '0'
? SELECT array_position(ps, '0') FROM d
? SELECT pos(n) FROM t
? SELECT pos('0')
? SELECT pos '0'
? SELECT 'sad'::happy
? SELECT 'glad'::happy, '{}'::obj -> 'a', '1:2:3'::iv, '5'::iv, word::iv FROM t WHERE id = 1
? SELECT '[]'::obj
? SELECT id FROM t LIMIT 1::pos
? SELECT n::pos FROM t WHERE false
? SELECT 0::pos FROM t WHERE false
? SELECT CASE WHEN id > 5 THEN 0::pos END FROM t
? SELECT count(*) FROM (SELECT n::pos FROM t) s
? SELECT n::pos IS NULL FROM t
? SELECT ROW(n::pos) IS NULL FROM t
? SELECT ARRAY[]::pos[], NULL::pos[], ARRAY[ARRAY[1]]::pos[], ARRAY[ps]::pos[] FROM d
? SELECT n::pos FROM t WHERE n > 0 GROUP BY n::pos
? SELECT DISTINCT ps::int[]::pos[] FROM d ORDER BY ps::int[]::pos[]
? SELECT ARRAY[n]::pos[] FROM t WHERE n > 0 GROUP BY ARRAY[n]::pos[]

-- Windows, groups, limits, set operations and FROM.
? SELECT sum(id) OVER (ORDER BY id) FROM t WINDOW w AS (ORDER BY rank() OVER ())
? SELECT sum(id) OVER (w) FROM t WINDOW w AS (ORDER BY id ROWS 1 PRECEDING)
? SELECT sum(id) OVER w, count(*) FROM t GROUP BY id WINDOW w AS (ORDER BY sum(n))
? SELECT count(*) FROM t ORDER BY id
? SELECT 1 FROM t HAVING true
? SELECT 1 FROM t GROUP BY ()
? SELECT count(*) FROM t WHERE false GROUP BY GROUPING SETS ((), ())
? SELECT count(*) FROM t WHERE false GROUP BY 'a'::text
? SELECT 1, count(*) FROM t WHERE false GROUP BY 1
? SELECT n, count(*) FROM t GROUP BY ROLLUP (n) HAVING n IS NULL
? SELECT n, (SELECT n), (SELECT count(*) FROM d WHERE d.id = t.n) FROM t GROUP BY ROLLUP (n)
? SELECT n > 0, NOT n > 0, n IS NULL FROM t GROUP BY GROUPING SETS (n > 0, n)
? SELECT NOT n > 0, n <= 0 FROM t GROUP BY GROUPING SETS (n > 0, n <= 0)
? SELECT NOT n > 0 FROM t GROUP BY n > 0
? SELECT (n > 0 AND flag) AND id > 1 FROM t GROUP BY n > 0 AND flag, id > 1
? SELECT CASE WHEN flag THEN 1 END, (n > 0 OR flag) IS TRUE FROM t GROUP BY flag, n > 0 OR flag
? SELECT coalesce(n, 5), n FROM t GROUP BY GROUPING SETS (coalesce(n, 5), n)
? SELECT (SELECT 1 FROM d) x FROM t GROUP BY ROLLUP (x)
? SELECT now() IS NULL x, count(*) FROM t GROUP BY ROLLUP (x)
? SELECT count(*) FROM t GROUP BY n HAVING NOT n > 0
? SELECT count(*) FROM t GROUP BY n > 0 HAVING NOT n > 0
? SELECT n FROM t GROUP BY ROLLUP (n) ORDER BY grouping(n), n LIMIT 3
? SELECT DISTINCT ON (n > 0) n > 0 FROM t GROUP BY ROLLUP (n > 0), id ORDER BY n > 0
! write it the same ? SELECT at, at > timestamp '2019-06-01' FROM t GROUP BY at, ROLLUP (at > '2019-6-1')
! write it the same ? SELECT n, count(*) OVER (PARTITION BY n IN ('2', '5')) FROM t GROUP BY n, CUBE (n IN (2, 5))
! write it the same ? SELECT word, NOT word = ANY ('{1, x}') FROM t GROUP BY word, ROLLUP (word = ANY ('{1,x}'))
? SELECT at, at > timestamp '2019-06-01', at > '2021-1-1' FROM t GROUP BY at, at > '2019-6-1', ROLLUP (at > '2021-1-1')
! write it the same ? SELECT at > '2019-6-1' AS k, count(*) FROM t GROUP BY GROUPING SETS ((at > '2019-06-01'), (k, id))
! write it the same ? SELECT word = ANY ('{1,x}'), count(*) FROM t GROUP BY CUBE (1, word = ANY ('{1, x}'))
! write it the same ? SELECT at, coalesce(at, date '2019-06-01') FROM t GROUP BY at, ROLLUP (coalesce(at, '2019-06-01'))
! write it the same ? SELECT id, id * '1'::numeric(4,1) FROM t GROUP BY id, ROLLUP (id * 1.0::numeric(4,1))
? SELECT at > '2019-6-1' AS k, at > '2021-1-1', count(*) FROM t GROUP BY GROUPING SETS ((at > '2019-6-1'), (k, id), (at > '2021-1-1'))
? SELECT at, at > '2019-06-02' FROM t GROUP BY at, ROLLUP (at > '2019-6-1')
? SELECT grouping(n) FROM t WHERE grouping(n) = 0 GROUP BY n
! outer query ? SELECT (SELECT grouping(t.n) FROM d) FROM t GROUP BY ROLLUP (n)
? SELECT n FROM t GROUP BY n, ROW(n, id)
? SELECT grouping(n) g FROM t GROUP BY n, g
? SELECT t.* FROM t LEFT JOIN (SELECT 1 k FROM d) s ON false GROUP BY t.id, s
? SELECT 1 FROM t LIMIT -1
? SELECT 1 FROM t OFFSET -1
? SELECT EXISTS (SELECT FROM t LIMIT -1)
? SELECT EXISTS (SELECT count(*) FROM t WHERE false), EXISTS (SELECT unnest('{}'::int[]))
? SELECT id FROM t LIMIT 1.5
? SELECT id FROM t ORDER BY id FETCH FIRST NULL ROWS ONLY
? (SELECT id FROM t ORDER BY id DESC LIMIT 1) UNION ALL (SELECT 5) ORDER BY 1 LIMIT 1
? SELECT NULL UNION SELECT NULL UNION SELECT 1
? SELECT '1' UNION SELECT 1
? (SELECT DISTINCT '1') UNION SELECT 1
? SELECT FROM t UNION SELECT FROM t
? SELECT FROM t EXCEPT ALL SELECT FROM d
? SELECT * FROM (SELECT 1) a (x, y)
? SELECT * FROM t a (x) JOIN t b (x) USING (x) j
? SELECT * FROM (VALUES (1), (2.5)) v
? SELECT x.* FROM generate_series(1, 2) WITH ORDINALITY x (a)
? SELECT x FROM jsonb_each('{"a":1}') x
? SELECT x FROM jsonb_array_elements('[1]') x
? SELECT x FROM coalesce(1, 2) x
? SELECT t.n FROM t a
? WITH t AS (SELECT 1 id) SELECT public.t.id FROM public.t
? SELECT to_jsonb(s) FROM (SELECT t x FROM t WHERE id = 1) s
? SELECT to_jsonb(x) FROM (SELECT s x FROM (SELECT 1 a) s UNION ALL SELECT s FROM (SELECT 2 b) s) u
? SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY id NULLS FIRST), mode() WITHIN GROUP (ORDER BY c) FROM t
? SELECT id FROM t ORDER BY ROW('glad'::mood, id) < ROW('sad'::mood, 1), id LIMIT 1
? SELECT m FROM (VALUES ('glad'::mood), ('sad')) v (m) ORDER BY v LIMIT 1
? SELECT array_agg(v ORDER BY v) FROM (VALUES ('glad'::mood), ('sad')) v (m)

-- Conversions, results and names in the bodies of functions.
CREATE FUNCTION f1() RETURNS text LANGUAGE plpgsql  AS $$ DECLARE a char(3) := 'a'; b text := a; v varchar(2) := 'ab   '; BEGIN RETURN b || '|' || v || '|'; END $$
? SELECT f1()
CREATE FUNCTION f2() RETURNS text LANGUAGE plpgsql  AS $$ DECLARE a text := true; b int := 1.5; c int := '2'; d boolean := 1; e date := '2020-01-01 10:00'::timestamp; g jsonb := '{"a":1}'::text; h text := g; BEGIN RETURN concat(a, b, c, d, e, g, h); END $$
? SELECT f2()
CREATE FUNCTION f3() RETURNS int LANGUAGE plpgsql  AS $$ DECLARE a int := true; BEGIN RETURN a; END $$
? SELECT f3()
CREATE FUNCTION f4() RETURNS int LANGUAGE plpgsql  AS $$ DECLARE a int := '5'::jsonb; b boolean := 'true'::jsonb; BEGIN RETURN a; END $$
? SELECT f4()
CREATE FUNCTION f5(x int) RETURNS int LANGUAGE plpgsql  AS $$ BEGIN IF x THEN RETURN 1; END IF; IF 't' THEN RETURN 2; END IF; END $$
? SELECT f5(1), f5(0)
? SELECT f5(2)
CREATE FUNCTION f6() RETURNS int LANGUAGE plpgsql  AS $$ DECLARE a int; b int := 7; BEGIN SELECT 1 INTO a, b; RETURN coalesce(b, -1); END $$
? SELECT f6()
CREATE FUNCTION f7() RETURNS text LANGUAGE plpgsql  AS $$ DECLARE a int := 1; b int := 2; BEGIN SELECT b, a INTO a, b; RETURN a || ' ' || b; END $$
? SELECT f7()
CREATE FUNCTION f8() RETURNS text LANGUAGE plpgsql  AS $$ DECLARE r record; BEGIN SELECT * INTO r FROM t WHERE false; RETURN concat(r IS NULL, r::text, FOUND); END $$
? SELECT f8()
CREATE FUNCTION f10() RETURNS int LANGUAGE plpgsql  AS $$ DECLARE a int; BEGIN a := id FROM t; RETURN a; END $$
? SELECT f10()
CREATE FUNCTION f11() RETURNS int LANGUAGE plpgsql  AS $$ BEGIN RETURN generate_series(1, 2); END $$
? SELECT f11()
CREATE FUNCTION f12() RETURNS int LANGUAGE plpgsql  AS $$ BEGIN RETURN generate_series(1, 0); END $$
? SELECT f12()
CREATE FUNCTION f13() RETURNS boolean LANGUAGE plpgsql  AS $$ BEGIN IF count(*) > 1 FROM t THEN RETURN true; END IF; RETURN false; END $$
? SELECT f13()
CREATE FUNCTION f14() RETURNS boolean LANGUAGE plpgsql  AS $$ BEGIN found := true; PERFORM 1 WHERE false; RETURN found; END $$
? SELECT f14()
CREATE FUNCTION f15(found int) RETURNS text LANGUAGE plpgsql  AS $$ BEGIN PERFORM 1; RETURN found; END $$
? SELECT f15(5)
CREATE FUNCTION f16() RETURNS text LANGUAGE plpgsql  AS $$ DECLARE found int := 4; BEGIN PERFORM 1; RETURN found; END $$
? SELECT f16()
CREATE FUNCTION f17() RETURNS void LANGUAGE plpgsql  AS $$ BEGIN END $$
? SELECT f17(), f17() IS NULL
? SELECT * FROM f17()
CREATE FUNCTION f18(x t) RETURNS text LANGUAGE plpgsql  AS $$ BEGIN RETURN x.amount || $1.short || (x).id; END $$
? SELECT f18(t) FROM t
CREATE FUNCTION f19(x t) RETURNS t LANGUAGE plpgsql  AS $$ BEGIN SELECT 5, 1, 'w', 'toolong' INTO x; RETURN x; END $$
? SELECT f19(t) FROM t
CREATE FUNCTION f20() RETURNS int LANGUAGE plpgsql  AS $$ DECLARE x int := 1; BEGIN <<b>> BEGIN x := 2; END; RETURN x; END $$
? SELECT f20()
CREATE FUNCTION f22() RETURNS int LANGUAGE plpgsql  AS $$ DECLARE x int; BEGIN WITH q AS (SELECT 3 k) SELECT k FROM q INTO x; RETURN x; END $$
? SELECT f22()
CREATE FUNCTION f23() RETURNS int LANGUAGE plpgsql  AS $$ DECLARE x int; BEGIN SELECT 1 INTO STRICT x FROM t WHERE 1 / n = 0; RETURN x; END $$
? SELECT f23()
CREATE FUNCTION f24(x text) RETURNS text LANGUAGE plpgsql  AS $$ BEGIN CASE x WHEN 'a', NULL THEN RETURN 'y'; ELSE RETURN 'n'; END CASE; END $$
? SELECT f24(short) FROM t
CREATE FUNCTION f25() RETURNS text LANGUAGE plpgsql  AS $$ DECLARE a t.at%TYPE := '2020-01-01 0:0:0.7'; b timestamp with time zone; c double precision := 1; d character varying (2) := 'a'; e int ARRAY := '{1}'; BEGIN RETURN concat(a, c, d, e); END $$
? SELECT f25()
CREATE FUNCTION f26() RETURNS int LANGUAGE plpgsql  AS $$ DECLARE a int := 1; DECLARE b int := a + 1; BEGIN RETURN b; END; $$
? SELECT f26()
CREATE FUNCTION f27() RETURNS record LANGUAGE plpgsql  AS $$ DECLARE r record; BEGIN SELECT 1 a INTO r; RETURN r; END $$
? SELECT to_jsonb(f27())
CREATE FUNCTION f28() RETURNS SETOF int LANGUAGE plpgsql  AS $$ BEGIN RETURN QUERY VALUES (1); RETURN; RETURN QUERY VALUES (2); END $$
? SELECT * FROM f28()
? SELECT f28()
CREATE FUNCTION f29(x int) RETURNS SETOF int LANGUAGE plpgsql STRICT AS $$ BEGIN RETURN QUERY SELECT 1; END $$
? SELECT * FROM f29(NULL)
? SELECT * FROM f29(1 / 0)
CREATE FUNCTION f30(x int) RETURNS t LANGUAGE sql  AS $$ SELECT * FROM t WHERE id = x $$
? SELECT * FROM f30(9)
? SELECT r IS NULL, r FROM f30(9) r
? SELECT * FROM f30(1) WITH ORDINALITY
? SELECT f30(9) IS NULL, f30(3) IS NULL
CREATE FUNCTION f31(id int) RETURNS bigint LANGUAGE sql  AS $$ SELECT count(*) FROM t WHERE t.id = id OR t.id = f31.id + 9 $$
? SELECT f31(1)
CREATE FUNCTION f32(t int) RETURNS text LANGUAGE sql  AS $$ SELECT t::text FROM t WHERE id = 1 $$
? SELECT f32(7)
CREATE FUNCTION f33() RETURNS int LANGUAGE sql  AS $$ SELECT generate_series(3, 5) $$
? SELECT f33()
CREATE FUNCTION f34() RETURNS int LANGUAGE sql  AS $$ SELECT id FROM t ORDER BY id DESC $$
? SELECT f34()
CREATE FUNCTION f35() RETURNS varchar LANGUAGE sql  AS $$ SELECT c FROM t WHERE id = 1 $$
? SELECT f35() || '|'
CREATE FUNCTION f36(x char) RETURNS char LANGUAGE sql  AS $$ SELECT x $$
? SELECT f36('abc '), f36(c) FROM t
CREATE FUNCTION f37(x int) RETURNS bigint LANGUAGE sql  AS $$ SELECT sum(x) $$
? SELECT f37(id) FROM t
CREATE FUNCTION f38(x int) RETURNS int LANGUAGE sql SECURITY DEFINER AS $$ SELECT x + 1 $$
? SELECT f38(n), n + 1 FROM t GROUP BY GROUPING SETS (f38(n), n + 1)
? SELECT f38(n) FROM t GROUP BY GROUPING SETS (n + 1, n)
CREATE FUNCTION f39(x int) RETURNS int LANGUAGE plpgsql  AS $$ DECLARE y int := 1 / (x + 1); BEGIN RETURN x; END $$
? SELECT f39(n), count(*) FROM t GROUP BY f39(n)
? SELECT f39(n) FROM t GROUP BY n
? SELECT DISTINCT f39(n) FROM t ORDER BY f39(n)
CREATE FUNCTION f40(x int) RETURNS bigint LANGUAGE plpgsql  AS $$ BEGIN PERFORM 1 / id FROM t; RETURN (SELECT count(*) FROM t WHERE id > x); END $$
? SELECT f40(n), count(*) FROM t GROUP BY f40(n)
? SELECT DISTINCT f40(n) FROM t ORDER BY f40(n)
CREATE FUNCTION f41(x int) RETURNS int LANGUAGE plpgsql  AS $$ DECLARE y int; BEGIN PERFORM 1 / id FROM t; RETURN x; END $$
? SELECT f41(n), count(*) FROM t GROUP BY f41(n)
CREATE FUNCTION f42(x int) RETURNS int LANGUAGE plpgsql  AS $$ DECLARE y int; BEGIN SELECT 1 / id INTO y FROM t ORDER BY id; RETURN x; END $$
? SELECT f42(n), count(*) FROM t GROUP BY f42(n)
CREATE FUNCTION f43() RETURNS SETOF t LANGUAGE sql  AS $$ SELECT f30(id + 2) FROM t $$
? SELECT count(*), count(x) FROM f43() x
? SELECT f43()
CREATE FUNCTION f44(INOUT a int, OUT b text) LANGUAGE sql  AS $$ SELECT a + 1, 'x' $$
? SELECT f44(1), (f44(2)).b
CREATE FUNCTION f45(x int) RETURNS int LANGUAGE sql  AS $$ /* c */ SELECT x; $$
? SELECT f45(1)
CREATE FUNCTION f46() RETURNS name LANGUAGE sql SECURITY DEFINER AS $$ SELECT current_user $$
? SELECT f46(), current_user
CREATE FUNCTION f47() RETURNS int LANGUAGE plpgsql  AS $$ DECLARE a int[] := '{1}'; BEGIN a := a || 2; RETURN a[2]; END $$
? SELECT f47()
CREATE FUNCTION f48() RETURNS numeric LANGUAGE plpgsql  AS $$ DECLARE a numeric(3,1) := 1; BEGIN a := a / 3; a := a * 1000; RETURN 1; END $$
? SELECT f48()
CREATE FUNCTION f50() RETURNS interval LANGUAGE plpgsql  AS $$ DECLARE a interval day := '5'; b iv; BEGIN b := '5'; RETURN a + b; END $$
? SELECT f50()
