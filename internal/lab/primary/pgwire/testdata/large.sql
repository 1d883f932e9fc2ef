-- Transactions that take several records of the log.
CREATE TABLE big (id int PRIMARY KEY, note text); CREATE TABLE small (n int)
=> CREATE TABLE
INSERT INTO big SELECT g, 'row ' || g FROM generate_series(1, 3000) g
=> INSERT 0 3000
UPDATE big SET note = NULL WHERE id % 2 = 0; INSERT INTO small VALUES (1); UPDATE big SET id = -id WHERE id % 3 = 0; DELETE FROM big WHERE id % 5 = 0
=> DELETE 600
INSERT INTO small SELECT id FROM big; TRUNCATE small; INSERT INTO small SELECT id FROM big
=> INSERT 0 2400
UPDATE big SET note = 'before'; ALTER TABLE big ADD COLUMN n int DEFAULT 1; UPDATE big SET n = n + 1 WHERE id > 0
=> UPDATE 1600
UPDATE big SET note = repeat('x', 70000) WHERE id = 1
=> UPDATE 1
SELECT count(*), sum(id), sum(n), sum(length(note)), (SELECT sum(n) FROM small) FROM big
=> SELECT 1 (2400|1200000|4000|84394|1200000)
CREATE TABLE mixed (id serial PRIMARY KEY, a int, b int, c text)
=> CREATE TABLE
INSERT INTO mixed (a, b, c) SELECT g, (SELECT n FROM big WHERE id = g), 'c' || g FROM generate_series(1, 7000) g
=> INSERT 0 7000
SELECT count(*), sum(b) FROM mixed WHERE id = a AND c = 'c' || id
=> SELECT 1 (7000|3200)
INSERT INTO mixed (a) SELECT 1 / (g - 6000) FROM generate_series(1, 7000) g
=> ERROR 22012
INSERT INTO mixed (id) SELECT 12000 - g FROM generate_series(1, 5000) g
=> ERROR 23505
-- A large update logs only the values that it changes.
CREATE TABLE sparse (a text, id int PRIMARY KEY, b int, c text, twice int GENERATED ALWAYS AS (2 * b) STORED)
=> CREATE TABLE
INSERT INTO sparse SELECT 'a' || g, g, nullif(g % 3, 0), CASE WHEN g = 7 THEN repeat('x', 70000) END FROM generate_series(1, 9000) g
=> INSERT 0 9000
UPDATE sparse SET b = id % 2
=> UPDATE 9000
UPDATE sparse SET a = NULL WHERE id % 4 = 0; UPDATE sparse SET b = b + 1; UPDATE sparse SET id = -id WHERE id % 9 = 0; UPDATE sparse SET c = 'c' WHERE id % 2 = 0
=> UPDATE 4500
BEGIN; UPDATE sparse SET b = b + 10; SAVEPOINT s; UPDATE sparse SET c = 'lost'
=> UPDATE 9000
b> INSERT INTO mixed (a) SELECT g FROM generate_series(1, 5000) g WHERE false; UPDATE mixed SET a = -a
=> UPDATE 7000
ROLLBACK TO s; UPDATE sparse SET a = 'kept' WHERE id > 3000; COMMIT
=> COMMIT
BEGIN; UPDATE sparse SET b = 0; ROLLBACK
=> ROLLBACK
BEGIN; UPDATE sparse SET b = b + 100
=> UPDATE 9000
b> ALTER TABLE mixed ADD COLUMN d int DEFAULT 4; UPDATE mixed SET d = 5 WHERE id % 2 = 0
=> UPDATE 3500
UPDATE mixed SET d = d + 1; UPDATE sparse SET b = b + 1000 WHERE id = 1; COMMIT
=> COMMIT
UPDATE sparse SET b = b + 1; TRUNCATE small; INSERT INTO small SELECT id FROM sparse
=> INSERT 0 9000
SELECT count(a), sum(b), sum(twice), sum(length(c)), sum(id) FROM sparse
=> SELECT 1 (8083|1013500|2027000|74500|31495500)
