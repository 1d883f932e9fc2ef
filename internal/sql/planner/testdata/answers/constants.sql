-- What PostgreSQL computes as it plans, and what it never computes.
CREATE TABLE nothing (x int PRIMARY KEY, f float8); CREATE TABLE nums (x int PRIMARY KEY); INSERT INTO nums VALUES (0), (1), (2)
CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE tone AS ENUM ('low'); CREATE VIEW broken AS SELECT x, 1/0 AS bad FROM nums
CREATE TABLE guarded (x int PRIMARY KEY); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY bad ON guarded USING (x > 1/0)
GRANT SELECT ON nothing, nums, broken, guarded TO authenticated
CREATE FUNCTION expanded(a int) RETURNS int LANGUAGE sql STABLE AS $$ SELECT a + 1/0 $$
CREATE FUNCTION ignores(a int) RETURNS int LANGUAGE sql STABLE AS $$ SELECT 1 $$
CREATE FUNCTION inverse(a int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN 1 / a; END $$
CREATE FUNCTION pure_inverse(a int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN 1 / a; END $$
CREATE FUNCTION strict_sum(a int, b int) RETURNS int LANGUAGE plpgsql STRICT STABLE AS $$ BEGIN RETURN a + b; END $$
CREATE FUNCTION late(a int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN IF a > 5 THEN RETURN 1/0; END IF; RETURN a; END $$
CREATE FUNCTION asserts(a int) RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN CASE WHEN a >= 0 THEN a ELSE 1/0 END; END $$
CREATE FUNCTION looks() RETURNS int LANGUAGE sql STABLE AS $$ SELECT 1/0 FROM nothing $$
CREATE FUNCTION looks_into() RETURNS int LANGUAGE plpgsql STABLE AS $$ DECLARE n int; BEGIN SELECT 1/0 INTO n FROM nothing; RETURN 1; END $$
CREATE FUNCTION listed() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT 1/0 FROM nothing $$
CREATE FUNCTION listed_open() RETURNS SETOF int LANGUAGE sql STABLE AS $$ SELECT 1/0 FROM nothing $$
? SELECT 1/0 FROM nothing
= error 22012
? SELECT x + (2147483647 + 1) FROM nothing
= error 22003
? SELECT f + 1e400 FROM nothing
= error 22003
? SELECT x FROM nothing WHERE x > 1/0
= error 22012
? SELECT x FROM nothing ORDER BY 1/0
= error 22012
? SELECT count(*) FROM nothing GROUP BY x + 1/0
= error 22012
? SELECT sum(1/0) FROM nothing
= error 22012
? SELECT 1/0 FROM nums WHERE false
= error 22012
? SELECT 1/0 FROM nums LIMIT 0
= error 22012
? SELECT x FROM guarded
= error 22012
? SELECT 'x'::text::int FROM nothing
= error 22P02
? SELECT ('x' || 1)::int FROM nothing
= error 22P02
? SELECT 1234::numeric(2) FROM nothing
= error 22003
? SELECT chr(0) FROM nothing
= error 54000
? SELECT 1/$1::int FROM nothing <- 0
= error 22012
? SELECT 1/$1::int FROM nothing <- 1
= ?column?:integer
-- Stable functions, subqueries and domains wait for a row.
? SELECT 'x'::text::date FROM nothing
= date:date
? SELECT 'x'::text::tone FROM nothing
= tone:text
? SELECT 'x'::text::int[] FROM nothing
= int4:integer[]
? SELECT concat('x')::int FROM nothing
= concat:integer
? SELECT to_date('x', 'YYYY') FROM nothing
= to_date:date
? SELECT current_user::text::int FROM nothing
= current_user:integer
? SELECT (auth.jwt() ->> 'sub')::int / 0 FROM nothing
= ?column?:integer
? SELECT 1/(SELECT 0) FROM nothing
= ?column?:integer
? SELECT (-1)::positive FROM nothing
= positive:integer
? SELECT '-1'::positive FROM nothing
= positive:integer
? SELECT 1/(1::positive - 1) FROM nothing
= ?column?:integer
? SELECT ARRAY[-1]::positive[]::text FROM nothing
= array:text
? SELECT '{1,-1}'::positive[] FROM nothing
= error 23514
? SELECT CASE WHEN false THEN '{-1}'::positive[] END
= error 23514
? SELECT '{1,NULL}'::positive[]::text FROM nums
= text:text | {1,NULL} | {1,NULL} | {1,NULL}
? SELECT $1::positive FROM nothing <- -1
= error 23514
? SELECT $1::positive[] FROM nothing <- {1,-1}
= error 23514
? SELECT $1::positive[]::text FROM nums <- {1,2}
= text:text | {1,2} | {1,2} | {1,2}
CREATE DOMAIN digit AS numeric(1) CHECK (VALUE > 0)
? SELECT 12::digit FROM nothing
= error 22003
? SELECT '12'::digit FROM nothing
= error 22003
? SELECT '12'::numeric(1) FROM nothing
= error 22003
? SELECT CASE WHEN false THEN '12'::numeric(1) END
= case:numeric | NULL
-- Arms.
? SELECT CASE WHEN x >= 0 THEN 1 ELSE 1/0 END FROM nums
= error 22012
? SELECT CASE WHEN 1 = 1 THEN x ELSE 1/0 END FROM nums
= case:integer | 0 | 1 | 2
? SELECT CASE WHEN 1 = 0 THEN 1/0 ELSE x END FROM nums
= x:integer | 0 | 1 | 2
? SELECT CASE WHEN NULL THEN 1/0 ELSE x END FROM nums
= x:integer | 0 | 1 | 2
? SELECT CASE WHEN x = 0 THEN 1 WHEN true THEN 2 WHEN 1/0 = 1 THEN 3 END FROM nums
= case:integer | 1 | 2 | 2
? SELECT CASE 1 WHEN 2 THEN 1/0 WHEN 1 THEN x ELSE 1/0 END FROM nums
= case:integer | 0 | 1 | 2
? SELECT CASE WHEN x > 9 AND false THEN 1/0 END FROM nums
= case:integer | NULL | NULL | NULL
? SELECT CASE WHEN x > 9 AND 1 = 0 THEN 1/0 END FROM nums
= case:integer | NULL | NULL | NULL
? SELECT CASE WHEN x + NULL > 9 THEN 1/0 END FROM nums
= case:integer | NULL | NULL | NULL
? SELECT CASE WHEN (SELECT true) THEN 1 ELSE 1/0 END
= error 22012
? SELECT CASE WHEN false THEN (SELECT 1/0 FROM nums) END
= case:integer | NULL
? SELECT CASE WHEN $1::int > 0 THEN x / $1 + 10 / $1 ELSE 0 END FROM nums <- 0
= case:integer | 0 | 0 | 0
? SELECT CASE WHEN z = 0 THEN x ELSE 1/0 END FROM nums, (SELECT 0 AS z) s
= case:integer | 0 | 1 | 2
? SELECT coalesce(x, 1/0) FROM nums
= error 22012
? SELECT coalesce(x, 1, 1/0) FROM nums
= coalesce:integer | 0 | 1 | 2
? SELECT coalesce(NULL, x, 1/0) FROM nums
= error 22012
? SELECT false AND 1/0 = 1, true OR 1/0 = 1
= ?column?:boolean, ?column?:boolean | f, t
? SELECT 1/0 = 1 AND false
= error 22012
? SELECT x < 0 AND 1/0 = 1 FROM nums
= error 22012
? SELECT x FROM nums WHERE $1::int = 0 OR x > 10 / $1 <- 0
= x:integer | 0 | 1 | 2
? SELECT x IN (1, 1/0) FROM nothing
= error 22012
? SELECT 1 IN (1, x + 1/0) FROM nums
= ?column?:boolean | t | t | t
? SELECT $1 BETWEEN 6 AND 1/$2::int, $1 NOT BETWEEN 6 AND 1/$2 <- 5 0
= ?column?:boolean, ?column?:boolean | f, t
? SELECT x BETWEEN 6 AND 1/0 FROM nothing
= error 22012
? SELECT x NOT IN (x + 1/0, 2, 3) FROM nothing
= error 22012
? SELECT 5 BETWEEN 6 AND x + 1/0 FROM nums
= ?column?:boolean | f | f | f
-- A constant that decides leaves the other operands out.
? SELECT 1/x = 1 AND 1 = 0, 1/x = 1 OR 1 = 1 FROM nums
= ?column?:boolean, ?column?:boolean | f, t | f, t | f, t
? SELECT 1/x = 1 AND $1 FROM nums <- false
= ?column?:boolean | f | f | f
? SELECT 1/x + NULL, NULL = 1/x, left((1/x)::text, NULL), 1/x + nullif(1, 1), (1/x + NULL) + 1/x FROM nums
= ?column?:integer, ?column?:boolean, left:text, ?column?:integer, ?column?:integer | NULL, NULL, NULL, NULL, NULL | NULL, NULL, NULL, NULL, NULL | NULL, NULL, NULL, NULL, NULL
? SELECT strict_sum(1/x, NULL) FROM nums
= strict_sum:integer | NULL | NULL | NULL
? SELECT 1/x + (SELECT NULL::int) FROM nums
= error 22012
? SELECT (1/x, 1) < (NULL, 2) FROM nums WHERE x > 0
= ?column?:boolean | NULL | NULL
? SELECT 1/x + NULL FROM nums GROUP BY x + 1
= error 42803
-- Columns that nothing reads.
? SELECT x FROM broken
= x:integer | 0 | 1 | 2
? SELECT bad FROM broken WHERE x > 5
= error 22012
? SELECT b FROM broken b WHERE x > 5
= error 22012
? SELECT x FROM (SELECT * FROM broken) b
= x:integer | 0 | 1 | 2
? SELECT x FROM (SELECT x, 1/0 FROM nums LIMIT 5) b
= x:integer | 0 | 1 | 2
? SELECT x FROM (SELECT x, sum(1/0) FROM nothing GROUP BY x) b
= x:integer
? SELECT x FROM (SELECT DISTINCT x, 1/0 FROM nothing) b
= error 22012
? SELECT x FROM (SELECT x, 1/0 FROM nothing WHERE x > 0 UNION ALL SELECT 1, 1) b
= x:integer | 1
? SELECT x FROM (SELECT x, 1/0 FROM nothing UNION SELECT 1, 1) b
= error 22012
? SELECT a FROM (VALUES (1, 1/0)) v (a, b)
= a:integer | 1
? SELECT a FROM (VALUES (1, 1/0), (2, 2)) v (a, b)
= error 22012
? SELECT EXISTS (SELECT 1/0 FROM nums)
= exists:boolean | t
? SELECT x IN (SELECT 1/0 FROM nums) FROM nothing
= error 22012
? WITH unread AS (SELECT x FROM nums WHERE x > 1/0) SELECT 1
= ?column?:integer | 1
? WITH used AS (SELECT x FROM nothing WHERE x > 1/0) SELECT x FROM used
= error 22012
? WITH kept AS MATERIALIZED (SELECT x, 1/0 FROM nothing) SELECT x FROM kept
= error 22012
-- Functions.
? SELECT expanded(x) FROM nothing
= error 22012
CREATE FUNCTION open_inverse(a int) RETURNS int LANGUAGE sql STABLE AS $$ SELECT CASE WHEN a = 1 THEN 1 ELSE 1 / (a - a) END $$
? SELECT open_inverse(0) FROM nothing
= error 22012
? SELECT open_inverse(1) FROM nums
= open_inverse:integer | 1 | 1 | 1
? SELECT open_inverse($1) FROM nothing <- 0
= error 22012
? SELECT ignores(1/0) FROM nothing
= error 22012
? SELECT inverse(0) FROM nothing
= inverse:integer
? SELECT pure_inverse(0) FROM nothing
= error 22012
? SELECT late(x), late(1) FROM nums
= late:integer, late:integer | 0, 1 | 1, 1 | 2, 1
? SELECT asserts(1)
= error 22012
? SELECT asserts(x) FROM nothing
= asserts:integer
? SELECT looks()
= error 22012
? SELECT looks() FROM nothing
= looks:integer
? SELECT looks_into()
= error 22012
? SELECT * FROM listed()
= error 22012
? SELECT (SELECT count(*) FROM listed()) FROM nothing
= count:bigint
? SELECT (SELECT max(n) FROM listed_open() n) FROM nothing
= error 22012
-- A function or a WITH query that runs by itself computes the rows that the query around it leaves out.
CREATE FUNCTION inverses(least_x int) RETURNS TABLE (id int, n int) LANGUAGE sql STABLE SECURITY DEFINER AS $$ SELECT x, 2/x FROM nums WHERE x >= least_x $$
CREATE FUNCTION more_inverses() RETURNS TABLE (id int, n int) LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY SELECT x, 2/x FROM nums; END $$
CREATE FUNCTION open_inverses() RETURNS TABLE (id int, n int) LANGUAGE sql STABLE AS $$ SELECT x, 2/x FROM nums $$
? SELECT n FROM inverses(0) WHERE id = 1
= error 22012
? SELECT n FROM inverses(0) WHERE id = 9
= error 22012
? SELECT n FROM inverses(1) WHERE id = 1
= n:integer | 2
? SELECT x, n FROM nums JOIN inverses(1) ON id = x
= x:integer, n:integer | 1, 2 | 2, 1
? SELECT x, n FROM nums, inverses(x) WHERE id = 2
= error 22012
? SELECT x, n FROM nums, inverses(x + 1) WHERE id = 2
= x:integer, n:integer | 0, 1 | 1, 1
? SELECT id FROM more_inverses() ORDER BY id DESC LIMIT 1
= error 22012
? SELECT n FROM open_inverses() WHERE id = 1
= n:integer | 2
? WITH c AS MATERIALIZED (SELECT x, 2/x AS n FROM nums) SELECT n FROM c WHERE x = 1
= error 22012
? WITH c AS (SELECT x, 2/x AS n FROM nums) SELECT n FROM c WHERE x = 1
= n:integer | 2
? WITH c AS (SELECT x, 2/x AS n FROM nums) SELECT a.n FROM c a, c b WHERE a.x = 1 AND b.x = 2
= error 22012
? WITH c AS (SELECT x, 2/x AS n FROM nums WHERE x > 0) SELECT a.n FROM c a, c b WHERE a.x = 1 AND b.x = 2
= n:integer | 2
-- A window function computes an argument only for the rows that it looks at.
? SELECT lag(x, 1, 1/(x - 1)) OVER (ORDER BY x), lead(x, 1, 1/x) OVER (ORDER BY x) FROM nums ORDER BY x
= lag:integer, lead:integer | -1, 1 | 0, 2 | 1, 0
? SELECT lag(x, 1, 1/x) OVER (ORDER BY x) FROM nums
= error 22012
? SELECT lead(1/x) OVER (ORDER BY x), lag(1/(x - 2)) OVER (ORDER BY x) FROM nums ORDER BY x
= lead:integer, lag:integer | 1, NULL | 0, 0 | NULL, -1
? SELECT lag(1/x) OVER (ORDER BY x) FROM nums
= error 22012
? SELECT lag(x, 1/x) OVER (ORDER BY x) FROM nums
= error 22012
? SELECT lag(x, 1, (SELECT n.x FROM nums n WHERE n.x <= nums.x)) OVER (ORDER BY x) FROM nums ORDER BY x
= lag:integer | 0 | 0 | 1
? SELECT lead(x, 1, (SELECT n.x FROM nums n WHERE n.x <= nums.x)) OVER (ORDER BY x) FROM nums ORDER BY x
= error 21000
? SELECT first_value(1/(x - 1)) OVER w, nth_value(1/x, 2) OVER w, ntile(1/(1 - x)) OVER w FROM nums WINDOW w AS (ORDER BY x) ORDER BY x
= first_value:integer, nth_value:integer, ntile:integer | -1, NULL, 1 | -1, 1, 1 | -1, 1, 1
? SELECT sum(2/x) FILTER (WHERE x <> 0) OVER (ORDER BY x) FROM nums ORDER BY x
= sum:bigint | NULL | 2 | 3
? SELECT sum(x) FILTER (WHERE 1/x > 0) OVER () FROM nums
= error 22012
? SELECT sum(2/x) OVER (ORDER BY x ROWS BETWEEN 1 FOLLOWING AND 1 FOLLOWING) FROM nums ORDER BY x
= sum:bigint | 2 | 1 | NULL
? SELECT sum(2/x) OVER () FROM nums
= error 22012
-- A strict function that is expanded passes NULL on to a domain.
CREATE DOMAIN given AS int NOT NULL
CREATE FUNCTION strict_given(a int) RETURNS int LANGUAGE sql STRICT STABLE AS $$ SELECT a::given + 1 $$
CREATE FUNCTION lax_given(a int) RETURNS int LANGUAGE sql STRICT STABLE AS $$ SELECT coalesce(a::given, 1) $$
CREATE FUNCTION half_given(a int, b int) RETURNS int LANGUAGE sql STRICT STABLE AS $$ SELECT a::given + 1 $$
CREATE FUNCTION called_given(a int) RETURNS int LANGUAGE sql STRICT STABLE AS $$ SELECT inverse(a::given) $$
? SELECT strict_given(boss_id) FROM users
= error 23502
? SELECT strict_given(NULL), strict_given(1)
= strict_given:integer, strict_given:integer | NULL, 2
? SELECT lax_given(boss_id), half_given(boss_id, 1), called_given(boss_id) FROM users
= lax_given:integer, half_given:integer, called_given:integer | 1, 2, 1 | 1, 2, 1 | 2, 3, 0 | NULL, NULL, NULL
-- A comparison without a collation fails only if neither side is NULL, and NULLIF has the collation of both.
? SELECT (a || b) < n FROM (SELECT name COLLATE "C" AS a, name COLLATE "POSIX" AS b, nullif(name, name) AS n FROM orgs) x
= ?column?:boolean | NULL | NULL | NULL
? SELECT nullif(name, 'x' COLLATE "C") < 'a' COLLATE "POSIX" FROM orgs
= error 42P21
? SELECT '0x1'::float8 AS a, ' -0X1e.8 '::float4 AS b, '0x1p-2'::float8 AS c, '0x0'::float8 AS d
= a:double precision, b:real, c:double precision, d:double precision | 1, -30.5, 0.25, 0
? SELECT '0x'::float8
= error 22P02
? SELECT '0xep-2000'::float8
= error 22003
