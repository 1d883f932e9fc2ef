-- A row may have no columns, or hold a whole row.
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)
=> INSERT 0 2
SELECT FROM t
=> SELECT 2 () ()
CREATE VIEW whole AS SELECT x AS r FROM t x
=> CREATE VIEW
ALTER TABLE t RENAME TO u
=> ALTER TABLE
CREATE OR REPLACE VIEW whole AS SELECT x AS r FROM u x WHERE id = 1
=> CREATE VIEW
SELECT * FROM whole
=> SELECT 1 ((1))

-- A table that is made of a query keeps its collations and domains.
CREATE DOMAIN above_zero AS int CHECK (VALUE > 0); CREATE TABLE model (t text COLLATE "en-x-icu", p above_zero); INSERT INTO model VALUES ('a', 1), ('B', 1)
=> INSERT 0 2
CREATE TABLE copied AS SELECT t, t || '' AS joined, t COLLATE "C" AS plain, p, p + 0 AS sum FROM model
=> SELECT 2
SELECT min(t), min(joined), min(plain) FROM copied
=> SELECT 1 (a|a|B)
INSERT INTO copied (p) VALUES (-1)
=> ERROR 23514
INSERT INTO copied (sum) VALUES (-1)
=> INSERT 0 1

-- A default is read as the type that it was written for.
CREATE TABLE agents (id int, code int DEFAULT '007'); ALTER TABLE agents ALTER code TYPE text
=> ALTER TABLE
INSERT INTO agents VALUES (1) RETURNING code
=> INSERT 0 1 (7)

-- An index goes with a column that it includes.
CREATE TABLE covered (a int, b int, c int, UNIQUE (a) INCLUDE (b)); CREATE UNIQUE INDEX ON covered ((a + 1)) INCLUDE (c); ALTER TABLE covered DROP b
=> ALTER TABLE
INSERT INTO covered VALUES (1), (1)
=> ERROR 23505
ALTER TABLE covered DROP c; INSERT INTO covered VALUES (1), (1)
=> INSERT 0 2
CREATE TABLE cased (a text COLLATE ucs_basic, b text COLLATE pg_unicode_fast)
=> CREATE TABLE
INSERT INTO cased VALUES ('é', 'ß') RETURNING upper(a), upper(b)
=> INSERT 0 1 (é|SS)
CREATE TABLE bytewise (a text COLLATE ucs_basic, b text COLLATE "C")
=> CREATE TABLE
INSERT INTO bytewise VALUES ('B', 'a') RETURNING a < b COLLATE "C", a < 'a', a = (SELECT 'B' COLLATE ucs_basic)
=> INSERT 0 1 (t|t|t)
SELECT a < b FROM bytewise
=> ERROR 42P22
