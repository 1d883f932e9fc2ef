-- A whole row has the type of its table or view.
CREATE SCHEMA other
CREATE TABLE other.things (id int PRIMARY KEY)
INSERT INTO other.things VALUES (1)
CREATE VIEW named AS SELECT name FROM orgs
CREATE FUNCTION first_org() RETURNS orgs LANGUAGE sql STABLE AS $$ SELECT * FROM orgs WHERE id = 1 $$
GRANT USAGE ON SCHEMA other TO authenticated
GRANT SELECT ON other.things, named TO authenticated
? SELECT o, t, n, first_org(), (o.id, 2) FROM orgs o, other.things t, named n WHERE o.id = 1 AND n.name = 'one'
= o:text, t:text, n:text, first_org:text, row:text | (1,one), (1), (one), (1,one), (1,2)
? SELECT array_agg(o), (SELECT o FROM orgs o WHERE id = 2) FROM orgs o WHERE id = 1
= array_agg:text, o:text | {"(1,one)"}, (2,two)
? SELECT x, x.o, coalesce(x.o, NULL), CASE WHEN true THEN x.o END FROM (SELECT o FROM orgs o WHERE id = 1) x
= x:text, o:text, coalesce:text, case:text | ("(1,one)"), (1,one), (1,one), (1,one)
? SELECT o FROM orgs o WHERE id = 1 UNION ALL SELECT o FROM orgs o WHERE id = 2
= o:text | (1,one) | (2,two)
? SELECT o FROM orgs o (a, b) WHERE a = 1
= o:text | (1,one)
? SELECT f FROM first_org() f
= f:text | (1,one)
-- Only the result of a variance has to be in range.
? SELECT variance(n), stddev(n), var_pop(n) FROM (VALUES (9e131071), (9e131071)) v (n)
= variance:numeric, stddev:numeric, var_pop:numeric | 0, 0, 0
? SELECT variance(n), stddev_pop(n) FROM (VALUES (1e131071), (1e131071 + 2.5)) v (n)
= variance:numeric, stddev_pop:numeric | 3.1250000000000000, 1.2500000000000000
? SELECT md5(stddev(n)::text) FROM (VALUES (1e70000), (3e70000)) v (n)
= md5:text | 769519bbe6119876d2f9767d7cf2a761
? SELECT variance(n) FROM (VALUES (1e131071), (3e131071)) v (n)
= error 22003
? SELECT md5(variance(n)::text), md5(stddev(n)::text) FROM (VALUES (1e-16000), (3.5), (1e-9000)) v (n)
= md5:text, md5:text | 87dc26ce1d50d30da9bc2413ebfa710b, 2cbc1fe9e4a236c474d58939ae58ae88
? SELECT variance(n), stddev(n) FROM (VALUES (9223372036854775807), (-3037000500), (1)) v (n)
= variance:numeric, stddev:numeric | 28356863919415333778336960113553959814, 5325116329190878228
-- Not every error of the grammar is a syntax error.
? SELECT e'\xff'
= error 22021
? SELECT e'\0'
= error 22021
? SELECT e'\u12'
= error 22025
? SELECT e'\ud800'
= error 42601
? SELECT U&'\12'
= error 42601
? SELECT 1::float(99)
= error 22023
? SELECT sum(1) OVER (ROWS UNBOUNDED FOLLOWING)
= error 42P20
? SELECT sum(1) OVER (ROWS BETWEEN CURRENT ROW AND UNBOUNDED PRECEDING)
= error 42P20
? SELECT sum(1) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING)
= error 42P20
? SELECT 1 LIMIT 1, 2
= error 42601
