-- A write in WITH that nothing reads runs after the statement, and the last of them first.
CREATE TABLE w (id serial PRIMARY KEY, a int, b int); INSERT INTO w (a, b) VALUES (0, 0), (0, 0)
=> INSERT 0 2
WITH d AS (DELETE FROM w WHERE id = 2) INSERT INTO w VALUES (2, 7)
=> ERROR 23505
WITH x AS (UPDATE w SET a = 1 WHERE id = 1) UPDATE w SET b = 2 WHERE id = 1 RETURNING *
=> UPDATE 1 (1|0|2)
WITH x AS (DELETE FROM w WHERE id = 1) UPDATE w SET b = 3 WHERE id = 1
=> UPDATE 1
WITH x AS (INSERT INTO w (a) VALUES (10)), y AS (INSERT INTO w (a) VALUES (20) RETURNING id) INSERT INTO w (a) VALUES (30) RETURNING *
=> INSERT 0 1 (3|30|)
WITH x AS (INSERT INTO w (a) VALUES (40)), y AS (INSERT INTO w (a) VALUES (50)) SELECT count(*) FROM w
=> SELECT 1 (5)
WITH d AS (DELETE FROM w WHERE id = 2 RETURNING *), i AS (INSERT INTO w SELECT id, a + 1 FROM d) SELECT 1
=> SELECT 1 (1)
SELECT * FROM w ORDER BY id
=> SELECT 7 (1|0|3) (2|1|) (3|30|) (4|20|) (5|10|) (6|50|) (7|40|)
CREATE TABLE child (w int REFERENCES w)
=> CREATE TABLE
WITH p AS (INSERT INTO w VALUES (99)) INSERT INTO child VALUES (99)
=> INSERT 0 1

-- A query in WITH that nothing reads does not run.
CREATE SEQUENCE q
=> CREATE SEQUENCE
WITH x AS (SELECT nextval('q')) SELECT 1
=> SELECT 1 (1)
SELECT nextval('q')
=> SELECT 1 (1)

-- A subquery's volatile column is computed even if nothing reads it, except under EXISTS.
SELECT count(*) FROM (SELECT nextval('q') FROM w) s; SELECT currval('q')
=> SELECT 1 (9)
SELECT 1 FROM (SELECT setval('q', 50)) s; SELECT nextval('q')
=> SELECT 1 (51)
SELECT id FROM (SELECT id, nextval('q') FROM w ORDER BY id LIMIT 2) s; SELECT currval('q')
=> SELECT 1 (53)
SELECT count(*) FROM (SELECT nextval('q') UNION ALL SELECT nextval('q')) s; SELECT currval('q')
=> SELECT 1 (55)
SELECT 1 FROM (SELECT set_config('app.user', 'ann', false)) s; SELECT current_setting('app.user', true)
=> SELECT 1 (ann)
SELECT EXISTS (SELECT nextval('q') FROM w); SELECT currval('q')
=> SELECT 1 (55)

-- statement_timestamp() is that of the statement, and not of its transaction.
CREATE TABLE stamps (at timestamptz DEFAULT statement_timestamp()); CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE sql STABLE AS 'SELECT statement_timestamp()'
=> CREATE FUNCTION
BEGIN; SELECT pg_sleep(0.01)
=> SELECT 1 ()
INSERT INTO stamps VALUES (DEFAULT), (DEFAULT) RETURNING at > now(), at = stamp()
=> INSERT 0 2 (t|t) (t|t)
COMMIT
=> COMMIT
SELECT statement_timestamp() = now()
=> SELECT 1 (t)

-- A query reads the setting that it has just set.
SELECT set_config('app.user', 'bob', true), current_setting('app.user'), current_setting('app.none', true) IS NULL
=> SELECT 1 (bob|bob|t)
SELECT current_setting('app.user') FROM set_config('app.user', 'cy', true)
=> SELECT 1 (cy)
SELECT set_config('app.user', 'di', true), current_setting('app.none')
=> ERROR 42704
WITH c AS (SELECT set_config('app.user', 'eve', true)) SELECT current_setting('app.user') FROM c
=> SELECT 1 (eve)

-- Its condition does not, where the select list sets it.
SET app.id = '1'; SELECT set_config('app.id', '2', true), id FROM w WHERE id = current_setting('app.id')::int
=> SELECT 1 (2|1)
