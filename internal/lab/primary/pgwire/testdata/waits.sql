CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE, n int); INSERT INTO t VALUES (1, 'a', 0), (2, 'b', 0); CREATE TABLE children (t int REFERENCES t ON DELETE CASCADE)
=> CREATE TABLE

-- An update follows a row whose key another row has taken meanwhile.
BEGIN; UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9
=> UPDATE 1
b& UPDATE t SET n = n + 100 WHERE code = 'a' RETURNING *
COMMIT
=> COMMIT
b<
=> UPDATE 1 (2|a|100)

-- FOR SHARE keeps away writers, and waits for them.
BEGIN; SELECT id FROM t WHERE id = 1 FOR SHARE
=> SELECT 1 (1)
b& UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n
UPDATE t SET n = 20 WHERE id = 1
=> UPDATE 1
COMMIT
=> COMMIT
b<
=> UPDATE 1 (21)
BEGIN; UPDATE t SET n = 30 WHERE id = 1
=> UPDATE 1
b> SELECT id, n FROM t ORDER BY id FOR SHARE SKIP LOCKED
=> SELECT 1 (2|100)
b& SELECT n FROM t WHERE id = 1 FOR SHARE
COMMIT
=> COMMIT
b<
=> SELECT 1 (30)

-- FOR KEY SHARE keeps away FOR UPDATE, deletes and new keys, and checks its condition again.
BEGIN; SELECT id FROM t WHERE id = 1 FOR KEY SHARE
=> SELECT 1 (1)
b> SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED
=> SELECT 1 (2)
b> SET lock_timeout = 10; DELETE FROM t WHERE id = 1
=> ERROR 55P03
b> SET lock_timeout = 10; UPDATE t SET code = 'x' WHERE id = 1
=> ERROR 55P03
COMMIT
=> COMMIT
BEGIN; SELECT id FROM t WHERE id = 1 FOR UPDATE; UPDATE t SET n = 10 WHERE id = 1
=> UPDATE 1
b& SELECT id FROM t WHERE id = 1 AND n = 30 FOR KEY SHARE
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

-- Two that take FOR KEY SHARE through an outer join may both update the row.
BEGIN; SELECT id FROM t LEFT JOIN children c ON c.t = id FOR KEY SHARE OF t
=> SELECT 1 (2)
b& BEGIN; SELECT id FROM t LEFT JOIN children c ON c.t = id FOR KEY SHARE OF t; UPDATE t SET n = n + 1; COMMIT
UPDATE t SET n = n + 1; COMMIT
=> COMMIT
b<
=> COMMIT
TABLE t
=> SELECT 1 (2|a|102)
