-- Domains tell overloads apart, wherever their values come from.
CREATE DOMAIN email AS text; CREATE DOMAIN work_email AS email; CREATE DOMAIN score AS int; CREATE DOMAIN scores AS score[]; CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN feeling AS mood
CREATE TABLE people (id int PRIMARY KEY, home email, work work_email, name varchar(9), best score, every score[], past scores, mood mood, feeling feeling); INSERT INTO people VALUES (1, 'Ann@x', 'ann@y', 'Ann', 3, '{1,2}', '{4}', 'sad', 'glad')
CREATE FUNCTION kind(text) RETURNS text RETURN 'text'; CREATE FUNCTION kind(email) RETURNS text RETURN 'email'; CREATE FUNCTION kind(int) RETURNS text RETURN 'int'; CREATE FUNCTION kind(score) RETURNS text RETURN 'score'
CREATE FUNCTION kind(int[]) RETURNS text RETURN 'ints'; CREATE FUNCTION kind(score[]) RETURNS text RETURN 'score array'; CREATE FUNCTION kind(mood) RETURNS text RETURN 'mood'; CREATE FUNCTION kind(people) RETURNS text RETURN 'person'
? SELECT kind(home), kind(work), kind(name), kind(best), kind(every), kind(past), kind(mood), kind(feeling), kind(p), p.kind, (p).kind, kind('x'), kind(NULL) FROM people p
? SELECT kind(home || ''), kind(home::text), kind(name::email), kind(lower(home)), kind(best + 0), kind(+best), kind(every[1]), kind(past[1]), kind(every[1:1]), kind(past[1:1]), kind(home COLLATE "C") FROM people
? SELECT kind(coalesce(home, home)), kind(coalesce(home, 'x')), kind(coalesce(home, work)), kind(nullif(home, home)), kind(greatest(best, best)), kind(CASE WHEN true THEN home END), kind(CASE WHEN true THEN home ELSE home END) FROM people
? SELECT kind(ARRAY[best]), kind(ARRAY[best, 1]), kind(ARRAY(SELECT best)), kind(every || best), kind(every || 1), kind(array_remove(every, best)), kind((SELECT home)), kind((ROW(home)).f1), kind(ARRAY[1]::score[]) FROM people
? SELECT kind(max(best)), kind(array_agg(best)), kind(mode() WITHIN GROUP (ORDER BY home)), kind(home), kind(first_value(home) OVER ()), kind(lag(home, 1, 'x') OVER ()) FROM people GROUP BY home
? SELECT kind(a), kind(b), kind(c), kind(unnest) FROM (SELECT home, home, best, every FROM people UNION SELECT home, 'x', best, every FROM people) u (a, b, c, d), unnest(d)
? WITH w AS (SELECT * FROM people) SELECT kind(home), kind(v.x) FROM w JOIN people USING (home), (VALUES ('a'::email), ('b'::email)) v (x)
CREATE VIEW contacts AS SELECT home, kind(home) AS a, kind(work) AS b, kind(home::text) AS c, kind(every[1]) AS d FROM people
? SELECT kind(home), * FROM contacts
CREATE FUNCTION own_email() RETURNS email RETURN 'a'; CREATE FUNCTION emails() RETURNS SETOF email LANGUAGE sql AS $$ SELECT 'a'::email $$; CREATE FUNCTION passed(e email) RETURNS text LANGUAGE sql AS $$ SELECT kind(e) || kind($1) $$
CREATE FUNCTION declared(t text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE e email := t; h people.home%TYPE; p people; BEGIN t := e; RETURN kind(e) || kind(t) || kind(h) || kind(p.best) || kind(p); END $$
CREATE FUNCTION first_person() RETURNS people LANGUAGE sql AS $$ SELECT * FROM people $$; CREATE FUNCTION pairs(OUT e email, OUT s score) LANGUAGE sql AS $$ SELECT home, best FROM people $$
? SELECT kind(own_email()), kind(emails()), passed('a'), declared('a')
? SELECT kind(first_person()), kind((first_person()).home), kind(e), kind(s), kind(coalesce(first_person(), p)), kind(p::people) FROM pairs(), people p
CREATE VIEW renamed AS SELECT to_json(k.*), kind(k) FROM people k (a, b)
? SELECT to_json(k), kind(k), (k).a, (k.*).b, renamed.*, g.kind, to_json(f) FROM people k (a, b), renamed, generate_series(1, 1) g, first_person() f (c)
? SELECT mood = feeling FROM people
? SELECT email('x'), score('1'), mood('sad'), text(best), int8(best), kind(email(name)), id(p) FROM people p
! array of a domain ? SELECT ARRAY[past, past] FROM people
! array of a domain ? SELECT ARRAY(SELECT past FROM people)
CREATE DOMAIN tenth AS numeric(4,1) CHECK (VALUE < 5); CREATE TABLE parts (id int PRIMARY KEY, ints int[], tenths tenth[]); INSERT INTO parts VALUES (1, '{1}', NULL)
? SELECT coalesce(tenths, ints), coalesce(tenths, '{1}'), lag(tenths, 0, ints) OVER (), lag(tenths, 1, ints) OVER (), array_append(tenths, '1') FROM parts
? SELECT tenths FROM parts UNION ALL SELECT ints || 7 FROM parts

-- Exact matches, preferred types, the category of literals, defaults, names and VARIADIC.
CREATE FUNCTION size(int8) RETURNS text RETURN 'int8'; CREATE FUNCTION size(numeric) RETURNS text RETURN 'numeric'; CREATE FUNCTION width(numeric) RETURNS text RETURN 'numeric'; CREATE FUNCTION width(float8) RETURNS text RETURN 'float8'
CREATE FUNCTION find(varchar) RETURNS text RETURN 'varchar'; CREATE FUNCTION find(float8) RETURNS text RETURN 'float8'; CREATE FUNCTION at(date) RETURNS text RETURN 'date'; CREATE FUNCTION at(int) RETURNS text RETURN 'int'
? SELECT size(1)
? SELECT size('1')
? SELECT size(1::int8), size(1.0), width(1), width('1'), width(1.0), find('12'), find(12), find('a'::text)
? SELECT at('1')
? SELECT at(1::int8)
CREATE FUNCTION pad(a int) RETURNS text RETURN 'one'; CREATE FUNCTION pad(a int, b int DEFAULT 0) RETURNS text RETURN 'two'; CREATE FUNCTION span(a int DEFAULT 1, b int DEFAULT 2, c int DEFAULT 3) RETURNS text RETURN concat(a, b, c)
? SELECT pad(1)
? SELECT pad(1, 2), pad(b => 1, a => 2), span(), span(9, c => 7), span(b => 0), make_interval(days => 2, years => 1), jsonb_set(path => '{a}', jsonb_in => '{}', replacement => '1')
? SELECT span(1, a => 2)
? SELECT span(a => 1, 2)
? SELECT span(a => 1, a => 2)
CREATE FUNCTION total(VARIADIC n int[]) RETURNS text RETURN n::text; CREATE FUNCTION total(int, int) RETURNS text RETURN 'pair'; CREATE FUNCTION tags(first text, VARIADIC rest text[] DEFAULT '{}') RETURNS text RETURN first || rest::text
? SELECT total(1), total(1, 2), total(1, 2::int2, '3'), total(VARIADIC ARRAY[1, 2]), tags('a'), tags('a', 'b', NULL), concat(VARIADIC ARRAY['a', 'b'])
? SELECT total()
CREATE VIEW totals AS SELECT total(1, 2, 3) AS a, total(1, 2) AS b, jsonb_extract_path_text('{"a": {"b": 1}}', 'a', 'b'), concat('a', 1)
? SELECT * FROM totals
CREATE FUNCTION or_else(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS $$ SELECT coalesce($1, $2) $$; CREATE FUNCTION head(anyarray) RETURNS anyelement LANGUAGE sql AS $$ SELECT $1[1] $$; CREATE FUNCTION listed(VARIADIC anycompatiblearray) RETURNS anycompatiblearray LANGUAGE sql AS $$ SELECT $1 $$
? SELECT or_else(NULL, 1), or_else('a'::text, 'b'), head(ARRAY[2.5]), listed(1, 2.5), kind(head(every)), kind(or_else(home, 'x')) FROM people
? SELECT or_else(1, 2.5)
? SELECT or_else('a', 'b')

-- The application's names beside built-in ones, also those that Fanlight lacks.
CREATE FUNCTION max(int, int) RETURNS int RETURN greatest($1, $2); CREATE FUNCTION sum(text) RETURNS text RETURN 'mine'; CREATE FUNCTION rank(int) RETURNS int RETURN 7; CREATE FUNCTION unnest(int, int) RETURNS int RETURN 8
? SELECT max(1, 2), max(max(id), 5), sum('a'::text), sum(id), rank(1), unnest(1, 2) FROM people
? SELECT sum(name) OVER () FROM people
? SELECT max(DISTINCT 1, 2)
? SELECT * FROM count(1)
CREATE FUNCTION factorial(int8) RETURNS numeric RETURN -1; CREATE FUNCTION quote_ident(name) RETURNS text RETURN 'mine'; CREATE FUNCTION round(float8, int) RETURNS numeric RETURN round($1::numeric, $2); CREATE FUNCTION now(int DEFAULT 0) RETURNS int RETURN 1
! function factorial(bigint) ? SELECT factorial(3)
? SELECT quote_ident('a')
? SELECT public.factorial(3), quote_ident('a'::name), round(1.25::float8, 1), round(1.25, 1), now(1)
? SELECT round(1, 1)
? SELECT public.lower('A')
? SELECT nowhere.lower('A')
? SELECT public.count(*)
? SELECT 1 OPERATOR(public.+) 1
? SELECT 1 OPERATOR(public.=) ANY (SELECT 1)
CREATE AGGREGATE array_agg(int[]) (sfunc = array_cat, stype = int[]); CREATE AGGREGATE min(email) (sfunc = text_larger, stype = text); CREATE PROCEDURE upper(email) LANGUAGE sql AS ''
? SELECT array_agg(ARRAY[id]) FROM people
! aggregate public.min(email) ? SELECT min(home) OVER () FROM people
? SELECT array_agg(id), array_agg(ARRAY[name]), min(work), pg_catalog.min(home), (SELECT ARRAY(SELECT ARRAY[1])) FROM people
? SELECT upper(home) FROM people

-- The application's operators, also behind syntax that does not show them.
CREATE FUNCTION same(email, email) RETURNS boolean RETURN lower($1) = lower($2); CREATE OPERATOR = (function = same, leftarg = email, rightarg = email); CREATE FUNCTION minus(email) RETURNS text RETURN reverse($1); CREATE OPERATOR - (function = minus, rightarg = email)
? SELECT home = 'ANN@X', home = 'ANN@X'::text, home <> 'ANN@X', work = 'ANN@Y', -home, home IN ('ANN@X'), home IN ('ANN@X', 'b'), home IN ('ANN@X'::email, 'b'::email), home NOT IN ('ANN@X') FROM people
? SELECT CASE home WHEN 'ANN@X' THEN 1 END, home IN (SELECT 'ANN@X'::email), (SELECT count(*) FROM people JOIN (SELECT 'ANN@X'::email AS home) o USING (home)) FROM people
! operator email public.= email ? SELECT (home, 1) = ('ANN@X'::email, 1) FROM people
! operator email public.= email ? SELECT home IS DISTINCT FROM 'ANN@X' FROM people
! operator email public.= email ? SELECT nullif(home, 'ANN@X') FROM people
! operator email public.= email ? SELECT home = ANY (ARRAY['ANN@X'::email]) FROM people
CREATE FUNCTION before(int2, numeric) RETURNS boolean RETURN true; CREATE OPERATOR < (function = before, leftarg = int2, rightarg = numeric); CREATE OPERATOR <> (function = before, leftarg = int2, rightarg = numeric)
? SELECT 5::int2 < 1.0, 5::int2 NOT BETWEEN 1.0 AND 9.0, 5::int2 BETWEEN 1.0 AND 9.0, 1::int2 NOT IN (1.0), 1::int2 NOT IN (1.0, 2.0), 1::int2 NOT IN (SELECT 1.0)
? SELECT 1.1::float4 IN (1.1, 2.2), 1.1::float4 IN (id + 0.1, id + 0.2), 1.1::float4 IN (1.1), 1.1::float4 NOT IN (1.1, 2.2, id) FROM people

-- The application's casts and operator classes.
CREATE CAST (varchar AS mood) WITH INOUT AS IMPLICIT; CREATE FUNCTION cheer(mood) RETURNS text RETURN $1::text || '!'
? SELECT cheer('sad'::varchar), mood('sad'::varchar)
? SELECT cheer('sad'::text)
CREATE FUNCTION caption(mood) RETURNS text RETURN 'Hidden'; CREATE CAST (mood AS text) WITH FUNCTION caption(mood)
? SELECT mood || '!' FROM people
? SELECT '!' || feeling FROM people
? SELECT quote_literal(mood) FROM people
? SELECT ARRAY[mood]::text[] FROM people
! cast from mood to text ? SELECT array_agg(mood)::text[] FROM people
? SELECT NULL::mood || '!', quote_literal(NULL::mood), quote_nullable(NULL::mood), mood::text, 'sad'::mood::email, NULL::mood::text, concat(mood), format('%s', mood), ARRAY[mood]::text, mood::varchar, to_json(mood), array_to_string(ARRAY[mood], '') FROM people
CREATE FUNCTION withheld(mood) RETURNS json RETURN '0'::json; CREATE CAST (mood AS json) WITH FUNCTION withheld(mood)
! cast from mood to json ? SELECT to_jsonb(p) FROM people p
! cast from mood to json ? SELECT json_agg(feeling) FROM people
! cast from mood to json ? SELECT json_agg(mood) OVER () FROM people
! cast from mood to json ? SELECT jsonb_build_object('a', ARRAY[mood]) FROM people
! cast from mood to json ? SELECT to_json(array_agg(coalesce(p, p))) FROM people p
? SELECT to_json(id), array_agg(p) FROM people p GROUP BY id
CREATE FUNCTION title(people) RETURNS text RETURN 'a person'; CREATE CAST (people AS text) WITH FUNCTION title(people)
? SELECT p::text FROM people p
CREATE FUNCTION backwards(varchar, varchar) RETURNS int RETURN bttextcmp($2, $1); CREATE FUNCTION after(varchar, varchar) RETURNS boolean RETURN $1::text > $2::text; CREATE OPERATOR <<< (function = after, leftarg = varchar, rightarg = varchar)
CREATE OPERATOR CLASS reversed DEFAULT FOR TYPE varchar USING btree AS OPERATOR 1 <<<, FUNCTION 1 backwards(varchar, varchar)
! operator class reversed ? SELECT id FROM people ORDER BY name
! operator class reversed ? SELECT DISTINCT name FROM people
! operator class reversed ? SELECT greatest(name, name) FROM people
! operator class reversed ? SELECT ARRAY[name] = ARRAY[name] FROM people
? SELECT name < 'b', name = 'Ann', max(name) FROM people GROUP BY 1, 2

-- Built-in functions that were withdrawn or replaced. Nodes call some of them too.
REVOKE EXECUTE ON FUNCTION md5(text), textlike, sum(int), unnest(anyarray), int8(numeric), round(numeric, int), pg_catalog.varchar(varchar, int, boolean) FROM PUBLIC; GRANT EXECUTE ON FUNCTION textlike, sum(int), unnest(anyarray), int8(numeric) TO pg_read_all_data
? SELECT md5(name) FROM people
? SELECT md5('a'::bytea), sum(id::int8) FROM people
? SELECT home LIKE 'a' FROM people
? SELECT sum(id) FROM people
? SELECT unnest(every) FROM people
! int8(numeric) ? SELECT (id + 0.5)::int8 FROM people
! varchar(character varying, integer, boolean) ? SELECT ARRAY[home]::varchar(2)[] FROM people
! varchar(character varying, integer, boolean) ? SELECT 'abc'::varchar(2)
! round(numeric), which calls ? SELECT round(id + 0.5) FROM people
GRANT EXECUTE ON FUNCTION md5(text) TO authenticated
? SELECT md5(name) FROM people
CREATE OR REPLACE FUNCTION pg_catalog.initcap(text) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$; CREATE FUNCTION pg_catalog.reverse(varchar) RETURNS text RETURN 'mine'
! initcap(text) ? SELECT initcap(name) FROM people
! reverse(character varying) ? SELECT reverse(name) FROM people
