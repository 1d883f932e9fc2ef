-- A constraint's index goes only with its constraint.
CREATE TABLE handles (id int PRIMARY KEY, name text UNIQUE, code int, twice int GENERATED ALWAYS AS (2 * code) STORED UNIQUE)
=> CREATE TABLE
DROP INDEX handles_name_key
=> ERROR 2BP01
DROP INDEX IF EXISTS handles_name_key CASCADE
=> ERROR 2BP01
DROP INDEX handles_twice_key
=> ERROR 2BP01
DROP INDEX handles_pkey
=> ERROR 2BP01
ALTER INDEX handles_name_key RENAME TO named
=> ALTER INDEX
DROP INDEX named
=> ERROR 2BP01
ALTER TABLE handles RENAME CONSTRAINT named TO handles_pkey
=> ERROR 42P07
ALTER TABLE handles RENAME CONSTRAINT named TO handle
=> ALTER TABLE
INSERT INTO handles VALUES (1, 'a', 1), (2, 'a', 2) ON CONFLICT ON CONSTRAINT handle DO NOTHING
=> INSERT 0 1
ALTER TABLE handles DROP CONSTRAINT handle
=> ALTER TABLE
INSERT INTO handles VALUES (2, 'a', 2)
=> INSERT 0 1

-- A plain index is no constraint, and may share its name with one.
CREATE UNIQUE INDEX handles_code_key ON handles (code)
=> CREATE INDEX
ALTER TABLE handles DROP CONSTRAINT handles_code_key
=> ERROR 42704
ALTER TABLE handles DROP CONSTRAINT IF EXISTS handles_code_key
=> ALTER TABLE
ALTER TABLE handles RENAME CONSTRAINT handles_code_key TO other
=> ERROR 42704
ALTER TABLE handles VALIDATE CONSTRAINT handles_code_key
=> ERROR 42704
INSERT INTO handles VALUES (3, 'c', 3) ON CONFLICT ON CONSTRAINT handles_code_key DO NOTHING
=> ERROR 42704
ALTER TABLE handles ADD CONSTRAINT handles_code_key UNIQUE (id, code)
=> ERROR 42P07
ALTER TABLE handles ADD CONSTRAINT handles_code_key CHECK (code > 0)
=> ALTER TABLE
ALTER TABLE handles DROP CONSTRAINT handles_code_key
=> ALTER TABLE
ALTER TABLE handles ADD CONSTRAINT positive CHECK (code > 0)
=> ALTER TABLE
ALTER INDEX handles_twice_key RENAME TO positive
=> ERROR 42710
ALTER INDEX handles_code_key RENAME TO positive
=> ALTER INDEX
ALTER INDEX positive RENAME TO coded
=> ALTER INDEX
ALTER TABLE handles RENAME CONSTRAINT positive TO coded
=> ALTER TABLE
DROP INDEX coded
=> DROP INDEX
INSERT INTO handles VALUES (3, 'c', 0)
=> ERROR 23514
