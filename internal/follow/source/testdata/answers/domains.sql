CREATE DOMAIN price AS numeric(8,2); CREATE DOMAIN code AS varchar(3); CREATE DOMAIN padded AS char(4); CREATE DOMAIN second AS timestamp(0)
CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE DOMAIN percent AS positive CHECK (VALUE <= 100); CREATE DOMAIN given AS int NOT NULL
CREATE DOMAIN small AS given CHECK (VALUE < 10); CREATE DOMAIN throw AS positive[] CHECK (cardinality(VALUE) < 4); CREATE DOMAIN codes AS code[]
CREATE TABLE t (id int PRIMARY KEY, n int, net numeric, word text, list int[], p positive, g given, c code, v varchar(5), cost numeric(6,1))
INSERT INTO t VALUES (1, 5, 1.005, 'ab', '{1,2}', 1, 1, 'a', 'abc', 1.5), (2, -1, 99.996, 'abcd', '{1,0}', 2, 2, 'b', 'abcde', 2), (3, NULL, NULL, NULL, NULL, NULL, 3, NULL, NULL, NULL), (4, 500, 1e9, 'ab   ', '{1,NULL,3,4}', 4, 4, 'd', 'x', 4)

-- Casts check each domain below, and each element.
? SELECT n::percent FROM t WHERE id IN (1, 3)
? SELECT n::percent FROM t WHERE id = 2
? SELECT n::percent FROM t WHERE id = 4
? SELECT n::small FROM t WHERE id = 3
? SELECT n::small FROM t WHERE id = 2
? SELECT list::throw, list::positive[] FROM t WHERE id IN (1, 3)
? SELECT list::throw FROM t WHERE id = 2
? SELECT list::positive[] FROM t WHERE id = 2
? SELECT list::positive[] FROM t WHERE id = 4
? SELECT list::throw FROM t WHERE id = 4
? SELECT list::given[] FROM t WHERE id = 4
? SELECT list::given[] FROM t WHERE id = 3
? SELECT ARRAY[n, 1]::percent[] FROM t WHERE id = 4
? SELECT '{{1,2},{3,0}}'::positive[]
? SELECT ARRAY[word]::codes, word::code, word::padded, ARRAY[word]::code[] FROM t
? SELECT id FROM t WHERE n::positive = 5 AND id < 2
? SELECT 'x' WHERE NOT (0::positive = 1)
? SELECT (-1)::information_schema.cardinal_number

-- A value of a domain is not checked again, though it may break a newer constraint or be padded with NULL.
CREATE FUNCTION takes_given(x given) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN coalesce(x, -1); END $$
? SELECT takes_given(b.g), b.g::given FROM t a LEFT JOIN t b ON b.id = a.id + 2
? SELECT takes_given(n) FROM t
CREATE DOMAIN later AS int; CREATE TABLE old (x later); INSERT INTO old VALUES (0); ALTER DOMAIN later ADD CHECK (VALUE > 0) NOT VALID
CREATE FUNCTION same(x later) RETURNS later LANGUAGE plpgsql AS $$ DECLARE y later := x; BEGIN RETURN y; END $$
? SELECT same(x), x::later FROM old
? SELECT same(x + 0) FROM old

-- Arguments.
CREATE FUNCTION show_price(x price) RETURNS text LANGUAGE sql AS $$ SELECT x::text $$
CREATE FUNCTION show_code(x code) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN x || '|'; END $$
CREATE FUNCTION show_padded(x padded, at second DEFAULT '2020-01-01 10:00:00.7') RETURNS text LANGUAGE sql RETURN concat(x, '|', at)
CREATE FUNCTION unmodified(x numeric(4,1), y varchar(1)) RETURNS numeric(4,1) LANGUAGE sql RETURN x + length(y)
? SELECT show_price(net), show_code(word), show_padded(word), unmodified(net, word) FROM t WHERE id IN (1, 3)
? SELECT show_price(net), show_padded(word) FROM t WHERE id = 2
? SELECT show_price(net) FROM t WHERE id = 4
? SELECT show_code(word) FROM t WHERE id = 2
? SELECT show_code(word) FROM t WHERE id = 4
? SELECT show_code('abcd')
CREATE FUNCTION unused(x positive) RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT 1 $$
CREATE FUNCTION unused_definer(x positive) RETURNS int LANGUAGE sql SECURITY DEFINER AS $$ SELECT 1 $$
CREATE FUNCTION unused_query(x positive) RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT count(*) FROM t $$
CREATE FUNCTION sometimes(b boolean, x positive) RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT CASE WHEN b THEN x ELSE 0 END $$
CREATE FUNCTION both_strict(a int, x positive) RETURNS int LANGUAGE plpgsql STRICT AS $$ BEGIN RETURN 1; END $$
CREATE FUNCTION listed(x positive[]) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
CREATE FUNCTION above(x positive) RETURNS SETOF int LANGUAGE sql AS $$ SELECT id FROM t WHERE id > x + 100 $$
CREATE FUNCTION bad_default(x positive DEFAULT 0) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
? SELECT unused(n) FROM t
? SELECT unused_definer(n) FROM t
? SELECT unused_query(n) FROM t
? SELECT sometimes(n > 0, n) FROM t
? SELECT sometimes(n < 0, n) FROM t
? SELECT both_strict(nullif(id, 2), n) FROM t
? SELECT listed(list) FROM t WHERE id <> 2
? SELECT listed(list) FROM t
? SELECT * FROM above(0)
? SELECT * FROM t, above(n)
? SELECT bad_default()

-- Results.
CREATE FUNCTION as_positive(x int) RETURNS positive LANGUAGE sql AS $$ SELECT x $$
CREATE FUNCTION as_code(x text) RETURNS code LANGUAGE plpgsql AS $$ BEGIN RETURN x; END $$
CREATE FUNCTION given_of(x int) RETURNS given LANGUAGE sql AS $$ SELECT n FROM t WHERE id = x $$
CREATE FUNCTION given_null() RETURNS given LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$
CREATE FUNCTION prices() RETURNS SETOF price LANGUAGE sql STABLE AS $$ SELECT net FROM t WHERE id < 4 $$
CREATE FUNCTION positives() RETURNS TABLE (id int, n positive) LANGUAGE sql SECURITY DEFINER AS $$ SELECT id, n FROM t $$
CREATE FUNCTION stable_positives() RETURNS TABLE (id int, n positive) LANGUAGE sql STABLE AS $$ SELECT id, n FROM t $$
CREATE TYPE pair AS (amount numeric(5,1), word varchar(3), p positive)
CREATE FUNCTION pair_of(x int) RETURNS pair LANGUAGE sql SECURITY DEFINER AS $$ SELECT net, word, n FROM t WHERE id = x $$
CREATE FUNCTION pairs(x int) RETURNS SETOF pair LANGUAGE sql AS $$ SELECT net, word, n FROM t WHERE id = x $$
CREATE FUNCTION outputs(x numeric, OUT a price, OUT b numeric(3,1)) LANGUAGE sql AS $$ SELECT x, x $$
? SELECT as_positive(n) FROM t WHERE id <> 2
? SELECT as_positive(n) FROM t
? SELECT as_code(word) FROM t WHERE id <> 2
? SELECT as_code(word) FROM t
? SELECT given_of(1), given_of(9)
? SELECT given_of(3)
? SELECT given_null()
? SELECT * FROM prices()
? SELECT id FROM positives()
? SELECT id FROM stable_positives()
? SELECT n FROM stable_positives()
? SELECT pair_of(1), pair_of(3), pair_of(9), (pair_of(1)).amount
? SELECT pair_of(2)
? SELECT (pair_of(2)).amount
? SELECT * FROM pairs(1)
? SELECT * FROM pairs(2)
? SELECT * FROM outputs(1.255)

-- Variables.
CREATE FUNCTION var(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE v percent; BEGIN v := x; RETURN 1; END $$
CREATE FUNCTION var_into(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE v t.p%TYPE; BEGIN SELECT n INTO v FROM t WHERE id = x; RETURN 1; END $$
CREATE FUNCTION var_unset() RETURNS int LANGUAGE plpgsql AS $$ DECLARE v given; BEGIN RETURN 1; END $$
CREATE FUNCTION var_row(x int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE v t%ROWTYPE; BEGIN SELECT id, n, net, word, list, n, 1 INTO v FROM t WHERE id = x; RETURN v.id; END $$
CREATE FUNCTION var_missing() RETURNS int LANGUAGE plpgsql AS $$ DECLARE v t; BEGIN SELECT * INTO v FROM t WHERE false; RETURN 1; END $$
CREATE FUNCTION var_none() RETURNS int LANGUAGE plpgsql AS $$ DECLARE v given := 1; BEGIN SELECT g INTO v FROM t WHERE false; RETURN 1; END $$
CREATE FUNCTION var_argument(x price, y varchar) RETURNS text LANGUAGE plpgsql AS $$ BEGIN x := x / 3; y := y || 'longer than five'; RETURN x || y; END $$
CREATE FUNCTION var_copied(x price) RETURNS text LANGUAGE plpgsql AS $$ DECLARE y x%TYPE := x / 3; z t.cost%TYPE := y; BEGIN RETURN y || ' ' || z; END $$
CREATE FUNCTION var_list(x text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE y varchar(2)[] := x; BEGIN RETURN y; END $$
CREATE FUNCTION out_price(x numeric, OUT y price) LANGUAGE plpgsql AS $$ BEGIN y := x; END $$
CREATE FUNCTION out_given(OUT y given) LANGUAGE plpgsql AS $$ BEGIN END $$
? SELECT var(5), var(NULL), var_into(1), var_row(1)
? SELECT var(0)
? SELECT var(101)
? SELECT var_into(2)
? SELECT var_unset()
? SELECT var_row(2)
? SELECT var_missing()
? SELECT var_none()
? SELECT var_argument(1, v), var_copied(1) FROM t
? SELECT var_list('{a,bc}')
? SELECT var_list('{a,bcd}')
? SELECT out_price(1.239), y FROM out_price(2.999)
? SELECT out_given()

-- In a policy, a row that breaks a domain fails the query though no probe would find it.
CREATE TABLE graded (id int PRIMARY KEY, owner text, grade int); INSERT INTO graded VALUES (1, 'ann', 1), (2, 'bob', 1); ALTER TABLE graded ENABLE ROW LEVEL SECURITY
CREATE FUNCTION mine(owner text, grade positive) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN owner = auth.jwt() ->> 'sub'; END $$
CREATE POLICY mine ON graded USING (mine(owner, grade))
? SELECT id FROM graded
UPDATE graded SET grade = 0 WHERE id = 2
? SELECT id FROM graded

-- Stored text shows an implicit cast as an explicit one, which would cut the text and not fail.
CREATE FUNCTION is_abc(x code) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN x = 'abc'; END $$
CREATE FUNCTION first_of(x code[]) RETURNS text LANGUAGE sql RETURN x[1]
CREATE VIEW passed AS SELECT id FROM t WHERE is_abc(word); CREATE VIEW cut AS SELECT id FROM t WHERE is_abc(word::code)
CREATE VIEW passed_list AS SELECT first_of(ARRAY[word] || word) FROM t; CREATE VIEW mixed AS SELECT word::code FROM t WHERE is_abc(word)
CREATE FUNCTION passes(x text) RETURNS boolean LANGUAGE sql RETURN is_abc(x)
ALTER POLICY mine ON graded USING (is_abc('abc' || owner))
? SELECT * FROM passed
? SELECT * FROM cut
? SELECT * FROM passed_list
? SELECT passes('abc  '), passes('ab')
? SELECT passes('abcd')
? SELECT id FROM graded
! implicit conversion ? SELECT * FROM mixed
