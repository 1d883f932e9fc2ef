-- A superuser edits PostgreSQL's own objects.
CREATE TABLE t (id int PRIMARY KEY, a text, u uuid, d date, at timestamp); INSERT INTO t VALUES (1, ' aB ', gen_random_uuid(), '2030-01-02', '2030-01-02 03:04')
CREATE VIEW loud AS SELECT upper(a) AS a FROM t
ALTER FUNCTION lower(text) LEAKPROOF; GRANT EXECUTE ON FUNCTION lpad(text, int) TO authenticated
? SELECT lower(a), lpad(a, 9) FROM t

ALTER FUNCTION initcap(text) RENAME TO x; ALTER FUNCTION upper(text) RENAME TO initcap; ALTER FUNCTION x RENAME TO upper
! initcap ? SELECT initcap(a) FROM t
! edited ? SELECT * FROM loud
? SELECT lower(a) FROM t
ALTER FUNCTION initcap(text) RENAME TO x; ALTER FUNCTION upper(text) RENAME TO initcap; ALTER FUNCTION x RENAME TO upper
? SELECT initcap(a) FROM t
? SELECT * FROM loud

ALTER FUNCTION rtrim(text) RENAME TO x
! rtrim ? SELECT trim(TRAILING FROM a) FROM t
ALTER FUNCTION x RENAME TO rtrim
? SELECT trim(TRAILING FROM a) FROM t

CREATE OR REPLACE FUNCTION pg_catalog.lpad(text, int) RETURNS text LANGUAGE sql IMMUTABLE STRICT RETURN lpad($1, $2, '*')
! lpad ? SELECT lpad(a, 9) FROM t
CREATE OR REPLACE AGGREGATE pg_catalog.sum(int) (sfunc = int4_sum, stype = int8, initcond = 7)
! sum ? SELECT sum(id) FROM t
ALTER OPERATOR % (int, int) SET SCHEMA information_schema
! % ? SELECT id % 2 FROM t
ALTER OPERATOR information_schema.% (int, int) SET SCHEMA pg_catalog
? SELECT id % 2 FROM t

ALTER TYPE uuid RENAME TO guid
! uuid ? SELECT NULL::uuid
? SELECT id FROM t
ALTER TYPE guid RENAME TO uuid
? SELECT u, u::text::uuid = u FROM t
ALTER TYPE date RENAME TO x; ALTER TYPE timestamp RENAME TO date
! date ? SELECT at FROM t WHERE at > '2030-01-02'
? SELECT id FROM t
ALTER TYPE date RENAME TO "timestamp"; ALTER TYPE x RENAME TO date
? SELECT d, at FROM t WHERE at > d

UPDATE pg_cast SET castcontext = 'e' WHERE (castsource, casttarget) = ('date'::regtype, 'timestamp'::regtype)
? SELECT coalesce(d, at) FROM t
? SELECT d::timestamp FROM t
UPDATE pg_cast SET castcontext = 'i' WHERE (castsource, casttarget) = ('int4'::regtype, 'bool'::regtype)
? SELECT id::bool, id + 1.5 FROM t WHERE id = 1
! cast ? SELECT id FROM t WHERE id = true
CREATE FUNCTION even(int) RETURNS bool IMMUTABLE RETURN $1 % 2 = 0
UPDATE pg_cast SET castfunc = 'even'::regproc, castcontext = 'e' WHERE (castsource, casttarget) = ('int4'::regtype, 'bool'::regtype)
? SELECT id::bool FROM t
DELETE FROM pg_cast WHERE (castsource, casttarget) = ('int4'::regtype, 'bool'::regtype)
? SELECT id::bool FROM t
CREATE CAST (int AS bool) WITH FUNCTION even
? SELECT id::bool FROM t

REVOKE USAGE ON SCHEMA pg_catalog FROM PUBLIC
? SELECT lower(a), id::int8 FROM t
? SELECT pg_catalog.lower(a) FROM t
? SELECT id::bigint FROM t
GRANT USAGE ON SCHEMA pg_catalog TO authenticated
? SELECT pg_catalog.lower(a), id::bigint FROM t
