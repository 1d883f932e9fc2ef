-- A constraint that takes another's name is checked afresh.
CREATE TABLE parents (id bigint PRIMARY KEY); CREATE TABLE others (id bigint PRIMARY KEY); INSERT INTO parents VALUES (1), (2)
=> INSERT 0 2
CREATE TABLE t (id int PRIMARY KEY, a int CONSTRAINT once UNIQUE, b int NOT NULL CONSTRAINT big CHECK (b > 0), p int CONSTRAINT owned REFERENCES parents ON UPDATE CASCADE)
=> CREATE TABLE
INSERT INTO t VALUES (1, 1, 5, 1), (2, 2, 5, 2)
=> INSERT 0 2
ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (b)
=> ERROR 23505
ALTER TABLE t DROP CONSTRAINT once, ADD CONSTRAINT once UNIQUE (b)
=> ERROR 23505
ALTER TABLE t DROP CONSTRAINT big, ADD CONSTRAINT big CHECK (b > 10)
=> ERROR 23514
ALTER TABLE t DROP CONSTRAINT owned, ADD CONSTRAINT owned FOREIGN KEY (p) REFERENCES others
=> ERROR 23503
ALTER TABLE t ADD PRIMARY KEY (a), DROP CONSTRAINT t_pkey
=> ALTER TABLE
CREATE TABLE twice (a int, PRIMARY KEY (a, a))
=> ERROR 42701

-- Keys that others refer to.
ALTER TABLE parents ALTER id TYPE bigint USING id + 100
=> ERROR 23503
UPDATE parents SET id = 5000000000 WHERE id = 1
=> ERROR 22003
UPDATE parents SET id = 7 WHERE id = 1; SELECT p FROM t ORDER BY id
=> SELECT 2 (7) (2)

-- NOT VALID lasts until VALIDATE.
CREATE TABLE loose (n int, m int); INSERT INTO loose VALUES (-1, 0)
=> INSERT 0 1
ALTER TABLE loose ADD CONSTRAINT positive CHECK (n > 0) NOT VALID, ADD CONSTRAINT known FOREIGN KEY (m) REFERENCES others NOT VALID
=> ALTER TABLE
ALTER TABLE loose ALTER m TYPE bigint
=> ALTER TABLE
ALTER TABLE loose ALTER m SET DEFAULT 1, VALIDATE CONSTRAINT positive
=> ERROR 23514
ALTER TABLE loose VALIDATE CONSTRAINT missing
=> ERROR 42704
UPDATE loose SET n = 1; ALTER TABLE loose VALIDATE CONSTRAINT positive
=> ALTER TABLE
ALTER TABLE loose ALTER n TYPE int USING -n
=> ERROR 23514

-- Each USING reads the old row.
CREATE TABLE pair (a int, b int DEFAULT 1); INSERT INTO pair VALUES (1, 2)
=> INSERT 0 1
ALTER TABLE pair ALTER a TYPE bigint USING b, ALTER b TYPE bigint USING a; SELECT * FROM pair
=> SELECT 1 (2|1)
ALTER TABLE pair ALTER a TYPE int, ALTER b DROP DEFAULT, ALTER b TYPE boolean USING b > a, ALTER b SET DEFAULT true; SELECT * FROM pair
=> SELECT 1 (2|f)

-- A statement changes an upsert's row only once.
CREATE TABLE tally (name text UNIQUE, n int); INSERT INTO tally VALUES ('a', 1)
=> INSERT 0 1
WITH u AS (INSERT INTO tally VALUES ('a', 1) ON CONFLICT (name) DO UPDATE SET n = tally.n + 1 RETURNING name) UPDATE tally SET n = n * 10 WHERE name IN (SELECT name FROM u)
=> UPDATE 0
SELECT * FROM tally
=> SELECT 1 (a|2)
ALTER TABLE tally ADD PRIMARY KEY (name)
=> ALTER TABLE
WITH u AS (INSERT INTO tally VALUES ('a', 1) ON CONFLICT (name) DO UPDATE SET name = 'b' RETURNING 1) DELETE FROM tally WHERE EXISTS (SELECT FROM u)
=> DELETE 0
SELECT * FROM tally
=> SELECT 1 (b|2)

-- A deferrable key is checked when the statement ends.
CREATE TABLE places (id int PRIMARY KEY, place int UNIQUE DEFERRABLE); INSERT INTO places VALUES (1, 1), (2, 2)
=> INSERT 0 2
UPDATE places SET place = 3 - place; SELECT place FROM places ORDER BY id
=> SELECT 2 (2) (1)
UPDATE places SET place = 1
=> ERROR 23505
INSERT INTO places VALUES (3, 1)
=> ERROR 23505

-- A generated column is computed when its row is written.
CREATE TABLE orders (total int, items int, each int GENERATED ALWAYS AS (total / items) STORED); INSERT INTO orders VALUES (10, 2)
=> INSERT 0 1
INSERT INTO orders VALUES (10, 0)
=> ERROR 22012
UPDATE orders SET items = 0
=> ERROR 22012
ALTER TABLE orders ADD short varchar(1) GENERATED ALWAYS AS (total::text) STORED
=> ERROR 22001
ALTER TABLE orders ADD luck float8 GENERATED ALWAYS AS (random()) STORED
=> ERROR 42P17
ALTER TABLE orders ADD at timestamptz GENERATED ALWAYS AS (now()) STORED
=> ERROR 42P17
ALTER TABLE orders ADD who text GENERATED ALWAYS AS (current_user) STORED
=> ERROR 42P17
ALTER TABLE orders ADD who text GENERATED ALWAYS AS (current_setting('my.name', true)) STORED
=> ERROR 42P17
SELECT * FROM orders
=> SELECT 1 (10|2|5)

-- What cannot be dropped or made.
CREATE SEQUENCE numbers; CREATE TABLE numbered (id int GENERATED ALWAYS AS IDENTITY, n int DEFAULT nextval('numbers'::regclass))
=> CREATE TABLE
DROP SEQUENCE numbers
=> ERROR 2BP01
DROP SEQUENCE numbered_id_seq
=> ERROR 2BP01
DROP SEQUENCE numbers CASCADE; INSERT INTO numbered DEFAULT VALUES RETURNING *
=> INSERT 0 1 (1|)
CREATE TABLE records AS SELECT 1 AS id, ROW(1, 'a')
=> ERROR 42P16
CREATE SCHEMA app; CREATE TYPE app.status AS ENUM ('new'); CREATE TABLE app.t (s app.status)
=> CREATE TABLE
