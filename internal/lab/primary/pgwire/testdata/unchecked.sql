-- CREATE TABLE AS checks no domain, and an update only those of the columns that it sets.
CREATE DOMAIN pos int NOT NULL CHECK (VALUE > 0); CREATE TABLE h (id int, p pos); INSERT INTO h VALUES (1, 1)
=> INSERT 0 1
CREATE TABLE padded AS SELECT x, p FROM generate_series(1, 2) x LEFT JOIN h ON id = x
=> SELECT 2
UPDATE padded SET x = x + 10; SELECT * FROM padded ORDER BY x
=> SELECT 2 (11|1) (12|)
CREATE UNIQUE INDEX ON padded (x); ALTER TABLE padded ADD PRIMARY KEY (x)
=> ALTER TABLE
UPDATE padded SET p = -1
=> ERROR 23514
INSERT INTO padded VALUES (3, NULL)
=> ERROR 23502

-- Who has a generated column computed must be allowed to call its functions.
CREATE FUNCTION next(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + 1'; REVOKE EXECUTE ON FUNCTION next FROM PUBLIC
=> REVOKE
CREATE TABLE c (id int PRIMARY KEY, g int GENERATED ALWAYS AS (next(id)) STORED, o int); INSERT INTO c VALUES (1); GRANT ALL ON c TO anon
=> GRANT
CREATE TABLE part (n int, secret int); CREATE UNIQUE INDEX ON part (n) WHERE secret > 0; GRANT INSERT, SELECT (n) ON part TO anon
=> GRANT
SET ROLE anon
=> SET
INSERT INTO c VALUES (2)
=> ERROR 42501
UPDATE c SET id = 2
=> ERROR 42501
UPDATE c SET o = 2 RETURNING *
=> UPDATE 1 (1|2|2)
INSERT INTO part VALUES (1, 1) ON CONFLICT (n) WHERE secret > 0 DO NOTHING
=> ERROR 42501
RESET ROLE
=> RESET
UPDATE c SET id = 2 RETURNING *
=> UPDATE 1 (2|3|2)

-- Under REPEATABLE READ, DO NOTHING waits for an update that keeps its key.
BEGIN; UPDATE c SET o = 3
=> UPDATE 1
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM c
=> SELECT 1 (1)
b& INSERT INTO c VALUES (2) ON CONFLICT DO NOTHING
COMMIT
=> COMMIT
b<
=> ERROR 40001
b> ROLLBACK
=> ROLLBACK
