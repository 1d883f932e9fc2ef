CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE, n int); INSERT INTO t VALUES (1, 'a', 0), (2, 'b', 0); CREATE TABLE items (t int, n int)
=> CREATE TABLE

-- A volatile function sees the commit that its statement waited for.
CREATE FUNCTION total(p int) RETURNS bigint LANGUAGE sql AS 'SELECT coalesce(sum(n), 0) FROM items WHERE t = p'
=> CREATE FUNCTION
BEGIN; INSERT INTO items VALUES (1, 5); UPDATE t SET n = total(id) WHERE id = 1
=> UPDATE 1
b> BEGIN; INSERT INTO items VALUES (1, 6)
=> INSERT 0 1
b& UPDATE t SET n = total(id) WHERE id = 1 RETURNING n
COMMIT
=> COMMIT
b<
=> UPDATE 1 (11)
b> COMMIT
=> COMMIT
BEGIN; INSERT INTO items VALUES (1, 1); UPDATE t SET n = n WHERE id = 1
=> UPDATE 1
b& INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET n = total(1) RETURNING n
COMMIT
=> COMMIT
b<
=> INSERT 0 1 (12)
BEGIN; INSERT INTO items VALUES (3, 4); INSERT INTO t VALUES (3, 'c', 0)
=> INSERT 0 1
b& INSERT INTO t VALUES (3) ON CONFLICT (id) DO UPDATE SET n = total(3) RETURNING n
COMMIT
=> COMMIT
b<
=> INSERT 0 1 (4)
BEGIN; SELECT id FROM t WHERE id = 3 FOR UPDATE; INSERT INTO items VALUES (3, 4)
=> INSERT 0 1
b& WITH locked AS (SELECT id FROM t WHERE id = 3 FOR UPDATE) SELECT total(id) FROM locked
COMMIT
=> COMMIT
b<
=> SELECT 1 (8)

-- An update follows a row whose key another row has taken meanwhile.
BEGIN; UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9
=> UPDATE 1
b& UPDATE t SET n = n + 100 WHERE code = 'a' RETURNING *
COMMIT
=> COMMIT
b<
=> UPDATE 1 (2|a|112)

-- FOR SHARE admits the like, and keeps away writers.
BEGIN; SELECT id FROM t WHERE id = 3 FOR SHARE
=> SELECT 1 (3)
b> SELECT id FROM t ORDER BY id FOR SHARE SKIP LOCKED
=> SELECT 3 (1) (2) (3)
b> SELECT id FROM t ORDER BY id FOR KEY SHARE NOWAIT
=> SELECT 3 (1) (2) (3)
b> SELECT id FROM t ORDER BY id FOR NO KEY UPDATE SKIP LOCKED
=> SELECT 2 (1) (2)
b& UPDATE t SET n = n + 1 WHERE id = 3 RETURNING n
UPDATE t SET n = 20 WHERE id = 3
=> UPDATE 1
COMMIT
=> COMMIT
b<
=> UPDATE 1 (21)
BEGIN; UPDATE t SET n = 30 WHERE id = 3
=> UPDATE 1
b> SELECT id, n FROM t ORDER BY id FOR SHARE SKIP LOCKED
=> SELECT 2 (1|0) (2|112)
b> SELECT id, n FROM t ORDER BY id FOR KEY SHARE SKIP LOCKED
=> SELECT 3 (1|0) (2|112) (3|21)
b& SELECT n FROM t WHERE id = 3 FOR SHARE
COMMIT
=> COMMIT
b<
=> SELECT 1 (30)

-- FOR KEY SHARE keeps away only FOR UPDATE, deletes and new keys.
BEGIN; SELECT id FROM t WHERE id = 3 FOR KEY SHARE
=> SELECT 1 (3)
b> SELECT id FROM t ORDER BY id FOR NO KEY UPDATE SKIP LOCKED
=> SELECT 3 (1) (2) (3)
b> SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED
=> SELECT 2 (1) (2)
b> UPDATE t SET n = 40 WHERE id = 3
=> UPDATE 1
b> SET lock_timeout = 10; DELETE FROM t WHERE id = 3
=> ERROR 55P03
b> SET lock_timeout = 10; UPDATE t SET code = 'x' WHERE id = 3
=> ERROR 55P03
COMMIT
=> COMMIT
BEGIN; SELECT id FROM t WHERE id = 3 FOR UPDATE
=> SELECT 1 (3)
b> SELECT id FROM t ORDER BY id FOR KEY SHARE SKIP LOCKED
=> SELECT 2 (1) (2)
UPDATE t SET code = 'x' WHERE id = 3
=> UPDATE 1
b& SELECT code FROM t WHERE id = 3 FOR KEY SHARE
COMMIT
=> COMMIT
b<
=> SELECT 1 (x)
BEGIN; DELETE FROM t WHERE id = 3
=> DELETE 1
b& SELECT id FROM t ORDER BY id FOR KEY SHARE
COMMIT
=> COMMIT
b<
=> SELECT 2 (1) (2)
BEGIN; SELECT id FROM t WHERE id = 1 FOR UPDATE; UPDATE t SET n = 10 WHERE id = 1
=> UPDATE 1
b& SELECT id FROM t WHERE id = 1 AND n = 0 FOR KEY SHARE
COMMIT
=> COMMIT
b<
=> SELECT 0

-- Whoever shares a key may update its row while a delete or a new key waits.
BEGIN; SELECT id FROM t WHERE id = 1 FOR KEY SHARE
=> SELECT 1 (1)
b& UPDATE t SET code = 'z' WHERE id = 1 RETURNING n
UPDATE t SET n = n + 1 WHERE id = 1
=> UPDATE 1
COMMIT
=> COMMIT
b<
=> UPDATE 1 (11)
CREATE TABLE children (t int REFERENCES t ON DELETE CASCADE)
=> CREATE TABLE
BEGIN; INSERT INTO children VALUES (1)
=> INSERT 0 1
b& DELETE FROM t WHERE id = 1 RETURNING n
UPDATE t SET n = n + 1 WHERE id = 1
=> UPDATE 1
COMMIT
=> COMMIT
b<
=> DELETE 1 (12)
TABLE children
=> SELECT 0

-- A statement whose function has missed nothing runs once.
CREATE TABLE tags (id serial, name text PRIMARY KEY, n int); INSERT INTO tags (name) VALUES ('a')
=> INSERT 0 1
BEGIN; UPDATE tags SET n = 1
=> UPDATE 1
b& INSERT INTO tags (name) VALUES ('a') ON CONFLICT (name) DO UPDATE SET n = total(1) RETURNING n
COMMIT
=> COMMIT
b<
=> INSERT 0 1 (12)
SELECT nextval('tags_id_seq')
=> SELECT 1 (3)

-- It also sees the commit of one who only shared the row.
BEGIN; SELECT id FROM t WHERE id = 2 FOR SHARE; INSERT INTO items VALUES (2, 9)
=> INSERT 0 1
b& UPDATE t SET n = 0 WHERE id = 2 RETURNING total(id)
COMMIT
=> COMMIT
b<
=> UPDATE 1 (9)

-- A rollback to a savepoint leaves a lock as it was then.
BEGIN; SELECT id FROM t WHERE id = 2 FOR SHARE; SAVEPOINT s; UPDATE t SET n = 1; ROLLBACK TO s
=> ROLLBACK
b> SELECT id FROM t FOR SHARE SKIP LOCKED
=> SELECT 1 (2)
b> SELECT id FROM t FOR UPDATE SKIP LOCKED
=> SELECT 0
COMMIT
=> COMMIT
