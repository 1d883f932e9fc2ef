-- Columns come and go in the middle of transactions. Only a change of values sends the rows again.
CREATE TABLE "Odd ""name""" (id int PRIMARY KEY, "a b" varchar(10), gone int, at timestamp);
ALTER TABLE "Odd ""name""" DROP gone;
INSERT INTO "Odd ""name""" VALUES (1, 'one', '2030-01-01'), (2, 'two', NULL);
-- step
ALTER TABLE "Odd ""name""" RENAME TO t; INSERT INTO t VALUES (3, 'three');
ALTER TABLE t ADD c text DEFAULT 'old'; INSERT INTO t VALUES (4, 'four', NULL, 'new');
ALTER TABLE t RENAME "a b" TO b; UPDATE t SET b = 'uno' WHERE id = 1;
-- step
ALTER TABLE t ALTER c SET DEFAULT 'other', ALTER b TYPE text;
-- step resends
VACUUM FULL t; -- It also changes the column c, which had a missing value.
-- step
VACUUM FULL t;
-- step
CREATE INDEX ON t (b DESC, id);
-- step
CREATE INDEX CONCURRENTLY ON t (c);
-- step
ALTER TABLE t RENAME b TO x; ALTER TABLE t RENAME c TO b; ALTER TABLE t RENAME x TO c; INSERT INTO t VALUES (5, 'c', NULL, 'b');
-- step resends
UPDATE t SET c = 'before' WHERE id = 2; ALTER TABLE t ALTER c TYPE text USING upper(c); UPDATE t SET c = 'after' WHERE id = 3;
-- step resends
ALTER TABLE t ADD r float8 DEFAULT random();
-- step resends
ALTER TABLE t ALTER at TYPE timestamptz;
-- step resends
BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE t ALTER id TYPE bigint USING id * 100; COMMIT;
-- step resends
ALTER TABLE t DROP b; ALTER TABLE t ADD b int; UPDATE t SET b = 1 WHERE id = 100;
-- step resends
SET session_replication_role = replica; ALTER TABLE t ADD s serial;
-- step
BEGIN; SAVEPOINT s; ALTER TABLE t ALTER c TYPE int USING 0; INSERT INTO t VALUES (6); ROLLBACK TO s; INSERT INTO t VALUES (7, 'seven'); COMMIT;
