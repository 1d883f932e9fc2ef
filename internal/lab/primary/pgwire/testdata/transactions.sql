CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL)
=> CREATE TABLE
INSERT INTO t SELECT g, 0 FROM generate_series(1, 5) g
=> INSERT 0 5

-- A transaction reads its own changes, in order, and nobody else does.
BEGIN; UPDATE t SET n = 5 WHERE id = 2; DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (0, 3), (3, 4)
=> INSERT 0 2
SELECT * FROM t ORDER BY n DESC, id LIMIT 4
=> SELECT 4 (2|5) (3|4) (0|3) (1|0)
b> SELECT sum(n), count(*) FROM t
=> SELECT 1 (0|5)
b> UPDATE t SET n = 1 WHERE id = 1
=> UPDATE 1
SAVEPOINT s; UPDATE t SET n = 9; INSERT INTO t VALUES (1, 1)
=> ERROR 23505
SELECT 1
=> ERROR 25P02
b> UPDATE t SET n = 2 WHERE id = 1
=> UPDATE 1
ROLLBACK TO s
=> ROLLBACK
SELECT * FROM t ORDER BY id
=> SELECT 6 (0|3) (1|2) (2|5) (3|4) (4|0) (5|0)
RELEASE s; COMMIT
=> COMMIT
BEGIN; UPDATE t SET n = 100; SELECT 1 / 0
=> ERROR 22012
COMMIT
=> ROLLBACK
UPDATE t SET n = 100; SELECT 1 / 0
=> ERROR 22012
SAVEPOINT s
=> ERROR 25P01
SELECT sum(n) FROM t
=> SELECT 1 (14)

-- A writer waits for a row, and then works on its newest version.
BEGIN; UPDATE t SET n = n + 10 WHERE id <= 1
=> UPDATE 2
b& UPDATE t SET n = n + 1 WHERE id = 0 RETURNING n
c& UPDATE t SET n = -1 WHERE id = 1 AND n < 10
COMMIT
=> COMMIT
b<
=> UPDATE 1 (14)
c<
=> UPDATE 0
BEGIN; DELETE FROM t WHERE id = 0; UPDATE t SET id = 40 WHERE id = 4
=> UPDATE 1
b& UPDATE t SET n = n + 1 WHERE id = 0 OR n = 0 AND id <> 5 RETURNING id
COMMIT
=> COMMIT
b<
=> UPDATE 1 (40)

-- A key that another transaction adds or removes is decided when it ends.
BEGIN; INSERT INTO t VALUES (7, 0); DELETE FROM t WHERE id = 5
=> DELETE 1
b& INSERT INTO t VALUES (7, 1)
c& INSERT INTO t VALUES (5, 1)
d& INSERT INTO t VALUES (7, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 20 RETURNING n
COMMIT
=> COMMIT
b<
=> ERROR 23505
c<
=> INSERT 0 1
d<
=> INSERT 0 1 (20)

-- A queue.
BEGIN; SELECT id FROM t ORDER BY id LIMIT 2 FOR UPDATE
=> SELECT 2 (1) (2)
b> BEGIN; SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
=> SELECT 1 (3)
c> UPDATE t SET n = 77 WHERE id = (SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id
=> UPDATE 1 (5)
c> SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT
=> ERROR 55P03
c> SET lock_timeout = 20; DELETE FROM t
=> ERROR 55P03
c> SET statement_timeout = '20ms'
=> SET
c> DELETE FROM t
=> ERROR 57014
c> RESET ALL
=> RESET
b> COMMIT
=> COMMIT
COMMIT
=> COMMIT

-- Updates of a table without a key are not lost.
CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)
=> INSERT 0 1
BEGIN; UPDATE counter SET n = n + 1
=> UPDATE 1
b& UPDATE counter SET n = n + 1 RETURNING n
COMMIT
=> COMMIT
b<
=> UPDATE 1 (2)

-- Repeatable read.
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM t WHERE id = 7
=> SELECT 1 (20)
b> UPDATE t SET n = 0 WHERE id = 7
=> UPDATE 1
SELECT n FROM t WHERE id = 7
=> SELECT 1 (20)
UPDATE t SET n = 1 WHERE id = 1
=> UPDATE 1
UPDATE t SET n = 1 WHERE id = 7
=> ERROR 40001
ROLLBACK
=> ROLLBACK
BEGIN READ ONLY; DELETE FROM t
=> ERROR 25006
ROLLBACK
=> ROLLBACK

-- Settings roll back too.
SET app.x = 'kept'; BEGIN; SET LOCAL app.x = 'local'; SHOW app.x
=> SHOW (local)
COMMIT; SHOW app.x
=> SHOW (kept)
BEGIN; SET app.x = 'lost'; ROLLBACK; SELECT current_setting('app.x')
=> SELECT 1 (kept)
SET no_such_setting = 1
=> ERROR 42704
ANALYZE
=> ANALYZE

-- After a query, a transaction can only become read-only.
BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ WRITE; SET TRANSACTION READ ONLY
=> SET
SET TRANSACTION READ WRITE
=> ERROR 25001
ROLLBACK; BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ
=> ERROR 25001
ROLLBACK
=> ROLLBACK
