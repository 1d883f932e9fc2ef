CREATE TABLE orders (id int PRIMARY KEY, n bigint); CREATE TABLE items (o int); INSERT INTO orders VALUES (1, 0), (2, 0); CREATE TABLE copies (id int PRIMARY KEY, n bigint)
=> CREATE TABLE
CREATE FUNCTION total(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM items WHERE o = $1'
=> CREATE FUNCTION
CREATE FUNCTION steady(int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM items WHERE o = $1'
=> CREATE FUNCTION
CREATE FUNCTION procedural(k int) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE c bigint; BEGIN SELECT count(*) INTO c FROM items WHERE o = k; RETURN c; END'
=> CREATE FUNCTION

-- A volatile function sees the commit that its statement waited for, and a stable one does not.
BEGIN; INSERT INTO items VALUES (1), (2); UPDATE orders SET n = total(id) WHERE id = 1
=> UPDATE 1
b& UPDATE orders SET n = total(id) WHERE id = 1 RETURNING n, total(2), steady(1), procedural(1)
COMMIT
=> COMMIT
b<
=> UPDATE 1 (1|1|0|1)
BEGIN; INSERT INTO items VALUES (1); UPDATE orders SET n = n WHERE id = 1
=> UPDATE 1
b& UPDATE orders SET n = (SELECT total(id)) WHERE id = 1 RETURNING n
COMMIT
=> COMMIT
b<
=> UPDATE 1 (2)
BEGIN; INSERT INTO items VALUES (1); UPDATE orders SET n = 0 WHERE id = 1
=> UPDATE 1
b& INSERT INTO orders VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = total(1) RETURNING n
COMMIT
=> COMMIT
b<
=> INSERT 0 1 (3)
BEGIN; INSERT INTO items VALUES (1); UPDATE orders SET n = 0 WHERE id = 1
=> UPDATE 1
b& SELECT id, total(id) FROM orders WHERE id = 1 FOR UPDATE
COMMIT
=> COMMIT
b<
=> SELECT 1 (1|4)
BEGIN; INSERT INTO items VALUES (1); INSERT INTO copies VALUES (1, 0)
=> INSERT 0 1
b& INSERT INTO copies VALUES (1, 0), (2, total(1)) ON CONFLICT DO NOTHING RETURNING *
COMMIT
=> COMMIT
b<
=> INSERT 0 1 (2|5)

-- So does a condition, even if the row has the same values.
BEGIN; INSERT INTO items VALUES (1); UPDATE orders SET n = n WHERE id = 1
=> UPDATE 1
b& UPDATE orders SET n = -1 WHERE id = 1 AND total(id) = 5
COMMIT
=> COMMIT
b<
=> UPDATE 0
BEGIN; INSERT INTO items VALUES (1); UPDATE orders SET n = n WHERE id = 1
=> UPDATE 1
b& DELETE FROM orders WHERE id = 1 AND (SELECT total(id)) = 6
COMMIT
=> COMMIT
b<
=> DELETE 0

-- A subquery that does not read the row runs only once.
CREATE FUNCTION pick() RETURNS int LANGUAGE sql AS 'SELECT id FROM orders ORDER BY n, id LIMIT 1'; UPDATE orders SET n = 0
=> UPDATE 2
BEGIN; UPDATE orders SET n = 5 WHERE id = 1
=> UPDATE 1
b& UPDATE orders SET n = n + 1 WHERE id = (SELECT pick()) RETURNING *
COMMIT
=> COMMIT
b<
=> UPDATE 1 (1|6)
BEGIN; UPDATE orders SET n = 10 WHERE id = 2
=> UPDATE 1
b& UPDATE orders SET n = n + 1 WHERE id IN (SELECT pick()) RETURNING *
COMMIT
=> COMMIT
b<
=> UPDATE 1 (2|11)

-- A function that returns rows has ended before the first of them waits.
CREATE FUNCTION totals() RETURNS TABLE (id int, n bigint) LANGUAGE sql AS 'SELECT id + 10, (SELECT count(*) FROM items WHERE o <= id + 5) FROM orders'
=> CREATE FUNCTION
BEGIN; INSERT INTO items VALUES (1); INSERT INTO copies VALUES (11, 0)
=> INSERT 0 1
b& INSERT INTO copies SELECT * FROM totals() ON CONFLICT DO NOTHING RETURNING *
COMMIT
=> COMMIT
b<
=> INSERT 0 1 (12|8)

-- A schema change meanwhile hides nothing.
BEGIN; INSERT INTO items VALUES (1); UPDATE orders SET n = 0 WHERE id = 1; CREATE TABLE unrelated (n int)
=> CREATE TABLE
b& UPDATE orders SET n = total(id) WHERE id = 1 RETURNING n
COMMIT
=> COMMIT
b<
=> UPDATE 1 (9)

-- A policy is checked again.
CREATE TABLE members (name text); INSERT INTO members VALUES ('anon'); GRANT ALL ON members, orders TO anon
=> GRANT
CREATE FUNCTION is_member() RETURNS boolean LANGUAGE sql AS 'SELECT EXISTS (SELECT FROM members WHERE name = current_user)'
=> CREATE FUNCTION
ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY member ON orders USING (is_member())
=> CREATE POLICY
c> SET ROLE anon; UPDATE orders SET n = 1 WHERE id = 1 RETURNING n
=> UPDATE 1 (1)
BEGIN; DELETE FROM members; UPDATE orders SET n = n WHERE id = 1
=> UPDATE 1
c& UPDATE orders SET n = 2 WHERE id = 1 RETURNING n
COMMIT
=> COMMIT
c<
=> UPDATE 0

-- A repeatable read keeps its snapshot, and system tables can be read.
b> BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT total(2)
=> SELECT 1 (1)
INSERT INTO items VALUES (2)
=> INSERT 0 1
b> UPDATE orders SET n = total(id) WHERE id = 2 RETURNING n
=> UPDATE 1 (1)
b> COMMIT
=> COMMIT
CREATE FUNCTION anons() RETURNS bigint LANGUAGE sql AS $$SELECT count(*) FROM pg_roles WHERE rolname = 'anon'$$
=> CREATE FUNCTION
UPDATE orders SET n = anons() WHERE id = 2 RETURNING n
=> UPDATE 1 (1)

-- If the other transaction only locked the row, the value from before the wait stands.
BEGIN; INSERT INTO items VALUES (1); SELECT id FROM orders WHERE id = 1 FOR UPDATE
=> SELECT 1 (1)
b& UPDATE orders SET n = total(id) WHERE id = 1 RETURNING total(id) - n
COMMIT
=> COMMIT
b<
=> UPDATE 1 (1)
BEGIN; INSERT INTO items VALUES (1); SELECT id FROM orders WHERE id = 1 FOR UPDATE
=> SELECT 1 (1)
b& SELECT total(id) - steady(id) FROM orders WHERE id = 1 FOR UPDATE
COMMIT
=> COMMIT
b<
=> SELECT 1 (0)
BEGIN; INSERT INTO items VALUES (1); SELECT id FROM orders WHERE id = 1 FOR UPDATE
=> SELECT 1 (1)
b& SELECT total(1) - steady(1) FROM orders WHERE id < 3 ORDER BY id FOR UPDATE
COMMIT
=> COMMIT
b<
=> SELECT 2 (0) (1)

-- So it does in a subquery, whose calls also see what the statement has written.
BEGIN; INSERT INTO items VALUES (1); SELECT id FROM orders WHERE id = 1 FOR UPDATE
=> SELECT 1 (1)
b& WITH locked AS (SELECT id, total(id) AS n FROM orders WHERE id = 1 FOR UPDATE) UPDATE orders SET n = locked.n FROM locked WHERE locked.id = orders.id RETURNING orders.n - steady(1), total(1) - steady(1)
COMMIT
=> COMMIT
b<
=> UPDATE 1 (0|1)
BEGIN; INSERT INTO items VALUES (1); UPDATE orders SET n = n WHERE id = 1
=> UPDATE 1
b& WITH locked AS (SELECT id, total(id) AS n FROM orders WHERE id = 1 FOR UPDATE) UPDATE orders SET n = locked.n FROM locked WHERE locked.id = orders.id RETURNING orders.n - steady(1)
COMMIT
=> COMMIT
b<
=> UPDATE 1 (1)
INSERT INTO orders VALUES (3, 0); DELETE FROM items; DELETE FROM copies
=> DELETE 4
BEGIN; INSERT INTO items VALUES (1); SELECT id FROM orders WHERE id = 2 FOR UPDATE
=> SELECT 1 (2)
b& INSERT INTO copies SELECT id, total(1) FROM orders ORDER BY id FOR UPDATE RETURNING *
COMMIT
=> COMMIT
b<
=> INSERT 0 3 (1|0) (2|0) (3|1)
BEGIN; DELETE FROM copies; COMMIT; BEGIN; INSERT INTO items VALUES (1); UPDATE orders SET n = n WHERE id = 2
=> UPDATE 1
b& INSERT INTO copies SELECT id, total(1) FROM orders ORDER BY id FOR UPDATE RETURNING *
COMMIT
=> COMMIT
b<
=> INSERT 0 3 (1|1) (2|2) (3|2)
BEGIN; INSERT INTO items VALUES (7), (7); SELECT id FROM orders WHERE id = 2 FOR UPDATE
=> SELECT 1 (2)
b& INSERT INTO items SELECT 7 + total(7) FROM orders ORDER BY id FOR UPDATE RETURNING *
COMMIT
=> COMMIT
b<
=> INSERT 0 3 (7) (8) (10)

-- A wait of the outer statement counts for the later rows.
BEGIN; DELETE FROM copies; COMMIT; BEGIN; INSERT INTO items VALUES (1); INSERT INTO copies VALUES (2, 0)
=> INSERT 0 1
b& INSERT INTO copies SELECT id, total(1) FROM orders ORDER BY id FOR UPDATE ON CONFLICT DO NOTHING RETURNING *
COMMIT
=> COMMIT
b<
=> INSERT 0 2 (1|2) (3|3)
