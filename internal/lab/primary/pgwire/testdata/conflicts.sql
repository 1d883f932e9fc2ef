-- Under REPEATABLE READ, a row that was written after the snapshot is a conflict, whatever its values.
CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100), (9, 0)
=> INSERT 0 2
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts
=> SELECT 1 (2)
b> UPDATE accounts SET balance = balance + 50 WHERE id = 1
=> UPDATE 1
INSERT INTO accounts VALUES (1, 90) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance
=> ERROR 40001
ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts
=> SELECT 1 (2)
b> INSERT INTO accounts VALUES (2, 0)
=> INSERT 0 1
INSERT INTO accounts VALUES (2, 0) ON CONFLICT DO NOTHING
=> ERROR 40001
ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts
=> SELECT 1 (3)
b> UPDATE accounts SET id = id WHERE id = 1
=> UPDATE 1
UPDATE accounts SET id = id WHERE id = 1
=> ERROR 40001
ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts
=> SELECT 1 (3)
b> UPDATE accounts SET balance = balance + 1 WHERE id = 1
=> UPDATE 1
b> UPDATE accounts SET balance = balance - 1 WHERE id = 1
=> UPDATE 1
SELECT * FROM accounts WHERE id = 1 FOR UPDATE
=> ERROR 40001

-- Other rows' writes, and mere locks, are none.
ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts
=> SELECT 1 (3)
b> UPDATE accounts SET balance = 1 WHERE id = 9; SELECT id FROM accounts WHERE id = 1 FOR UPDATE
=> SELECT 1 (1)
INSERT INTO accounts VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET balance = 1; UPDATE accounts SET balance = 2 WHERE id = 1; COMMIT
=> COMMIT

-- Without a key.
CREATE TABLE cents (n int UNIQUE); INSERT INTO cents VALUES (10), (20)
=> INSERT 0 2
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM accounts
=> SELECT 1 (3)
b> DELETE FROM cents WHERE n = 20; INSERT INTO cents VALUES (30)
=> INSERT 0 1
UPDATE cents SET n = 11 WHERE n = 10
=> UPDATE 1
INSERT INTO cents VALUES (30) ON CONFLICT DO NOTHING
=> ERROR 40001
ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM cents
=> SELECT 1 (2)
b> UPDATE accounts SET balance = 3 WHERE id = 9
=> UPDATE 1
ALTER TABLE accounts DROP CONSTRAINT accounts_pkey; DELETE FROM accounts
=> ERROR 40001
ROLLBACK; BEGIN; SELECT * FROM cents WHERE n = 10 FOR UPDATE
=> SELECT 1 (10)
b> SELECT * FROM cents WHERE n = 10 FOR UPDATE NOWAIT
=> ERROR 55P03
ROLLBACK
=> ROLLBACK

-- A row that is locked FOR UPDATE gains no child.
CREATE TABLE folders (id int PRIMARY KEY, name text); CREATE TABLE files (folder int REFERENCES folders ON DELETE CASCADE); INSERT INTO folders VALUES (1), (2), (3)
=> INSERT 0 3
BEGIN; SELECT id FROM folders WHERE id = 1 FOR UPDATE
=> SELECT 1 (1)
b> SET lock_timeout = 20; INSERT INTO files VALUES (1)
=> ERROR 55P03
b& INSERT INTO files VALUES (1)
DELETE FROM folders WHERE id = 1; COMMIT
=> COMMIT
b<
=> ERROR 23503
BEGIN; SELECT id FROM folders WHERE id = 2 FOR NO KEY UPDATE
=> SELECT 1 (2)
b> INSERT INTO files VALUES (2)
=> INSERT 0 1
ROLLBACK; BEGIN; INSERT INTO files VALUES (2)
=> INSERT 0 1
b> SELECT id FROM folders ORDER BY id FOR UPDATE SKIP LOCKED
=> SELECT 1 (3)
b& SELECT name FROM folders WHERE id = 2 FOR UPDATE
UPDATE folders SET name = 'full' WHERE id = 2; COMMIT
=> COMMIT
b<
=> SELECT 1 (full)

-- A transaction's modes.
BEGIN; SET transaction_isolation = 'repeatable read'; SHOW transaction_isolation
=> SHOW (repeatable read)
SAVEPOINT s; SET transaction_read_only = on; INSERT INTO cents VALUES (1)
=> ERROR 25006
ROLLBACK TO s; INSERT INTO cents VALUES (1)
=> INSERT 0 1
ROLLBACK
=> ROLLBACK

-- An action that cannot see a new child is a conflict, which clients retry, and not a violation.
CREATE TABLE owners (id int PRIMARY KEY); INSERT INTO owners VALUES (1), (2), (3)
=> INSERT 0 3
CREATE TABLE pets (id int PRIMARY KEY, owner int REFERENCES owners ON DELETE CASCADE); CREATE TABLE keyless_pets (owner int REFERENCES owners ON UPDATE SET NULL)
=> CREATE TABLE
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM owners
=> SELECT 1 (3)
b> INSERT INTO pets VALUES (1, 1)
=> INSERT 0 1
DELETE FROM owners WHERE id = 1
=> ERROR 40001
ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM owners
=> SELECT 1 (3)
b> INSERT INTO keyless_pets VALUES (2)
=> INSERT 0 1
UPDATE owners SET id = 20 WHERE id = 2
=> ERROR 40001
ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM owners
=> SELECT 1 (3)
b> INSERT INTO pets VALUES (3, 3)
=> INSERT 0 1
UPDATE owners SET id = 30 WHERE id = 3
=> ERROR 23503
ROLLBACK
=> ROLLBACK

-- A row that changed while it was waited for is never paired with what its outer join does not match.
CREATE TABLE states (id int PRIMARY KEY); INSERT INTO states VALUES (1); CREATE TABLE tasks (id int PRIMARY KEY, state int); INSERT INTO tasks VALUES (1, 1)
=> INSERT 0 1
BEGIN; UPDATE tasks SET state = 2
=> UPDATE 1
b& SELECT tasks.state, states.id FROM tasks LEFT JOIN states ON states.id = tasks.state FOR UPDATE OF tasks
COMMIT
=> COMMIT
b<
=> SELECT 1 (2|)
