-- An index and a generated column may have only what is immutable.
CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE DOMAIN past AS timestamptz CHECK (VALUE < now())
=> CREATE DOMAIN
CREATE TABLE t (id int PRIMARY KEY, n int, s text, v varchar(9), z timestamptz, at timestamp, d date, tm time, span interval, m mood, j jsonb, a int[], u uuid, p past, tag varchar(9)[])
=> CREATE TABLE
CREATE FUNCTION plain(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1'; CREATE FUNCTION plain_strict(n int) RETURNS int LANGUAGE sql STRICT AS 'SELECT n + 1'
=> CREATE FUNCTION
CREATE FUNCTION today() RETURNS date LANGUAGE sql STABLE AS 'SELECT current_date'; CREATE FUNCTION definer(n int) RETURNS int LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT n'
=> CREATE FUNCTION
CREATE FUNCTION coded(n int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN n; END'; CREATE FUNCTION coded_fixed(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n; END'
=> CREATE FUNCTION
CREATE FUNCTION day_of(z timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT z::date'; CREATE FUNCTION label(m mood) RETURNS text LANGUAGE sql IMMUTABLE STRICT AS 'SELECT m::text'
=> CREATE FUNCTION
CREATE FUNCTION counted(int) RETURNS bigint LANGUAGE sql STABLE STRICT AS 'SELECT count(*) FROM public.t WHERE n = $1'; CREATE SEQUENCE numbers
=> CREATE SEQUENCE
CREATE INDEX ON t (id) WHERE z < statement_timestamp()
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE z < now()
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE z < clock_timestamp()
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE d < current_date
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE s = current_user
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE s = current_setting('a.b', true)
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE random() < 0.5
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE z > at
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE z > '2020-01-01'::date
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE d < today()
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE z > '2020-01-01'
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE at > d AND d IN ('2020-01-01', '2020-01-02')
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE d = ANY (ARRAY['2020-01-01']::date[])
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE m = 'sad' OR m IN ('glad', 'sad') OR m = ANY ('{sad}')
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE m = ANY (ARRAY['sad']::mood[])
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE v::text = ANY (ARRAY['a'::varchar, 'b'::varchar]::text[])
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE z BETWEEN '2020-01-01' AND timestamptz '2021-01-01'
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE span > interval '1 day' AND s LIKE 'a%' AND s ~* 'b' AND j @> '{}' AND a && '{1}' AND z IS NULL
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE p > '2020-01-01'::past
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE (n, z) > (1, '2020-01-01')
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE s SIMILAR TO 'a' AND z IS DISTINCT FROM p
=> CREATE INDEX
CREATE INDEX ON t ((gen_random_uuid()))
=> ERROR 42P17
CREATE INDEX ON t ((nextval('numbers')))
=> ERROR 42P17
CREATE INDEX ON t ((pg_backend_pid()))
=> ERROR 42P17
CREATE INDEX ON t ((version()))
=> ERROR 42P17
CREATE INDEX ON t ((z::date))
=> ERROR 42P17
CREATE INDEX ON t ((date(z)))
=> ERROR 42P17
CREATE INDEX ON t ((at::timestamptz))
=> ERROR 42P17
CREATE INDEX ON t ((z + span))
=> ERROR 42P17
CREATE INDEX ON t ((date_trunc('day', z)))
=> ERROR 42P17
CREATE INDEX ON t ((date_trunc('day', d)))
=> ERROR 42P17
CREATE INDEX ON t ((extract(year FROM z)))
=> ERROR 42P17
CREATE INDEX ON t ((age(at)))
=> ERROR 42P17
CREATE INDEX ON t ((to_char(at, 'YYYY')))
=> ERROR 42P17
CREATE INDEX ON t ((d::text))
=> ERROR 42P17
CREATE INDEX ON t ((s::date))
=> ERROR 42P17
CREATE INDEX ON t ((s::time))
=> ERROR 42P17
CREATE INDEX ON t ((m::text))
=> ERROR 42P17
CREATE INDEX ON t ((s::mood))
=> ERROR 42P17
CREATE INDEX ON t ((a::text))
=> ERROR 42P17
CREATE INDEX ON t ((s || d))
=> ERROR 42P17
CREATE INDEX ON t ((concat(s, n)))
=> ERROR 42P17
CREATE INDEX ON t ((format('%s', s)))
=> ERROR 42P17
CREATE INDEX ON t ((array_to_string(a, ',')))
=> ERROR 42P17
CREATE INDEX ON t ((to_jsonb(n)))
=> ERROR 42P17
CREATE INDEX ON t ((jsonb_build_object('a', n)))
=> ERROR 42P17
CREATE INDEX ON t (((j ->> 'at')::timestamptz))
=> ERROR 42P17
CREATE INDEX ON t ((coalesce(z, at)))
=> ERROR 42P17
CREATE INDEX ON t ((definer(n)))
=> ERROR 42P17
CREATE INDEX ON t ((coded(n)))
=> ERROR 42P17
CREATE INDEX ON t ((counted(n)))
=> ERROR 42P17
CREATE INDEX ON t ((day_of(now())))
=> ERROR 42P17
CREATE INDEX ON t ((lower(s)))
=> CREATE INDEX
CREATE INDEX ON t ((s || n))
=> CREATE INDEX
CREATE INDEX ON t ((s || u))
=> CREATE INDEX
CREATE INDEX ON t ((quote_literal(n)))
=> CREATE INDEX
CREATE INDEX ON t ((tm::text))
=> CREATE INDEX
CREATE INDEX ON t ((u::text))
=> CREATE INDEX
CREATE INDEX ON t ((s::uuid))
=> CREATE INDEX
CREATE INDEX ON t ((j::text))
=> CREATE INDEX
CREATE INDEX ON t (((j ->> 'n')::int))
=> CREATE INDEX
CREATE INDEX ON t ((tag::text[]))
=> CREATE INDEX
CREATE INDEX ON t ((at::date))
=> CREATE INDEX
CREATE INDEX ON t ((d::timestamp))
=> CREATE INDEX
CREATE INDEX ON t ((z::timestamptz(0)))
=> CREATE INDEX
CREATE INDEX ON t (((z AT TIME ZONE 'UTC')::date))
=> CREATE INDEX
CREATE INDEX ON t ((at AT TIME ZONE 'UTC'))
=> CREATE INDEX
CREATE INDEX ON t ((date_trunc('day', at)))
=> CREATE INDEX
CREATE INDEX ON t ((date_trunc('day', z, 'UTC')))
=> CREATE INDEX
CREATE INDEX ON t ((extract(year FROM d)))
=> CREATE INDEX
CREATE INDEX ON t ((date_part('year', d)))
=> CREATE INDEX
CREATE INDEX ON t ((extract(epoch FROM z - p)))
=> CREATE INDEX
CREATE INDEX ON t ((age(at, at)))
=> CREATE INDEX
CREATE INDEX ON t ((at + span))
=> CREATE INDEX
CREATE INDEX ON t ((d + 1))
=> CREATE INDEX
CREATE INDEX ON t ((d + span))
=> CREATE INDEX
CREATE INDEX ON t ((d + tm))
=> CREATE INDEX
CREATE INDEX ON t ((to_timestamp(n)))
=> CREATE INDEX
CREATE INDEX ON t ((make_date(n, 1, 1)))
=> CREATE INDEX
CREATE INDEX ON t ((md5(s)))
=> CREATE INDEX
CREATE INDEX ON t ((coalesce(z, 'infinity')))
=> CREATE INDEX
CREATE INDEX ON t ((greatest(d, at)))
=> CREATE INDEX
CREATE INDEX ON t ((CASE m WHEN 'sad' THEN 1 END))
=> CREATE INDEX
CREATE INDEX ON t ((z::past))
=> CREATE INDEX
CREATE INDEX ON t ((plain(n)))
=> CREATE INDEX
CREATE INDEX ON t ((plain_strict(n)))
=> CREATE INDEX
CREATE INDEX ON t ((coded_fixed(n)))
=> CREATE INDEX
CREATE INDEX ON t ((day_of(z)))
=> CREATE INDEX
CREATE INDEX ON t ((label(m)))
=> CREATE INDEX
CREATE INDEX ON t ((to_tsvector('english', s)))
=> CREATE INDEX
CREATE INDEX ON t ((to_tsvector(s)))
=> ERROR 42P17
CREATE TABLE g (n int, s text, z timestamptz, at timestamp, m mood)
=> CREATE TABLE
ALTER TABLE g ADD c0 timestamptz GENERATED ALWAYS AS (statement_timestamp()) STORED
=> ERROR 42P17
ALTER TABLE g ADD c1 date GENERATED ALWAYS AS (z::date) STORED
=> ERROR 42P17
ALTER TABLE g ADD c2 text GENERATED ALWAYS AS (concat(s, n)) STORED
=> ERROR 42P17
ALTER TABLE g ADD c3 text GENERATED ALWAYS AS (m::text) STORED
=> ERROR 42P17
ALTER TABLE g ADD c4 timestamptz GENERATED ALWAYS AS (z + interval '1 day') STORED
=> ERROR 42P17
ALTER TABLE g ADD c5 int GENERATED ALWAYS AS (coded(n)) STORED
=> ERROR 42P17
ALTER TABLE g ADD c6 text GENERATED ALWAYS AS (current_user) STORED
=> ERROR 42P17
ALTER TABLE g ADD c7 date GENERATED ALWAYS AS (z) STORED
=> ALTER TABLE
ALTER TABLE g ADD c8 int GENERATED ALWAYS AS (plain(n)) STORED
=> ALTER TABLE
ALTER TABLE g ADD c9 text GENERATED ALWAYS AS (s || n) STORED
=> ALTER TABLE
ALTER TABLE g ADD c10 text GENERATED ALWAYS AS (label(m)) STORED
=> ALTER TABLE
ALTER TABLE g ADD c11 date GENERATED ALWAYS AS (day_of(z)) STORED
=> ALTER TABLE
ALTER TABLE g ADD c12 timestamp GENERATED ALWAYS AS (at + interval '1 day') STORED
=> ALTER TABLE
CREATE INDEX ON g (c7)
=> CREATE INDEX
CREATE INDEX ON g (lower(s)) WHERE c11 IS NULL
=> CREATE INDEX
CREATE TABLE h (z timestamptz, y numeric GENERATED ALWAYS AS (extract(year FROM z)) STORED)
=> ERROR 42P17

-- A new type may make an index mutable.
CREATE TABLE r (at timestamp, other timestamp); CREATE INDEX ON r ((at::date)); CREATE INDEX ON r (other) WHERE other IS NOT NULL
=> CREATE INDEX
ALTER TABLE r ALTER at TYPE timestamptz
=> ERROR 42P17
ALTER TABLE r ALTER other TYPE timestamptz, ALTER at TYPE timestamp(0)
=> ALTER TABLE

-- In an index, a part that a constant rules out does not count.
CREATE INDEX ON t (id) WHERE false AND z < now()
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE z < now() OR 1 = 1
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE n > 0 OR z < now() AND 1 > 2
=> CREATE INDEX
CREATE INDEX ON t (id) WHERE true AND z < now()
=> ERROR 42P17
CREATE INDEX ON t (id) WHERE NOT (z < now())
=> ERROR 42P17
CREATE INDEX ON t ((CASE WHEN false THEN now() ELSE z END))
=> CREATE INDEX
CREATE INDEX ON t ((CASE WHEN true THEN z WHEN z < now() THEN z ELSE now() END))
=> CREATE INDEX
CREATE INDEX ON t ((CASE WHEN n > 0 THEN now() ELSE z END))
=> ERROR 42P17
CREATE INDEX ON t ((coalesce(z, '2020-01-01', now())))
=> CREATE INDEX
ALTER TABLE t ADD late boolean GENERATED ALWAYS AS (false AND z < now()) STORED
=> ALTER TABLE
