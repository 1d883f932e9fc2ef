-- A search path is a list of identifiers.
CREATE SCHEMA "Mixed"; CREATE SCHEMA mixed; CREATE SCHEMA "a, b"; CREATE SCHEMA a; CREATE SCHEMA "say ""hi"""; CREATE SCHEMA authenticated; CREATE SCHEMA shut
GRANT USAGE ON SCHEMA "Mixed", mixed, "a, b", a, "say ""hi""", authenticated TO PUBLIC
DO $$ DECLARE s text; BEGIN FOREACH s IN ARRAY ARRAY['Mixed', 'mixed', 'a, b', 'a', 'say "hi"', 'authenticated', 'shut', 'public'] LOOP EXECUTE format('CREATE VIEW %I.here AS SELECT %L::text AS schema', s, s); END LOOP; END $$
CREATE FUNCTION p1() RETURNS text LANGUAGE sql SET search_path = "Mixed" AS 'TABLE here'; CREATE FUNCTION p2() RETURNS text LANGUAGE sql SET search_path = 'a, b', public AS 'TABLE here'
CREATE FUNCTION p3() RETURNS text LANGUAGE sql SET search_path = "say ""hi""" AS 'TABLE here'; CREATE FUNCTION p4() RETURNS text LANGUAGE sql SET search_path = pg_temp, '', shut, gone, public AS 'TABLE here'
SELECT set_config('search_path', E' MIXED\t,public', false); CREATE FUNCTION public.p5() RETURNS text LANGUAGE sql SET search_path FROM CURRENT AS 'TABLE here'
CREATE FUNCTION p6() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = "$user", shut AS 'TABLE here'; CREATE FUNCTION p7() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'TABLE here'
? SELECT p1(), p2(), p3(), p4(), p5(), p6(), p7(), * FROM here

-- pg_catalog comes first unless it is listed.
CREATE FUNCTION a.lower(text) RETURNS text RETURN 'mine'; CREATE FUNCTION a.never(int, int) RETURNS boolean RETURN false; CREATE OPERATOR a.= (function = a.never, leftarg = int, rightarg = int); CREATE DOMAIN a.date AS text; CREATE VIEW a.pg_roles AS SELECT 'mine' AS rolname
CREATE FUNCTION first() RETURNS text LANGUAGE sql SET search_path = a AS $$ SELECT concat(lower('A'), 1 = 1, '2020-1-1'::date, 1 IN (1, 2)) $$
CREATE FUNCTION last() RETURNS text LANGUAGE sql SET search_path = a, pg_catalog AS $$ SELECT concat(lower('A'), 1 = 1, '2020-1-1'::date, 1 IN (1, 2), CASE 1 WHEN 1 THEN 'x' END, trim('a'), rolname) FROM pg_roles $$
? SELECT first(), last()
CREATE COLLATION a."C" (locale = 'C.UTF-8'); CREATE COLLATION public."C.utf8" FROM "C"; CREATE COLLATION public."C.UTF-8" FROM "C"; CREATE COLLATION plain FROM "C"
CREATE FUNCTION shout() RETURNS text LANGUAGE sql SET search_path = a, pg_catalog AS $$ SELECT upper('é' COLLATE "C") $$; CREATE VIEW quiet AS SELECT upper('é' COLLATE plain)
? SELECT shout(), upper('é' COLLATE "C"), upper('é' COLLATE a."C"), upper('é' COLLATE "C.utf8"), upper('é' COLLATE "C.UTF-8"), * FROM quiet
? SELECT 'a' COLLATE a.plain

-- Whatever has the name first hides the rest.
CREATE TABLE counts (n int); CREATE TABLE keys (n int); CREATE TABLE pairs (n int); CREATE TABLE pg_user (n int); CREATE TABLE tables (n int); CREATE TABLE masked (n int)
CREATE SEQUENCE authenticated.counts; CREATE TABLE authenticated.other (n int CONSTRAINT keys PRIMARY KEY); CREATE TYPE authenticated.pairs AS (n int); CREATE VIEW authenticated.masked AS SELECT 1; ALTER EXTENSION plpgsql ADD VIEW authenticated.masked
CREATE FUNCTION standard() RETURNS int8 LANGUAGE sql SET search_path = information_schema, public AS 'SELECT count(*) FROM tables'
! sequence authenticated.counts ? SELECT count(*) FROM counts
? SELECT count(*) FROM keys
? SELECT count(*) FROM pairs
! pg_catalog.pg_user ? SELECT count(*) FROM pg_user
! information_schema.tables ? SELECT standard()
? SELECT count(*) FROM masked
? SELECT count(*) FROM public.counts, public.keys, public.pairs, public.pg_user, tables, public.masked
CREATE TYPE path AS ENUM ('left'); CREATE TYPE level AS ENUM ('low'); CREATE TABLE authenticated.level (n int); CREATE DOMAIN citext AS text; CREATE DOMAIN "integer" AS text
! path ? SELECT 'left'::path
? SELECT 'low'::level
? SELECT 'left'::public.path, 'low'::public.level, '{low}'::public._level, 'A'::citext = 'a', 'x'::"integer"
? SELECT 1::public.int4
? SELECT 1::nowhere.int4
? SELECT 'low'::public.level(3)
! system column xmin ? SELECT (SELECT xmin FROM tables) FROM (SELECT 1 AS xmin) box
! system column ctid ? SELECT t.ctid FROM tables t

-- Stored text keeps the meaning that it had when it was made.
CREATE SCHEMA extensions; GRANT USAGE ON SCHEMA extensions TO PUBLIC; DROP DOMAIN citext; CREATE EXTENSION citext SCHEMA extensions
CREATE TABLE l (n int, h extensions.citext); CREATE TABLE r (n int, h extensions.citext); INSERT INTO l VALUES (1, 'ann'); INSERT INTO r VALUES (1, 'ANN')
CREATE FUNCTION hidden(name text) RETURNS void LANGUAGE plpgsql AS $f$ BEGIN EXECUTE format($$ CREATE VIEW public.%I AS SELECT (SELECT count(*) FROM l JOIN r USING (h)) a, (SELECT count(*) FROM l NATURAL JOIN r) b, CASE l.h WHEN r.h THEN 1 END c, nullif(l.h, r.h) d, l.h IS DISTINCT FROM r.h e, l.h IN (SELECT h FROM r) f, (l.n, l.h) IN (SELECT n, h FROM r) g, (l.h, l.n) IN (SELECT h, n FROM r) h, (l.n, l.h) <= (r.n, r.h) i, (l.h, l.n) <= (r.h, r.n) j, l.h OPERATOR(extensions.=) r.h k, (SELECT max(h) FROM (TABLE l UNION ALL VALUES (2, 'B'::extensions.citext)) u) m FROM l, r $$, name); END $f$
SET search_path = public; SELECT hidden('off_path'); SET search_path = public, extensions; SELECT hidden('on_path')
? TABLE off_path
? TABLE on_path
SET search_path = public, extensions; CREATE VIEW v1 AS SELECT count(*) FROM l JOIN r USING (h); CREATE VIEW v2 AS SELECT CASE l.h WHEN r.h THEN 1 END FROM l, r; CREATE VIEW v3 AS SELECT (n, h) IN (TABLE r) FROM l; CREATE VIEW v4 AS SELECT (l.n, l.h) <= (r.n, r.h) FROM l, r; CREATE VIEW v5 AS SELECT nullif(l.h, r.h) FROM l, r
? SELECT * FROM v1, v2, v3, v4, v5
SET search_path = public, extensions; CREATE FUNCTION joined() RETURNS int8 RETURN (SELECT count(*) FROM l JOIN r USING (h)); CREATE TABLE g (id int PRIMARY KEY, a citext, b citext, same int GENERATED ALWAYS AS (CASE a WHEN b THEN 1 END) STORED); INSERT INTO g VALUES (1, 'a', 'A')
SET search_path = public; CREATE FUNCTION apart() RETURNS int8 RETURN (SELECT count(*) FROM l JOIN r USING (h)); ALTER TABLE g ADD equal int GENERATED ALWAYS AS (CASE a WHEN b THEN 1 END) STORED
? SELECT joined(), apart(), id, a, b, equal FROM g
!17 could not confirm ? SELECT same FROM g
CREATE VIEW casts AS SELECT true::extensions.citext AS a, 'a'::char(2)::extensions.citext AS b
? TABLE casts
CREATE FUNCTION by_case() RETURNS TABLE (a int8, b text, c text, d bool, e bool) LANGUAGE sql SET search_path = public AS $$ SELECT count(*), min(h), max(l.h) OVER (), 'ANN' IN (SELECT h FROM l), 'ANN' OPERATOR(extensions.=) ANY (SELECT h FROM l) FROM l JOIN r USING (h) GROUP BY l.h $$
? SELECT * FROM by_case()
SET search_path = a, pg_catalog; CREATE VIEW public.mine AS SELECT lower('A'), 1 = 1 AS a, CASE 1 WHEN 1 THEN 1 END AS b, (SELECT count(*) FROM public.l JOIN public.r USING (n))
? TABLE mine
CREATE FUNCTION label(anyelement) RETURNS text LANGUAGE sql AS $$ SELECT 'any' $$; CREATE FUNCTION pad(int, int DEFAULT 0) RETURNS text RETURN 'two'; CREATE VIEW early AS SELECT label(1), pad(1), concat('a'::text, 'b'::text), 'a'::varchar IS DISTINCT FROM 'b'::varchar AS d, CASE 'a'::varchar WHEN 'b'::varchar THEN 1 END AS c
CREATE FUNCTION label(int) RETURNS text RETURN 'int'; CREATE FUNCTION pad(int) RETURNS text RETURN 'one'; CREATE FUNCTION concat(text, text) RETURNS text RETURN 'mine'; CREATE FUNCTION yes(varchar, varchar) RETURNS boolean RETURN true; CREATE OPERATOR = (function = yes, leftarg = varchar, rightarg = varchar)
? TABLE early
CREATE TYPE mood AS ENUM ('sad'); CREATE FUNCTION caption(mood) RETURNS text RETURN 'Hidden'; CREATE VIEW before AS SELECT 'sad'::mood::text; CREATE VIEW joined AS SELECT 'sad'::mood || '!'; CREATE CAST (mood AS text) WITH FUNCTION caption(mood)
CREATE VIEW during AS SELECT 'sad'::mood::text AS a, 1::text AS b; CREATE VIEW listed AS SELECT array_agg('sad'::mood)::text[]
! cast from mood to text ? TABLE before
? SELECT * FROM during, joined
DROP CAST (mood AS text)
? SELECT * FROM before, during, joined
! cast from mood to text ? TABLE listed
CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 * 2; CREATE OPERATOR !!! (function = twice, rightarg = int); CREATE TABLE kept (id int PRIMARY KEY, n int GENERATED ALWAYS AS (!!! id) STORED); INSERT INTO kept VALUES (1)
CREATE OR REPLACE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 0
!17 may have been replaced ? SELECT n FROM kept
CREATE DOMAIN code AS varchar(2); CREATE FUNCTION one(code) RETURNS text RETURN $1; CREATE FUNCTION many(code[]) RETURNS text RETURN $1[1]
CREATE VIEW fitted AS SELECT one(h::text) FROM l; CREATE VIEW cut AS SELECT one(h::code) FROM l; CREATE VIEW mixed AS SELECT one(h::text), h::code FROM l
CREATE VIEW all_fitted AS SELECT many(ARRAY[h::text]) FROM l; CREATE VIEW all_cut AS SELECT many(string_to_array(h, ',')::code[]) FROM l; CREATE VIEW short AS SELECT one('a')
? TABLE fitted
? TABLE all_fitted
? SELECT * FROM cut, all_cut, short
! both a cast and an implicit conversion ? TABLE mixed

-- Extensions.
CREATE EXTENSION intarray; CREATE EXTENSION hstore; CREATE EXTENSION pg_trgm; CREATE EXTENSION fuzzystrmatch SCHEMA authenticated; CREATE FUNCTION soundex(text) RETURNS text RETURN 'mine'
CREATE TABLE lists (a int[], b int8[], t text); INSERT INTO lists VALUES ('{1,2}', '{1,NULL}', 'x'), ('{}', '{}', 'y'), (NULL, NULL, NULL)
? SELECT a && '{2}', a @> '{2,2}', a <@ '{{1},{2}}', a @> '{}', b && '{1}', a || 3, t || 'a', 'a' || 'b', '{"a": 1}'::jsonb -> 'a' FROM lists
? SELECT b::int[] && '{1}' FROM lists
? SELECT b::int[] OPERATOR(pg_catalog.&&) '{1}' FROM lists
! of the extension intarray ? SELECT a - 1 FROM lists
? SELECT t % 'x' FROM lists
! show_trgm ? SELECT show_trgm(t) FROM lists
! of the extension fuzzystrmatch ? SELECT soundex(t) FROM lists

-- Types of which only the text is known.
CREATE TYPE audit AS (source regclass); CREATE TABLE things (id int PRIMARY KEY, ages int4range, ip inet, net cidr, mac macaddr, cost money, ips inet[], page xml, source regclass, kinds regtype[], audit audit, rights aclitem, ratio numrange)
INSERT INTO things VALUES (1, NULL, '10.0.0.1', NULL, NULL, NULL, NULL, '<?xml version="1.0"?><a/>', 'things', '{int}', '(things)', 'postgres=r/postgres', '[1.0,2]')
? SELECT coalesce(ages, '[0,100)'), coalesce(ages, 'empty'), coalesce(ips, '{}'), coalesce(ip, '0.0.0.0'), CASE WHEN id = 2 THEN ip END, coalesce(NULL::inet, ip::inet), ip || '', quote_literal(ip), page FROM things
CREATE VIEW optional AS SELECT CASE WHEN id = 1 THEN ips END AS a, CASE WHEN id = 1 THEN ages END AS b, coalesce(ip, '0.0.0.0'), (ARRAY[ip, NULL])[1] FROM things
? TABLE optional
? SELECT coalesce(ages, '[0,99]') FROM things
? SELECT mac FROM things UNION ALL SELECT '08-00-2B-01-02-03'
! money ? SELECT CASE WHEN true THEN '1' ELSE cost END FROM things
? SELECT lag(ages, 1, '[1,1]') OVER () FROM things
? SELECT coalesce(ip, net) FROM things
! cast from xml ? SELECT page::text FROM things
? SELECT ROW(ratio) = r FROM things, LATERAL (SELECT ROW(ratio)) s (r)
? SELECT count(DISTINCT ROW(ratio)) FROM things
? SELECT id, source IS NULL, count(kinds) FROM (TABLE things) t GROUP BY 1, 2
! regclass ? SELECT source FROM things
! regclass ? SELECT id FROM things WHERE source::text = 'things'
! regclass ? SELECT id FROM things WHERE concat(source) = 'things'
! regtype ? SELECT kinds FROM things
! audit ? SELECT audit FROM things
! aclitem ? SELECT to_json(rights) FROM things
! regclass ? SELECT coalesce(NULL::regclass, source) FROM things
! regclass ? SELECT array_agg(ROW(id, source)) FROM things
! regclass ? SELECT unnest(ARRAY[source]) FROM things
! regclass ? SELECT max(x) FROM (SELECT lag(source) OVER ()::text FROM things) s (x)
