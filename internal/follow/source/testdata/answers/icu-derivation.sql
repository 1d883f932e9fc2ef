CREATE TABLE t (id int PRIMARY KEY, en text COLLATE "en-x-icu", c text COLLATE "C", plain text); CREATE DOMAIN english AS text COLLATE "en-x-icu"
INSERT INTO t VALUES (1, 'a', 'a', 'a'), (2, 'B', 'B', 'B'), (3, NULL, NULL, NULL)

-- Two implicit collations conflict, which is an error only where one is needed.
? SELECT en || c, length(en || c), coalesce(en, c), to_jsonb(en || c) FROM t
? SELECT en < c FROM t
? SELECT en < c FROM t WHERE id = 3
? SELECT en = c FROM t
? SELECT en IN (c, 'x') FROM t
? SELECT en || c IN ('x', 'y') FROM t
? SELECT en = ANY (ARRAY[c]) FROM t
? SELECT en IS DISTINCT FROM c FROM t
? SELECT nullif(en, c) FROM t
? SELECT en IN (SELECT c FROM t) FROM t
? SELECT 1 FROM t JOIN (SELECT c en FROM t) s USING (en)
? SELECT en = current_user FROM t
? SELECT en LIKE c FROM t
? SELECT en ~ c FROM t
? SELECT lower(en || c) FROM t
? SELECT strpos(en, c) FROM t
? SELECT greatest(en, c) FROM t
? SELECT max(en || c) FROM t
? SELECT 1 FROM t ORDER BY en || c
? SELECT DISTINCT en || c FROM t
? SELECT 1 FROM t GROUP BY en || c
? SELECT en FROM t UNION SELECT c FROM t
? SELECT en FROM t UNION ALL SELECT c FROM t
? SELECT x < 'B', x = 'a' FROM (SELECT en FROM t UNION ALL SELECT c FROM t) s (x)
? SELECT x FROM (SELECT en || c FROM t) s (x) ORDER BY x
? SELECT (en || c) COLLATE "C" < 'B', en < 'B' COLLATE "C", plain < 'B', en < plain || 'B' FROM t
? SELECT en COLLATE "C" < c COLLATE "en-x-icu" FROM t
? SELECT (SELECT 'a' COLLATE "C") < 'B' COLLATE "en-x-icu"
? SELECT x < en FROM (SELECT 'a' COLLATE "default" x) s, t
? SELECT en < 'B' COLLATE "default" FROM t
? SELECT id FROM t ORDER BY ROW(en, id) LIMIT 1
? SELECT id FROM t ORDER BY ROW(plain, id) LIMIT 1
? SELECT x < y FROM (SELECT ROW(en) x, ROW(upper(en)) y FROM t) s
! differ in collation ? SELECT x < y FROM (SELECT ROW(en) x, ROW(c) y FROM t) s

-- A function's parameters and result take the collation of its arguments, and never that of its body.
CREATE FUNCTION en_of(x int) RETURNS text LANGUAGE sql STABLE AS 'SELECT en FROM t WHERE id = x'
CREATE FUNCTION before(x text) RETURNS boolean LANGUAGE sql AS $$ SELECT x < 'B' $$
CREATE FUNCTION standard(x text) RETURNS boolean LANGUAGE sql RETURN x < 'B'
CREATE FUNCTION other(x text, y text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN y < 'B'; END $$
CREATE FUNCTION copy(x text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN x COLLATE "C"; END $$
CREATE FUNCTION local(x text) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE v text; BEGIN SELECT en INTO v FROM t WHERE id = 1; RETURN v < 'B'; END $$
CREATE FUNCTION typed(x text) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE v t.en%TYPE := 'a'; BEGIN RETURN v < 'B'; END $$
CREATE FUNCTION fields(x text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r t; s record; BEGIN SELECT 1, 'a', 'a' INTO r; SELECT en INTO s FROM t WHERE id = 1; RETURN concat(r.en < 'B', r.c < 'B', s.en < 'B'); END $$
CREATE FUNCTION in_domain(x english) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN x < 'B'; END $$
CREATE FUNCTION domain_local(x text) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE v english := 'a'; BEGIN RETURN v < 'B'; END $$
CREATE FUNCTION to_domain(x text) RETURNS english LANGUAGE sql AS 'SELECT x'
CREATE FUNCTION list() RETURNS TABLE (id int, name text) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT t.id, en FROM t; END'
CREATE FUNCTION list_for(x text) RETURNS SETOF text LANGUAGE sql AS 'SELECT plain FROM t'
CREATE FUNCTION table_for(x text) RETURNS TABLE (id int, name text) LANGUAGE sql AS 'SELECT id, plain FROM t'
CREATE FUNCTION whole() RETURNS SETOF t LANGUAGE sql AS 'SELECT id, c, en, en FROM t'
CREATE FUNCTION inlined() RETURNS TABLE (id int, name text) LANGUAGE sql STABLE AS 'SELECT id, en FROM t'
CREATE FUNCTION inlined_limit() RETURNS TABLE (id int, name text) LANGUAGE sql STABLE AS 'SELECT id, en FROM t LIMIT 5'
CREATE FUNCTION inlined_scalar(x t) RETURNS text LANGUAGE sql STABLE AS 'SELECT x.en'
? SELECT en_of(1) < 'B'
? SELECT before(en), before(c), before(plain), before(plain COLLATE "en-x-icu"), standard(en) FROM t
? SELECT other(en, plain), other(en, c), other(c, en COLLATE "en-x-icu"), before(en || c) FROM t
? SELECT copy(en) < 'B', copy(plain) < 'B', copy(plain COLLATE "en-x-icu") < c FROM t
? SELECT local(plain), local(en), typed(plain), typed(c), fields(c) FROM t
? SELECT in_domain(plain), in_domain(c), in_domain(plain COLLATE "C"), domain_local(plain), domain_local(en) FROM t
? SELECT to_domain(plain) < 'B', to_domain(c) < 'B', c::english < 'B' FROM t
? SELECT name FROM list() ORDER BY name LIMIT 1
? SELECT min(x) FROM list_for('x' COLLATE "en-x-icu") x
? SELECT min(name) FROM table_for('x' COLLATE "en-x-icu")
? SELECT min(en), min(c), min(plain) FROM whole()
? SELECT name < 'B' FROM inlined()
? SELECT min(name) FROM inlined()
? SELECT name FROM inlined() ORDER BY name LIMIT 1
? SELECT name FROM inlined_limit() ORDER BY name LIMIT 1
? SELECT id FROM t ORDER BY inlined_scalar(t) LIMIT 1
CREATE FUNCTION defaulted(n int, x english DEFAULT 'a') RETURNS text LANGUAGE plpgsql AS $$ DECLARE v text := 'a'; BEGIN RETURN concat(x < 'B', v < 'B'); END $$
? SELECT defaulted(1), defaulted(1, 'a'), defaulted(1) = c FROM t
? SELECT count(*) FROM (SELECT en || c FROM t) s (x) GROUP BY x
CREATE TABLE two_orders (id int PRIMARY KEY, a text COLLATE "en-x-icu", b text COLLATE "sv-x-icu"); INSERT INTO two_orders VALUES (1, 'x', NULL)
? SELECT nullif('abc'::text, a) < 'Z', a < b, b >= a FROM two_orders
? SELECT a < coalesce(b, 'y') FROM two_orders
