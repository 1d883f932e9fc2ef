CREATE TABLE t (id serial PRIMARY KEY)
=> CREATE TABLE
CREATE SCHEMA s
=> CREATE SCHEMA
CREATE VIEW s."V" AS SELECT id FROM t
=> CREATE VIEW
SELECT 'public.t'::regclass, 'S."V"'::regclass, 't'::regclass = 'public.t'::regclass, 't'::regclass = 't_pkey'::regclass
=> SELECT 1 (t|s."V"|t|f)
SELECT 'missing'::regclass
=> ERROR 42P01
SELECT relkind FROM pg_catalog.pg_class WHERE oid = 't'::pg_catalog.regclass
=> SELECT 1 (r)
SELECT relname, relkind, oid::regclass FROM pg_class WHERE relname IN ('t_pkey', 't_id_seq', 'V') ORDER BY 1
=> SELECT 3 (V|v|s."V") (t_id_seq|S|t_id_seq) (t_pkey|i|t_pkey)
SELECT nextval('t_id_seq'::regclass), setval('public.t_id_seq'::regclass, 7)
=> SELECT 1 (1|7)
SELECT relkind FROM pg_class WHERE oid::regclass::text = 't'
=> SELECT 1 (r)
SELECT r = 'public.t'::regclass, CASE 't'::regclass WHEN 't'::regclass THEN 1 END FROM (SELECT 't'::regclass AS r) x
=> SELECT 1 (t|1)
