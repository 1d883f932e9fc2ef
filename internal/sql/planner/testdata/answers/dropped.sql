-- A call that PostgreSQL drops as it plans needs no privilege.
CREATE FUNCTION secret() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 1; END $$
CREATE FUNCTION loud() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
CREATE FUNCTION picky(n int) RETURNS int LANGUAGE plpgsql STABLE STRICT AS $$ BEGIN RETURN n; END $$
CREATE FUNCTION yes() RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN true; END $$
REVOKE EXECUTE ON FUNCTION secret, loud, picky FROM PUBLIC
CREATE TABLE vault (id int PRIMARY KEY, code int)
INSERT INTO vault VALUES (1, 0)
CREATE TABLE half (id int PRIMARY KEY, code int)
INSERT INTO half VALUES (1, 0)
GRANT SELECT (id) ON half TO authenticated
CREATE VIEW wide AS SELECT id, secret() AS s FROM orgs
CREATE VIEW both_sides AS SELECT id, secret() AS s FROM orgs UNION ALL SELECT id, 1 FROM users
GRANT SELECT ON wide, both_sides TO authenticated
-- Set operations.
? SELECT id FROM (SELECT id, secret() FROM orgs UNION ALL SELECT 7, 1) x
= id:integer | 1 | 2 | 3 | 7
? SELECT id FROM (SELECT id, secret() FROM orgs UNION ALL SELECT 7, NULL UNION ALL SELECT id, (SELECT 1 / code FROM vault) FROM users) x
= error 42501
? SELECT id FROM (SELECT 7 AS id, NULL UNION ALL SELECT id, (SELECT secret() FROM orgs) FROM users WHERE id < 3) x
= id:integer | 1 | 2 | 7
? SELECT id FROM (SELECT 7 AS id, NULL UNION ALL SELECT o.id, (SELECT secret()) FROM users JOIN orgs o USING (id)) x
= id:integer | 1 | 2 | 3 | 7
? SELECT id FROM both_sides LIMIT 100
= id:integer | 1 | 1 | 2 | 2 | 3 | 3 | 4
? SELECT s FROM both_sides
= error 42501
? SELECT id FROM both_sides WHERE s = 1
= error 42501
? SELECT b IS NULL FROM both_sides b
= error 42501
? SELECT id, secret() FROM orgs UNION ALL SELECT 7, 1
= error 42501
? SELECT id FROM (SELECT id, secret() FROM orgs UNION SELECT 7, 1) x
= error 42501
? SELECT id FROM (SELECT id, secret() FROM orgs EXCEPT ALL SELECT 7, 1) x
= error 42501
? SELECT id FROM (SELECT id, secret() FROM orgs UNION ALL SELECT 7.5, 1) x
= error 42501
? SELECT id FROM (SELECT 7, 1 UNION ALL SELECT 7::bigint, 1 UNION ALL SELECT id::bigint, secret() FROM orgs) x (id)
= error 42501
? SELECT id FROM (SELECT id, secret() FROM orgs UNION ALL SELECT 7, 1 LIMIT 9) x
= error 42501
? SELECT id FROM (SELECT id, loud() FROM orgs UNION ALL SELECT 7, 1) x
= error 42501
? SELECT id FROM ((SELECT id, secret() FROM orgs LIMIT 9) UNION ALL SELECT 7, 1) x
= id:integer | 1 | 2 | 3 | 7
? SELECT id FROM ((SELECT DISTINCT id, secret() FROM orgs) UNION ALL SELECT 7, 1) x
= error 42501
? WITH u AS (SELECT id, secret() FROM orgs UNION ALL SELECT 7, 1) SELECT id FROM u
= id:integer | 1 | 2 | 3 | 7
? WITH u AS (SELECT id, secret() FROM orgs UNION ALL SELECT 7, 1) SELECT a.id FROM u a, u b
= error 42501
-- Aggregates, window functions and stars.
? SELECT n FROM (SELECT count(*) AS n, sum(secret()) FROM orgs) x
= n:bigint | 3
? SELECT 1 FROM (SELECT sum(secret()) FROM orgs) x
= ?column?:integer | 1
? SELECT n FROM (SELECT count(*) AS n, array_agg(DISTINCT (SELECT secret() FROM users)) FILTER (WHERE secret() = 1) FROM orgs) x
= n:bigint | 3
? SELECT s FROM (SELECT count(*) AS n, sum(secret()) s FROM orgs) x
= error 42501
? SELECT n FROM (SELECT count(*) AS n, sum(secret()) FROM orgs HAVING sum(secret()) > 0) x
= error 42501
? SELECT n FROM (SELECT count(*) AS n, sum(secret()) s FROM orgs ORDER BY s) x
= error 42501
? SELECT n FROM (SELECT sum(id) + sum(secret()), sum(id) AS n FROM orgs) x
= n:bigint | 6
? SELECT id, n FROM (SELECT id, sum(secret()) OVER (), sum(id) OVER () n FROM orgs) x
= id:integer, n:bigint | 1, 6 | 2, 6 | 3, 6
? SELECT id, n FROM (SELECT id, sum(id) OVER () + lag(secret()) OVER (ORDER BY id), sum(id) OVER () n FROM orgs) x
= id:integer, n:bigint | 1, 6 | 2, 6 | 3, 6
? SELECT n FROM (SELECT rank() OVER (ORDER BY id DESC) + secret(), rank() OVER () n FROM orgs) x
= n:bigint | 1 | 1 | 1
? SELECT s FROM (SELECT id, sum(secret()) OVER () s FROM orgs) x
= error 42501
? SELECT id FROM (SELECT * FROM wide) x
= id:integer | 1 | 2 | 3
? SELECT s FROM (SELECT * FROM wide) x
= error 42501
? SELECT id FROM (SELECT * FROM half) x
= error 42501
? SELECT id FROM (SELECT id, loud() FROM orgs) x
= error 42501
-- EXISTS.
? SELECT EXISTS (SELECT secret(), loud() FROM orgs LIMIT 1), EXISTS (SELECT * FROM wide)
= exists:boolean, exists:boolean | t, t
? SELECT EXISTS (SELECT max(secret()) FROM orgs)
= error 42501
? SELECT EXISTS (SELECT secret() FROM orgs OFFSET 1)
= error 42501
? SELECT EXISTS (SELECT code FROM half)
= error 42501
-- Arms that a literal rules out.
? SELECT id FROM orgs WHERE true OR secret() = 1
= id:integer | 1 | 2 | 3
? SELECT id FROM orgs WHERE secret() = 1 OR id = 1 OR 1 < 2
= id:integer | 1 | 2 | 3
? SELECT id FROM orgs WHERE (SELECT secret() FROM users) = 1 OR true
= id:integer | 1 | 2 | 3
? SELECT id FROM orgs WHERE loud() = 1 AND false
= id:integer
? SELECT true OR max((SELECT secret() FROM users)) = 1 FROM orgs
= ?column?:boolean | t
? SELECT id FROM orgs WHERE false OR secret() = 1
= error 42501
? SELECT id FROM orgs WHERE true AND secret() = 1
= error 42501
? SELECT id FROM orgs WHERE yes() OR secret() = 1
= error 42501
? SELECT id FROM orgs WHERE id > 0 OR secret() = 1
= error 42501
? SELECT NOT secret() = 1
= error 42501
? SELECT id FROM half WHERE true OR code = 1
= error 42501
? SELECT CASE WHEN false THEN secret() WHEN NULL THEN loud() WHEN true THEN 2 WHEN secret() = 1 THEN 3 ELSE secret() END
= secret:integer | 2
? SELECT CASE 1 WHEN 1 THEN 2 ELSE secret() END
= secret:integer | 2
? SELECT CASE WHEN id = 9 THEN secret() END FROM orgs
= error 42501
? SELECT CASE WHEN yes() THEN 1 ELSE secret() END
= error 42501
? SELECT CASE WHEN secret() = 1 THEN 1 WHEN true THEN 2 END
= error 42501
? SELECT coalesce(NULL, 2, secret())
= coalesce:integer | 2
? SELECT coalesce(id, secret()) FROM orgs
= error 42501
? SELECT coalesce(secret(), 2)
= error 42501
? SELECT picky(NULL), secret() + NULL, NULL::int = secret()
= picky:integer, ?column?:integer, ?column?:boolean | NULL, NULL, NULL
? SELECT concat(NULL, picky(1))
= error 42501
-- A part that is dropped in one place still counts in another.
CREATE VIEW barred WITH (security_barrier) AS SELECT id, (SELECT code FROM vault) AS s FROM orgs UNION ALL SELECT id, 1 FROM users WHERE id = 1
CREATE FUNCTION through() RETURNS TABLE (id int, s int) LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY SELECT * FROM both_sides; END $$
CREATE TABLE gated (id int PRIMARY KEY)
INSERT INTO gated VALUES (1), (2)
ALTER TABLE gated ENABLE ROW LEVEL SECURITY
CREATE POLICY one ON gated USING (id = 1 OR false AND secret() = 1 OR CASE WHEN false THEN EXISTS (SELECT FROM orgs WHERE secret() = 1) END)
GRANT SELECT ON barred, gated TO authenticated
? SELECT id FROM gated
= id:integer | 1
? SELECT id, s FROM barred
= id:integer, s:integer | 1, 0 | 1, 1 | 2, 0 | 3, 0
? SELECT id FROM through()
= error 42501
? SELECT true OR max(secret()) = 1, max(secret()) FROM orgs
= error 42501
? SELECT true OR max(id) + secret() = 1, max(id) FROM orgs
= ?column?:boolean, max:integer | t, 3
? SELECT n FROM (SELECT max(id) + secret() AS s FROM orgs) x, LATERAL (SELECT x.s AS n) y
= error 42501
? SELECT 1 FROM (SELECT max(id) + secret() AS s FROM orgs) x, LATERAL (SELECT x.s AS n) y
= ?column?:integer | 1
? SELECT id FROM both_sides JOIN (SELECT 1 AS s) y USING (s)
= error 42501
? SELECT DISTINCT * FROM both_sides
= error 42501
? SELECT count(*) FROM (SELECT * FROM both_sides GROUP BY 1, 2) x
= error 42501
? SELECT count(*) FROM (SELECT * FROM both_sides ORDER BY s) x
= error 42501
? SELECT count(*) FROM (SELECT * FROM both_sides ORDER BY id LIMIT 2) x
= count:bigint | 2
? SELECT 1 IN (SELECT s FROM both_sides)
= error 42501
? SELECT (SELECT s FROM (SELECT * FROM wide) w LIMIT 1)
= error 42501
? WITH u AS MATERIALIZED (SELECT * FROM both_sides) SELECT id FROM u
= error 42501
? WITH v AS (SELECT code FROM vault) SELECT true OR EXISTS (SELECT FROM v), (SELECT code FROM v)
= error 42501
? WITH v AS (SELECT FROM orgs WHERE secret() = 1) SELECT true OR EXISTS (SELECT FROM v)
= ?column?:boolean | t
? WITH h AS (SELECT * FROM half) SELECT true OR EXISTS (SELECT FROM h), (SELECT id FROM h)
= error 42501
? SELECT true OR (SELECT h.code) = 1 FROM half h
= error 42501
? SELECT id FROM (SELECT id FROM orgs UNION ALL SELECT code FROM half) x WHERE false
= error 42501
? SELECT id, count(*) FROM (SELECT id, secret() FROM orgs UNION ALL SELECT 1, 1) x GROUP BY ROLLUP (id)
= id:integer, count:bigint | 1, 2 | 2, 1 | 3, 1 | NULL, 4
? SELECT id FROM (SELECT id, open, string_agg(secret()::text, ',' order by name), percentile_cont(0.5) WITHIN GROUP (order by secret()), json_object_agg(name, secret()) FROM projects GROUP BY ROLLUP (id, open)) x
= id:integer | 10 | 10 | 11 | 11 | 20 | 20 | 30 | 30 | NULL
? SELECT id FROM (SELECT id, ntile(secret()) OVER (ORDER BY id), nth_value(id, secret()) OVER (PARTITION BY secret()), json_object_agg(name, secret()) OVER () FROM orgs) x
= error 42501
? SELECT true OR ntile(secret()) OVER () = 1 OR json_object_agg(name, secret()) OVER () IS NULL FROM orgs
= ?column?:boolean | t | t | t
? SELECT true OR json_object_agg(name, secret()) IS NULL OR percentile_disc(0.5) WITHIN GROUP (ORDER BY secret()) = 1 FROM orgs
= ?column?:boolean | t
? SELECT CASE WHEN false THEN json_object_agg(name, secret()) OVER () END FROM orgs
= case:json | NULL | NULL | NULL
? SELECT EXISTS (SELECT secret() FROM orgs GROUP BY id), EXISTS (SELECT secret() FROM orgs UNION ALL SELECT 1)
= error 42501
? SELECT EXISTS (SELECT secret() FROM orgs GROUP BY id)
= exists:boolean | t
? SELECT id FROM (SELECT id, ntile(secret()) OVER (order by id), json_object_agg(name, secret()) OVER () FROM orgs) x
= id:integer | 1 | 2 | 3
? SELECT true OR rank() OVER (order by secret()) = 1 FROM orgs
= error 42501
? SELECT true OR (SELECT rank() OVER (order by secret())) = 1
= ?column?:boolean | t
? SELECT 1 IN (secret(), 2 * secret())
= error 42501
-- An immutable call on constants is made as the query is planned.
CREATE FUNCTION fixed() RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT 1 $$
CREATE FUNCTION too_high(level int, clearance int) RETURNS boolean LANGUAGE sql STABLE AS $$ SELECT level > coalesce(clearance, 0) $$
CREATE FUNCTION looping(n int) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN LOOP RETURN n; END LOOP; END $$
CREATE FUNCTION pairs() RETURNS TABLE (id int, s int) LANGUAGE sql STABLE AS $$ SELECT id, secret() FROM orgs $$
CREATE FUNCTION shut() RETURNS TABLE (id int, s text) LANGUAGE sql STABLE AS $$ SELECT id, name FROM orgs $$
CREATE FUNCTION shut_row(OUT id int, OUT s text) LANGUAGE sql STABLE AS $$ SELECT 1, 'a' $$
CREATE FUNCTION peek() RETURNS int LANGUAGE sql STABLE AS $$ SELECT code FROM vault $$
REVOKE EXECUTE ON FUNCTION fixed, too_high, looping, shut, shut_row FROM PUBLIC
CREATE TABLE notices (id int PRIMARY KEY)
CREATE TABLE posters (id int PRIMARY KEY)
INSERT INTO notices VALUES (1)
INSERT INTO posters VALUES (1)
GRANT SELECT ON notices, posters TO authenticated
ALTER TABLE notices ENABLE ROW LEVEL SECURITY
ALTER TABLE posters ENABLE ROW LEVEL SECURITY
CREATE POLICY b ON notices USING (id = fixed())
CREATE POLICY a ON notices USING (true)
CREATE POLICY a ON posters USING (id = fixed())
CREATE POLICY b ON posters USING (1 = 1)
? SELECT id FROM notices
= error 42501
? SELECT id FROM posters
= id:integer | 1
? SELECT true OR fixed() = 1
= ?column?:boolean | t
? SELECT fixed() = 1 OR true
= error 42501
? SELECT fixed() + NULL
= error 42501
? SELECT id FROM (SELECT id, fixed() FROM orgs) x
= id:integer | 1 | 2 | 3
? SELECT id FROM (SELECT id, fixed() FROM orgs UNION ALL SELECT 7, 1) x
= error 42501
? SELECT id FROM (SELECT id, 1 / 0 FROM orgs UNION ALL SELECT 7, 1) x
= error 22012
? SELECT id FROM (SELECT id, fixed() FROM orgs WHERE id = 1 UNION ALL SELECT 7, 1) x
= id:integer | 1 | 7
? SELECT id FROM orgs WHERE too_high(id, NULL) IS NOT TRUE
= error 42501
? SELECT generate_series(1, secret()) + 1
= error 42501
? SELECT looping(1)
= error 42501
? SELECT coalesce('a', looping(1))
= coalesce:text | a
? SELECT id FROM pairs()
= id:integer | 1 | 2 | 3
? SELECT s FROM pairs()
= error 42501
? SELECT pairs() IS NULL
= error 42501
? SELECT id FROM shut()
= error 42501
? SELECT nothing FROM shut()
= error 42703
? SELECT shut()
= error 42501
? SELECT true OR EXISTS (SELECT FROM shut() WHERE s = 'a'), coalesce('b', (shut_row()).s), CASE WHEN false THEN (SELECT s FROM shut_row()) END
= ?column?:boolean, coalesce:text, case:text | t, b, NULL
? SELECT id FROM orgs WHERE EXISTS (SELECT sum(id), peek() FROM orgs)
= error 42501
? SELECT id FROM orgs WHERE EXISTS (SELECT peek() FROM orgs)
= id:integer | 1 | 2 | 3
? SELECT CASE WHEN false THEN sum(secret()) ELSE count(*) END FROM orgs
= count:bigint | 3
? SELECT CASE WHEN false THEN picky(id) END FROM orgs GROUP BY name
= error 42803
? SELECT CASE WHEN false THEN rank() OVER () + secret() END FROM orgs GROUP BY 1
= error 42P20
? SELECT picky(id) FROM orgs GROUP BY picky(id)
= error 42501
? SELECT count(*) FROM (SELECT id, picky(id) FROM orgs GROUP BY 1) x
= count:bigint | 3
? SELECT c OR secret() = 1 FROM (SELECT true AS c OFFSET 0) x
= error 42501
? SELECT (secret() = 1 AND false) AND picky(1) = 1
= ?column?:boolean | f
-- EXISTS computes a select list that it keeps.
CREATE FUNCTION boom() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RAISE 'no'; END $$
? SELECT EXISTS (SELECT boom() FROM orgs OFFSET 0)
= error P0001
? SELECT EXISTS (SELECT boom() FROM orgs WHERE id = 99 OFFSET 0)
= exists:boolean | f
? SELECT EXISTS (SELECT boom() FROM orgs LIMIT $1) <- 1
= exists:boolean | t
? SELECT EXISTS (SELECT boom() FROM orgs GROUP BY ROLLUP (id))
= error P0001
? SELECT EXISTS (SELECT secret() FROM orgs GROUP BY ROLLUP (id))
= error 42501
? SELECT EXISTS (SELECT secret() FROM orgs LIMIT 0)
= error 42501
? SELECT EXISTS (SELECT 1 UNION ALL SELECT boom())
= exists:boolean | t
? SELECT EXISTS (SELECT CASE WHEN id = 3 THEN boom() END FROM orgs ORDER BY id OFFSET 0)
= exists:boolean | t
-- Only a constant drops the policies beside it.
ALTER POLICY a ON posters USING (id = secret())
ALTER POLICY b ON posters USING (yes())
? SELECT id FROM posters
= error 42501
ALTER POLICY b ON posters USING (yes() OR true)
? SELECT id FROM posters
= id:integer | 1
ALTER POLICY b ON posters USING ((SELECT true))
? SELECT id FROM posters
= error 42501
