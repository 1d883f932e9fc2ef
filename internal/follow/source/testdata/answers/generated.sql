-- What generated catalogs have found.
CREATE COLLATION own FROM "C"
CREATE TABLE t (id int PRIMARY KEY, n int, c text COLLATE "C", o text COLLATE own, w text); GRANT SELECT ON t TO authenticated
INSERT INTO t VALUES (1, 1, 'a', 'b', 'x'), (2, NULL, 'b', 'a', NULL), (3, 3, 'c', 'c', 'z')
? SELECT c < o FROM t
? SELECT o < w, o < (o COLLATE own) FROM t ORDER BY o
? SELECT n + 1, (SELECT n + 1) FROM t GROUP BY n + 1
? SELECT n + 1 FROM t GROUP BY n + 1 HAVING EXISTS (SELECT FROM t u WHERE u.id = t.n + 1)
? SELECT n, (SELECT count(*) FROM t u WHERE u.id = t.n + 1) FROM t GROUP BY ROLLUP (n) ORDER BY 1, 2
? SELECT (SELECT t.n + 1), sum((SELECT id)) FROM t GROUP BY (SELECT t.n + 1) ORDER BY (SELECT t.n + 1)
? SELECT id, (SELECT w) FROM t GROUP BY id ORDER BY id
CREATE FUNCTION shaped(a int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT 1 AS x INTO r; IF a = 1 THEN SELECT 2.5 AS x INTO r; END IF; RETURN r.x; END $$
CREATE FUNCTION reused(a int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN SELECT 1 AS x INTO r; a := a + r.x; SELECT 2.5 AS x INTO r; RETURN r.x + a; END $$
! r.x ? SELECT shaped(id) FROM t
? SELECT reused(id) FROM t ORDER BY id
CREATE DOMAIN present AS text NOT NULL
CREATE FUNCTION same(a text) RETURNS present LANGUAGE sql STABLE STRICT AS 'SELECT a'
! NULL argument ? SELECT same(w) FROM t
? SELECT same(c) FROM t ORDER BY id
CREATE FUNCTION as_caller() RETURNS int LANGUAGE plpgsql SET plpgsql.variable_conflict = use_column AS 'BEGIN RETURN 1; END'
CREATE FUNCTION as_owner() RETURNS int LANGUAGE plpgsql SECURITY DEFINER SET plpgsql.variable_conflict = use_column AS 'BEGIN RETURN 1; END'
! superuser ? SELECT as_caller()
? SELECT as_owner()
CREATE DOMAIN early AS text CHECK (VALUE < 'c')
CREATE FUNCTION always(a early) RETURNS boolean LANGUAGE sql STABLE STRICT SECURITY DEFINER AS 'SELECT true'
? SELECT id FROM t WHERE NOT always(c::early)
SET check_function_bodies = off; CREATE FUNCTION broken(a int) RETURNS int LANGUAGE sql STABLE STRICT AS 'SELECT missing(a)'
? SELECT broken(n) FROM t WHERE id = 2
? SELECT broken(NULL)
CREATE FUNCTION joined(a text, b text) RETURNS text LANGUAGE sql STABLE AS 'SELECT concat(a, b)'
? SELECT joined(c, o) FROM t ORDER BY id
! collation ? SELECT count(*) FROM (SELECT joined(c, o) AS k FROM t) s GROUP BY k
CREATE FUNCTION absent() RETURNS text LANGUAGE plpgsql AS $$ DECLARE v present NOT NULL := 'a'; BEGIN SELECT c::present INTO v FROM t WHERE id = 9; RETURN v; END $$
? SELECT absent()
CREATE DOMAIN word AS text COLLATE "POSIX"
CREATE TABLE words (id int PRIMARY KEY, w word COLLATE "C"); GRANT SELECT ON words TO authenticated; INSERT INTO words VALUES (1, 'a')
CREATE FUNCTION spelled(a word) RETURNS text LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT a'
? SELECT spelled(w) < (SELECT c FROM t WHERE id = 2) FROM words
CREATE DOMAIN tag AS varchar(2)
CREATE FUNCTION tag(a smallint) RETURNS text LANGUAGE sql STABLE RETURN 'called'
? SELECT tag(timestamptz '2024-01-01')
? SELECT tag(to_timestamp(id)) FROM t ORDER BY id
CREATE AGGREGATE tag(bigint) (SFUNC = int8pl, STYPE = bigint)
? SELECT tag(to_timestamp(id)) FROM t ORDER BY id
