-- Whatever identifies a table's rows, the application's updates work once the reader has seen it.
CREATE TABLE keyless (a int, b text, twice int GENERATED ALWAYS AS (a * 2) STORED);
CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE, b text);
CREATE TABLE computed (a int, id int GENERATED ALWAYS AS (a + 1) STORED PRIMARY KEY);
CREATE TABLE by_index (a int NOT NULL, b int NOT NULL, c int);
CREATE UNIQUE INDEX by_index_b ON by_index (b) INCLUDE (c);
ALTER TABLE by_index REPLICA IDENTITY USING INDEX by_index_b;
CREATE TABLE no_columns ();
INSERT INTO keyless VALUES (1, 'x'), (1, 'x'), (NULL, NULL), (2, 'y');
INSERT INTO deferred VALUES (1, 'a'), (2, 'b');
INSERT INTO computed VALUES (1), (5);
INSERT INTO by_index VALUES (1, 1, 1), (1, 2, 2);
INSERT INTO no_columns DEFAULT VALUES;
-- step
DELETE FROM keyless WHERE ctid = '(0,1)'; UPDATE keyless SET b = 'z' WHERE a IS NULL;
UPDATE deferred SET id = 3 - id; UPDATE computed SET a = a + 1; UPDATE by_index SET b = b + 10;
INSERT INTO no_columns DEFAULT VALUES;
-- step resends
ALTER TABLE keyless ADD c int DEFAULT 4; UPDATE keyless SET b = 'w' WHERE a = 1;
-- step resends
ALTER TABLE keyless DROP b; DELETE FROM keyless WHERE a IS NULL;
-- step resends
ALTER TABLE keyless ADD PRIMARY KEY (a); UPDATE keyless SET a = a + 10;
-- step resends
ALTER TABLE keyless DROP CONSTRAINT keyless_pkey;
-- step
UPDATE keyless SET a = 0;
-- step resends
DROP INDEX by_index_b;
-- step
UPDATE by_index SET c = 9;
-- step resends
ALTER TABLE by_index REPLICA IDENTITY NOTHING;
-- step
UPDATE by_index SET c = 10; DELETE FROM no_columns;
-- step resends
ALTER TABLE keyless ALTER twice DROP EXPRESSION;
-- step resends
ALTER TABLE no_columns ADD n int; INSERT INTO no_columns VALUES (1); ALTER TABLE no_columns DROP n;
