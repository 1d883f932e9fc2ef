-- A new type checks the constraints that read its column, even one that a row already fails, and no others.
CREATE FUNCTION fits(n numeric) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT n < 9'
=> CREATE FUNCTION
CREATE TABLE t (id int PRIMARY KEY, n int CHECK (fits(n)), o int); INSERT INTO t VALUES (1, 5, 1)
=> INSERT 0 1
CREATE OR REPLACE FUNCTION fits(n numeric) RETURNS boolean LANGUAGE sql IMMUTABLE AS 'SELECT n < 3'
=> CREATE FUNCTION
ALTER TABLE t ALTER n TYPE bigint
=> ERROR 23514
ALTER TABLE t ALTER n TYPE int USING n + 1
=> ERROR 23514
ALTER TABLE t ALTER o TYPE bigint
=> ALTER TABLE
ALTER TABLE t ADD s serial
=> ALTER TABLE
ALTER TABLE t ALTER n TYPE bigint USING 2; TABLE t
=> SELECT 1 (1|2|1|1)

-- Columns are dropped before others are added, whatever the order in the statement.
ALTER TABLE t ADD IF NOT EXISTS o text DEFAULT 'new', DROP o; TABLE t
=> SELECT 1 (1|2|1|new)
ALTER TABLE t ADD z int DEFAULT 7, DROP IF EXISTS z; TABLE t
=> SELECT 1 (1|2|1|new|7)
ALTER TABLE t ADD z text DEFAULT 'again', DROP z; TABLE t
=> SELECT 1 (1|2|1|new|again)
ALTER TABLE t DROP z, ALTER o TYPE text USING z; TABLE t
=> SELECT 1 (1|2|1|again)

-- A sequence's limits must hold its value.
CREATE SEQUENCE q
=> CREATE SEQUENCE
ALTER SEQUENCE q MINVALUE 10 START 10
=> ERROR 22023
SELECT setval('q', 50)
=> SELECT 1 (50)
ALTER SEQUENCE q MAXVALUE 20
=> ERROR 22023
ALTER SEQUENCE q MAXVALUE 20 RESTART; SELECT nextval('q')
=> SELECT 1 (1)

-- A rollback takes back what was done with a sequence since it was altered.
BEGIN; ALTER SEQUENCE q INCREMENT 2; SELECT setval('q', 15); ROLLBACK; SELECT nextval('q')
=> SELECT 1 (2)
DISCARD ALL
=> DISCARD ALL
SELECT currval('q')
=> ERROR 55000

-- Those who advance or set a sequence wait for its restart, and the other way round.
CREATE TABLE c (id serial PRIMARY KEY, v text)
=> CREATE TABLE
BEGIN; ALTER SEQUENCE c_id_seq RESTART WITH 100
=> ALTER SEQUENCE
b& INSERT INTO c (v) VALUES ('waits') RETURNING id
COMMIT
=> COMMIT
b<
=> INSERT 0 1 (100)
BEGIN; ALTER SEQUENCE c_id_seq RESTART WITH 200
=> ALTER SEQUENCE
b& SELECT setval('c_id_seq', 300)
COMMIT
=> COMMIT
b<
=> SELECT 1 (300)
BEGIN; SELECT nextval('c_id_seq')
=> SELECT 1 (301)
b> SET lock_timeout = 10; ALTER SEQUENCE c_id_seq RESTART
=> ERROR 55P03
COMMIT
=> COMMIT

-- Whoever a restart waits for can go on.
BEGIN; INSERT INTO c (v) VALUES ('first')
=> INSERT 0 1
b& ALTER SEQUENCE c_id_seq RESTART WITH 400
CREATE TABLE made (id int); COMMIT
=> COMMIT
b<
=> ALTER SEQUENCE
BEGIN; DELETE FROM c
=> DELETE 2
b& TRUNCATE c RESTART IDENTITY
INSERT INTO c (v) VALUES ('last') RETURNING id
=> INSERT 0 1 (400)
COMMIT
=> COMMIT
b<
=> TRUNCATE TABLE
INSERT INTO c (v) VALUES ('again') RETURNING id
=> INSERT 0 1 (1)
