-- Parentheses last, through a rename too.
CREATE TABLE flags (id serial, a bool, b bool, CHECK ((a OR b) IS NOT NULL OR id < 10))
=> CREATE TABLE
INSERT INTO flags (a, b) SELECT * FROM (VALUES (true), (false), (NULL)) x, (VALUES (true), (false), (NULL)) y ORDER BY 1, 2
=> INSERT 0 9
INSERT INTO flags (a, b) VALUES (NULL, false)
=> ERROR 23514
CREATE VIEW tests AS SELECT id, (a OR b) IS NULL AS c, (NOT a) IS NULL AS d, (a OR b) IN (false) AS e, (a AND b) = ANY (ARRAY[false]) AS f, (a AND b) IN (SELECT false) AS g, b BETWEEN false AND (a IS NULL) AS h, (coalesce(NULL, ARRAY[a]))[1] AS i, b IS NOT DISTINCT FROM (a OR b) AS j, 'parenthesis(' AS k FROM flags
=> CREATE VIEW
SELECT * FROM tests ORDER BY id
=> SELECT 9 (1|f|f|t|t|t|t|f|t|parenthesis() (2|f|f|f|t|t|f|f|t|parenthesis() (3|t|f||t|t||f|t|parenthesis() (4|f|f|f|t|t|t|t|f|parenthesis() (5|f|f|f|f|f|f|t|t|parenthesis() (6|f|f|f||||t|f|parenthesis() (7|t|t||t|t|t||f|parenthesis() (8|f|t|f|||t||t|parenthesis() (9|t|t||||||t|parenthesis()
ALTER TABLE flags RENAME a TO z; SELECT * FROM tests ORDER BY id
=> SELECT 9 (1|f|f|t|t|t|t|f|t|parenthesis() (2|f|f|f|t|t|f|f|t|parenthesis() (3|t|f||t|t||f|t|parenthesis() (4|f|f|f|t|t|t|t|f|parenthesis() (5|f|f|f|f|f|f|t|t|parenthesis() (6|f|f|f||||t|f|parenthesis() (7|t|t||t|t|t||f|parenthesis() (8|f|t|f|||t||t|parenthesis() (9|t|t||||||t|parenthesis()

-- New columns do not get into joins.
CREATE TABLE people (id int PRIMARY KEY, name text, tags text[]); CREATE TABLE cities (id int PRIMARY KEY, city text)
=> CREATE TABLE
INSERT INTO people VALUES (1, 'Ann', '{a}'), (2, 'Bo', '{}'); INSERT INTO cities VALUES (1, 'Oslo'), (3, 'Rome')
=> INSERT 0 2
CREATE VIEW joined AS SELECT * FROM people FULL JOIN cities USING (id)
=> CREATE VIEW
CREATE VIEW naturally AS SELECT name, city FROM people NATURAL JOIN cities
=> CREATE VIEW
CREATE VIEW aliased AS SELECT * FROM (people JOIN cities USING (id)) j
=> CREATE VIEW
CREATE VIEW tagged AS SELECT * FROM people, unnest(tags) tag
=> CREATE VIEW
CREATE VIEW whole AS SELECT to_jsonb(cities) AS city FROM cities WHERE id = 1
=> CREATE VIEW
ALTER TABLE people ADD password text DEFAULT 'secret', ADD note text; ALTER TABLE cities ADD note text
=> ALTER TABLE
SELECT * FROM joined ORDER BY id
=> SELECT 3 (1|Ann|{a}|Oslo) (2|Bo|{}|) (3|||Rome)
SELECT name, city FROM aliased
=> SELECT 1 (Ann|Oslo)
SELECT * FROM naturally
=> SELECT 1 (Ann|Oslo)
SELECT id, name FROM tagged
=> SELECT 1 (1|Ann)
SELECT * FROM whole
=> SELECT 1 ({"id": 1, "city": "Oslo", "note": null})
ALTER TABLE cities RENAME TO towns; SELECT * FROM whole
=> SELECT 1 ({"id": 1, "city": "Oslo", "note": null})
ALTER TABLE people RENAME id TO person; ALTER TABLE people RENAME name TO called; SELECT * FROM joined ORDER BY id
=> SELECT 3 (1|Ann|{a}|Oslo) (2|Bo|{}|) (3|||Rome)
SELECT * FROM naturally
=> SELECT 1 (Ann|Oslo)

-- Nor into policies.
CREATE ROLE reader; CREATE TABLE docs (id int PRIMARY KEY, team int); INSERT INTO docs VALUES (1, 1), (2, 2)
=> INSERT 0 2
CREATE TABLE members (uid text, gid int); CREATE TABLE teams (gid int, number int); INSERT INTO members VALUES ('1', 1); INSERT INTO teams VALUES (1, 1)
=> INSERT 0 1
GRANT SELECT ON docs, members, teams TO reader; ALTER TABLE docs ENABLE ROW LEVEL SECURITY; CREATE POLICY everyone ON docs USING (true)
=> CREATE POLICY
CREATE POLICY own ON docs AS RESTRICTIVE USING (EXISTS (SELECT FROM members JOIN teams USING (gid) WHERE uid = '1' AND number = team))
=> CREATE POLICY
ALTER TABLE members ADD team int DEFAULT 1, ADD number int; CREATE TABLE scratch (); DROP TABLE scratch CASCADE
=> DROP TABLE
SET LOCAL ROLE reader; SELECT id FROM docs
=> SELECT 1 (1)

-- A body in the standard's form follows renames, and holds on to what it names.
CREATE TABLE users (id int, name text, nick text); INSERT INTO users VALUES (1, 'Ann', 'A')
=> INSERT 0 1
CREATE FUNCTION called(i int) RETURNS text LANGUAGE sql STABLE RETURN (SELECT name FROM users WHERE id = i)
=> CREATE FUNCTION
CREATE FUNCTION names(int) RETURNS SETOF text LANGUAGE sql STABLE BEGIN ATOMIC SELECT name FROM users WHERE id = $1; END
=> CREATE FUNCTION
ALTER TABLE users RENAME name TO full_name; ALTER TABLE users RENAME nick TO name; ALTER TABLE users RENAME TO folk
=> ALTER TABLE
CREATE FUNCTION both_ways(a int, b text, OUT n int) LANGUAGE sql RETURN (SELECT s.a + id FROM (SELECT a) s, folk WHERE full_name = b)
=> CREATE FUNCTION
ALTER TABLE folk ADD i int, ADD b text; SELECT called(1), names(1), both_ways(2, 'Ann')
=> SELECT 1 (Ann|Ann|3)
ALTER TABLE folk DROP full_name
=> ERROR 2BP01
DROP TABLE folk
=> ERROR 2BP01
DROP TABLE folk CASCADE
=> DROP TABLE
SELECT called(1)
=> ERROR 42883

-- A call does not fall back on another function.
CREATE FUNCTION may(bigint) RETURNS bool LANGUAGE sql AS 'SELECT true'; CREATE FUNCTION may(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 = 1'
=> CREATE FUNCTION
CREATE VIEW allowed AS SELECT id FROM docs WHERE may(team)
=> CREATE VIEW
CREATE FUNCTION may(int, int) RETURNS bool LANGUAGE sql AS 'SELECT true'
=> CREATE FUNCTION
DROP FUNCTION may(int)
=> ERROR 2BP01
DROP FUNCTION may(bigint); SELECT * FROM allowed
=> SELECT 1 (1)
DROP FUNCTION may(int) CASCADE; SELECT * FROM allowed
=> ERROR 42P01

-- A function's rows are its table's.
CREATE TABLE items (a int); INSERT INTO items VALUES (1); CREATE FUNCTION everything() RETURNS SETOF items LANGUAGE sql STABLE AS 'SELECT * FROM items'
=> CREATE FUNCTION
ALTER TABLE items ADD b int DEFAULT 5; SELECT * FROM everything()
=> SELECT 1 (1|5)
DROP TABLE items
=> ERROR 2BP01
