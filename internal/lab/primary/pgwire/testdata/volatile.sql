-- A volatile function sees the rows that its statement has written so far. A stable one does not.
CREATE TABLE b (n int, v text); CREATE FUNCTION next_n() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT coalesce(max(n), 0) + 1 FROM b); END$$; ALTER TABLE b ALTER n SET DEFAULT next_n()
=> ALTER TABLE
CREATE FUNCTION stable_n() RETURNS int LANGUAGE sql STABLE AS 'SELECT coalesce(max(n), 0) + 1 FROM b'; CREATE FUNCTION around() RETURNS int LANGUAGE sql AS 'SELECT stable_n() FROM (VALUES (1)) v'; CREATE FUNCTION inlined() RETURNS int LANGUAGE sql AS 'SELECT stable_n()'
=> CREATE FUNCTION
INSERT INTO b (v) VALUES ('x'), ('y'), ('z') RETURNING n
=> INSERT 0 3 (1) (2) (3)
INSERT INTO b VALUES (next_n()), (next_n()) RETURNING n, next_n(), stable_n()
=> INSERT 0 2 (4|5|4) (5|6|4)
INSERT INTO b SELECT stable_n() FROM generate_series(1, 2) RETURNING n
=> INSERT 0 2 (6) (6)
INSERT INTO b SELECT around() FROM generate_series(1, 2) RETURNING n
=> INSERT 0 2 (7) (8)
INSERT INTO b SELECT inlined() FROM generate_series(1, 2) RETURNING n
=> INSERT 0 2 (9) (9)
INSERT INTO b SELECT (SELECT next_n()) FROM generate_series(1, 2) RETURNING n
=> INSERT 0 2 (10) (10)
INSERT INTO b SELECT (SELECT next_n() + 0 * g) FROM generate_series(1, 2) g RETURNING n
=> INSERT 0 2 (11) (12)
INSERT INTO b SELECT n FROM generate_series(1, 2), next_n() n RETURNING n
=> INSERT 0 2 (13) (13)
UPDATE b SET n = next_n(); SELECT count(DISTINCT n), min(n), max(n) FROM b
=> SELECT 1 (17|14|30)
DELETE FROM b; INSERT INTO b (v) SELECT 'bulk' FROM generate_series(1, 1100); SELECT count(DISTINCT n) FROM b
=> SELECT 1 (1100)
DELETE FROM b; WITH made AS (INSERT INTO b VALUES (5) RETURNING n) SELECT n, next_n(), stable_n() FROM made
=> SELECT 1 (5|6|1)

-- A call in a WITH query or a subquery runs once for each of that query's rows.
DELETE FROM b; CREATE TABLE cart AS SELECT generate_series(1, 3) AS id
=> SELECT 3
WITH one AS (SELECT next_n() n) INSERT INTO b SELECT n FROM cart, one RETURNING n
=> INSERT 0 3 (1) (1) (1)
WITH one AS MATERIALIZED (SELECT next_n() n) INSERT INTO b SELECT n FROM one, cart RETURNING n
=> INSERT 0 3 (2) (2) (2)
INSERT INTO b SELECT n FROM cart, (SELECT next_n() n) one RETURNING n
=> INSERT 0 3 (3) (3) (3)
INSERT INTO b SELECT n FROM cart LEFT JOIN (SELECT next_n() n) one ON true RETURNING n
=> INSERT 0 3 (4) (4) (4)
WITH one AS (SELECT next_n() n), made AS (INSERT INTO b SELECT (SELECT n FROM one) FROM cart) SELECT n FROM one
=> SELECT 1 (5)
WITH each AS (SELECT next_n() n FROM cart) INSERT INTO b SELECT n FROM each RETURNING n
=> INSERT 0 3 (6) (7) (8)
INSERT INTO b SELECT n, n FROM (SELECT next_n() n FROM cart) each RETURNING n, v
=> INSERT 0 3 (9|9) (10|10) (11|11)
INSERT INTO b SELECT n FROM cart, LATERAL (SELECT next_n() + 0 * id n) each RETURNING n
=> INSERT 0 3 (12) (13) (14)
UPDATE b SET n = one.n FROM (SELECT next_n() n) one WHERE b.n = 1 RETURNING b.n, one.n
=> UPDATE 3 (15|15) (15|15) (15|15)
WITH one AS (SELECT next_n() n) UPDATE b SET n = one.n FROM one WHERE b.n = 2 RETURNING b.n, one.n
=> UPDATE 3 (16|16) (16|16) (16|16)
CREATE FUNCTION nexts() RETURNS SETOF int LANGUAGE sql AS 'SELECT max(n) + 1 FROM b'; INSERT INTO b SELECT n FROM cart, nexts() n RETURNING n
=> INSERT 0 3 (17) (17) (17)
INSERT INTO b SELECT 100 + id FROM cart WHERE id + 15 IN (SELECT nexts()) OR id = 1 RETURNING n
=> INSERT 0 2 (101) (103)
INSERT INTO b SELECT next_n() FROM cart GROUP BY next_n() RETURNING n
=> INSERT 0 1 (104)
WITH one AS (SELECT next_n() n) INSERT INTO b SELECT (SELECT n + id FROM one) FROM cart RETURNING n
=> INSERT 0 3 (106) (107) (108)
WITH one AS (SELECT next_n() n) INSERT INTO b SELECT n FROM cart LEFT JOIN one ON id > 1 RETURNING n
=> INSERT 0 3 () (109) (109)
WITH one AS (SELECT next_n() n) UPDATE b SET n = (SELECT one.n + 0 * b.n FROM one) WHERE n = 3 RETURNING n
=> UPDATE 3 (110) (110) (110)

-- A call in the select list comes after the sort.
INSERT INTO b SELECT next_n(), id FROM cart ORDER BY id DESC RETURNING n, v
=> INSERT 0 3 (111|3) (112|2) (113|1)
INSERT INTO b SELECT next_n(), id FROM cart ORDER BY id DESC LIMIT 2 RETURNING n, v
=> INSERT 0 2 (114|3) (115|2)
INSERT INTO b SELECT next_n(), row_number() OVER (ORDER BY id DESC) FROM cart RETURNING n, v
=> INSERT 0 3 (116|1) (117|2) (118|3)
INSERT INTO b SELECT n + 100, id FROM (SELECT next_n() n, id FROM cart ORDER BY id DESC LIMIT 3) s WHERE id > 1 RETURNING n, v
=> INSERT 0 2 (219|3) (320|2)
INSERT INTO b SELECT * FROM (SELECT next_n() n, id FROM cart ORDER BY id DESC) s RETURNING n, v
=> INSERT 0 3 (321|3) (322|2) (323|1)
CREATE SEQUENCE numbers; SELECT id, nextval('numbers') FROM cart ORDER BY id DESC
=> SELECT 3 (3|1) (2|2) (1|3)

-- Checks and policies see those rows too.
CREATE TABLE seats (id int PRIMARY KEY, team int); CREATE FUNCTION taken(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM seats WHERE team = $1'; ALTER TABLE seats ADD CHECK (taken(team) < 2)
=> ALTER TABLE
INSERT INTO seats VALUES (1, 1), (2, 1), (3, 1)
=> ERROR 23514
INSERT INTO seats VALUES (1, 1), (2, 1), (3, 2)
=> INSERT 0 3
INSERT INTO seats VALUES (4, 3), (5, 3), (6, 4) ON CONFLICT (id) DO UPDATE SET team = 0 RETURNING taken(team)
=> INSERT 0 3 (1) (2) (1)
DELETE FROM seats WHERE taken(team) > 1; SELECT team, count(*) FROM seats GROUP BY 1 ORDER BY 1
=> SELECT 4 (1|1) (2|1) (3|1) (4|1)
CREATE TABLE teams (id int PRIMARY KEY); CREATE TABLE members (team int); CREATE FUNCTION known() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM teams'; CREATE FUNCTION is_team(t int) RETURNS bool LANGUAGE sql AS 'SELECT t IN (SELECT known())'
=> CREATE FUNCTION
ALTER TABLE members ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON members USING (is_team(team)); GRANT ALL ON teams, members TO authenticated; SET ROLE authenticated
=> SET
WITH made AS (INSERT INTO teams VALUES (1) RETURNING id) INSERT INTO members SELECT id FROM made
=> INSERT 0 1
WITH made AS (INSERT INTO teams VALUES (2) RETURNING id) INSERT INTO members SELECT id + 1 FROM made
=> ERROR 42501
RESET ROLE
=> RESET

-- So it does wherever an INSERT takes the rows one by one.
CREATE TABLE lines (n int, v int); CREATE TABLE basket (id int PRIMARY KEY, t text); INSERT INTO basket VALUES (1, 'c'), (2, 'a'), (3, 'b')
=> INSERT 0 3
CREATE FUNCTION nx() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(n), 0) + 1 FROM lines'
=> CREATE FUNCTION
WITH x AS (SELECT nx() n, id FROM basket), i AS (INSERT INTO lines SELECT * FROM x RETURNING *) SELECT * FROM i ORDER BY v
=> SELECT 3 (1|1) (2|2) (3|3)
WITH x AS (SELECT nx() n, id FROM basket), p AS (SELECT 7 g) INSERT INTO lines SELECT n, id + g FROM x, p RETURNING *
=> INSERT 0 3 (4|8) (5|9) (6|10)
WITH x AS (SELECT nx() n) INSERT INTO lines SELECT n, id FROM basket, x RETURNING *
=> INSERT 0 3 (7|1) (7|2) (7|3)
WITH x AS (SELECT nx() n) INSERT INTO lines SELECT n, id FROM x, basket RETURNING *
=> INSERT 0 3 (8|1) (8|2) (8|3)
WITH x AS (SELECT nx() n, id FROM basket) INSERT INTO lines SELECT * FROM (SELECT * FROM x) y RETURNING *
=> INSERT 0 3 (9|1) (10|2) (11|3)
WITH x AS (SELECT nx() n, id FROM basket) INSERT INTO lines SELECT * FROM x UNION ALL SELECT 0, 0 RETURNING *
=> INSERT 0 4 (12|1) (13|2) (14|3) (0|0)
INSERT INTO lines (SELECT nx(), id FROM basket ORDER BY id DESC) UNION ALL (SELECT nx(), 9) RETURNING *
=> INSERT 0 4 (15|3) (16|2) (17|1) (18|9)
INSERT INTO lines SELECT nx(), id FROM basket ORDER BY t FOR UPDATE RETURNING *
=> INSERT 0 3 (19|2) (20|3) (21|1)
INSERT INTO lines SELECT nx() + id, (SELECT b.id + 1) FROM basket b ORDER BY t DESC LIMIT 2 FOR SHARE RETURNING *
=> INSERT 0 2 (23|2) (27|4)
INSERT INTO lines SELECT nx() FROM basket FOR UPDATE RETURNING n
=> INSERT 0 3 (28) (29) (30)
WITH x AS (SELECT nx() n, id FROM basket WHERE id = 1 FOR UPDATE) INSERT INTO lines SELECT a.n, b.n FROM x a, x b RETURNING *
=> INSERT 0 1 (31|31)
INSERT INTO lines SELECT * FROM (SELECT nx() n, id FROM basket ORDER BY t) x LIMIT 2 RETURNING *
=> INSERT 0 2 (32|2) (33|3)
INSERT INTO lines SELECT (SELECT nx() + 0 * c.id), id FROM basket c ORDER BY t RETURNING *
=> INSERT 0 3 (34|2) (34|3) (34|1)
CREATE SEQUENCE tickets
=> CREATE SEQUENCE

-- A call is made for the rows that an offset skips, and for each outer row of a lateral subquery that reads one.
SELECT nextval('tickets'), id FROM basket ORDER BY t OFFSET 1
=> SELECT 2 (2|3) (3|1)
SELECT count(DISTINCT u) FROM basket, LATERAL (SELECT gen_random_uuid() u, basket.id) s
=> SELECT 1 (3)
SELECT nextval('tickets'), id FROM basket ORDER BY t LIMIT 1 OFFSET 1; SELECT currval('tickets')
=> SELECT 1 (5)
SELECT nextval('tickets'), id FROM basket ORDER BY t LIMIT 9223372036854775807 OFFSET 2
=> SELECT 1 (8|1)
SELECT nextval('tickets') FROM basket LIMIT 0 OFFSET 2; SELECT currval('tickets')
=> SELECT 1 (8)
SELECT nextval('tickets') FROM basket LIMIT NULL OFFSET 2
=> SELECT 1 (11)
SELECT nextval('tickets') FROM basket LIMIT 1 OFFSET -1
=> ERROR 2201X
SELECT nextval('tickets'), (SELECT nextval('tickets') + 0 * id) FROM basket ORDER BY t
=> SELECT 3 (15|13) (16|14) (17|12)
SELECT id, n FROM basket, LATERAL (SELECT nextval('tickets') * 0 + id n, t) s WHERE s.t <> 'a' ORDER BY id
=> SELECT 2 (1|1) (3|3)
SELECT count(DISTINCT u) FROM basket, LATERAL (SELECT gen_random_uuid() u) s
=> SELECT 1 (1)
SELECT count(DISTINCT u), count(s.id) FROM basket LEFT JOIN LATERAL (SELECT gen_random_uuid() u, basket.id) s ON true
=> SELECT 1 (3|3)
