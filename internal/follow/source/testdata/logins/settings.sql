-- The server's configuration. Results are cast to text, since the wire has one style.
CREATE TYPE stay AS (nights int, start timestamptz); CREATE TYPE pair AS (a int, b text)
CREATE TABLE events (id int PRIMARY KEY, at timestamptz, day date, took interval, share float8, blob bytea, written text, during tstzrange, ages int4range, stay stay, pair pair, address inet, doc xml)
INSERT INTO events VALUES (1, '2030-03-10 06:30+00', '2030-03-10', '1 day -02:00', 1.0 / 3, '\x41ff', '11/02/2030', '[2030-01-01,2030-02-01)', '[1,5]', (2, '2030-01-01'), (1, 'x'), '192.0.2.1', '<?xml version="1.0"?><a/>')
INSERT INTO events VALUES (2, '2030-11-03 03:30+00', '2030-11-03', '-1 year 3 days', 1e15, '', '02/11/2030 23:00', 'empty', 'empty', NULL, NULL, '10.0.0.0/8', NULL)
? SELECT at::text, at::date::text, at::time, (at + interval '1 day')::text, date_trunc('day', at)::text, extract(hour FROM at), extract(timezone FROM at) FROM events
? SELECT to_char(at, 'DD HH24 TZ OF'), written::date::text, written::timestamptz::text, day::timestamptz::text, at < day, age(at, day)::text FROM events
? SELECT json_agg(at ORDER BY id)::text, jsonb_object_agg(id, at)::text, string_agg(at || '', ',' ORDER BY id), array_agg(day ORDER BY id)::text FROM events
? SELECT to_json(e)::text, e::text, concat(e.at, e.day), format('%L', e.at) FROM (SELECT at, day FROM events) e
? SELECT json_agg(at) OVER (ORDER BY id)::text FROM events
? SELECT s::text FROM generate_series(timestamptz '2030-03-09', '2030-03-12', '1 day') s
? SELECT id FROM events WHERE at::date = '2030-11-02' AND at >= '02/11/2030 23:30'
CREATE VIEW stored AS SELECT timestamptz '2030-02-01 00:00'::text AS at, date '01/02/2030'::text AS day, interval '-1 day 2 hours'::text AS took
? SELECT * FROM stored

-- The text of a type that is not modelled is refused only if a setting changes it.
? SELECT during::text FROM events
! TimeZone ? SELECT concat(stay) FROM events
! TimeZone ? SELECT e::text FROM (SELECT id, stay FROM events) e
! DateStyle ? SELECT e::text FROM (SELECT id, during FROM events) e
? SELECT ages::text, pair::text, address::text, concat(address), quote_literal(address), quote_nullable(address), format('%L', address), concat(doc) FROM events
? SELECT array_agg(address ORDER BY id)::text, array_agg(address ORDER BY id)::text[] FROM events
! xml ? SELECT doc::text FROM events
! xml ? SELECT quote_literal(doc) FROM events
? SELECT coalesce(ages, '[0,100)'), coalesce(address, '0.0.0.0') FROM events
? SELECT coalesce(ages, '[0,99]') FROM events
? SELECT coalesce(nullif(address, '192.0.2.1'), '10.0.0.1/32') FROM events
! inet ? SELECT coalesce(address, '10/8') FROM events
? SELECT (id || '50')::interval minute::text, '150'::interval minute::text, '{150}'::interval minute[]::text FROM events

-- What releases of PostgreSQL do differently.
? SELECT 0.0163 ^ 3, 1000.5 ^ 4, 2.0 ^ -30, 0.022345 ^ 1.0, 1.5 ^ 0.5, extract(quarter FROM interval '-7 months')
? SELECT (id || '_000')::int FROM events
? SELECT 'null'::jsonb::int
? SELECT extract(week FROM took) FROM events
? SELECT (timestamptz 'infinity' - at)::text FROM events
? SELECT 'infinity'::interval::text
? SELECT timestamptz '1900-01-01 00:00 EWT'::text

-- All roles, then the database, then the role, then the role in the database.
ALTER ROLE ALL SET TimeZone = 'Asia/Kolkata'; ALTER ROLE ALL SET IntervalStyle = sql_standard
? SELECT at::text, took::text, interval '-1 day 2 hours'::text, (SELECT s::text FROM stored s) FROM events
ALTER DATABASE postgres SET TimeZone = -7; ALTER DATABASE postgres SET DateStyle = 'Postgres'; ALTER DATABASE postgres SET extra_float_digits = -3
? SELECT at::text, written::date::text, share::text, to_json(share)::text FROM events
ALTER ROLE authenticated SET TimeZone = 'australia/lord_howe'; ALTER ROLE authenticated SET bytea_output = escape; ALTER ROLE authenticated SET DateStyle = 'YMD, ISO'
? SELECT at::text, '01/02/03'::date::text, blob::text, to_json(blob)::text FROM events
ALTER ROLE authenticated IN DATABASE postgres SET TimeZone = 'UTC+3'; ALTER ROLE anon SET TimeZone = 'Asia/Tokyo'
? SELECT at::text FROM events
ALTER ROLE authenticated IN DATABASE postgres SET TimeZone = 'CET-1CEST,M3.5.0,M10.5.0/3'
! TimeZone ? SELECT at::date FROM events
! TimeZone ? SELECT at AT TIME ZONE 'CET' FROM events
? SELECT id, day::text, took::text FROM events
ALTER ROLE authenticated IN DATABASE postgres RESET ALL; ALTER ROLE authenticated RESET ALL; ALTER ROLE ALL RESET ALL; ALTER DATABASE postgres RESET ALL
? SELECT at::text, took::text FROM events

-- A function's settings hold for all that it reaches, and end with it.
CREATE VIEW days AS SELECT id, at::text FROM events
CREATE FUNCTION in_tokyo(n int) RETURNS text LANGUAGE sql SET TimeZone = 'Asia/Tokyo' SET DateStyle = 'Postgres' SET enable_seqscan = off AS $$ SELECT at FROM days WHERE id = n $$
CREATE FUNCTION as_team() RETURNS text LANGUAGE plpgsql SET app.team = 'blue' AS $$ BEGIN RETURN current_setting('App.Team'); END $$
? SELECT in_tokyo(id), at::text, as_team() FROM events

-- Settings that change what a statement means.
ALTER DATABASE postgres SET transform_null_equals = on; ALTER DATABASE postgres SET array_nulls = off; ALTER DATABASE postgres SET standard_conforming_strings = off
? SELECT doc = NULL, NULL = id, id <> NULL, '{a,"NULL"}'::text[] FROM events
! array_nulls ? SELECT '{a,NULL}'::text[]
! array_nulls ? SELECT a FROM json_to_record('{"a": "{a,NULL}"}') r (a text[])
! standard_conforming_strings ? SELECT 'a\tb'
CREATE TABLE private (id int PRIMARY KEY); ALTER TABLE private ENABLE ROW LEVEL SECURITY
ALTER DATABASE postgres RESET ALL; ALTER ROLE authenticated SET row_security = off; ALTER ROLE authenticated SET timezone_abbreviations = 'India'
? SELECT count(*) FROM private
! timezone_abbreviations ? SELECT timestamptz '2030-01-01 00:00 IST'
? SELECT timestamptz '2030-01-01 00:00 UTC'::text, (timestamp '2030-01-01' AT TIME ZONE 'Asia/Tokyo')::text
ALTER ROLE authenticated RESET ALL

-- The schema may read a custom setting that is declared fixed. A subscriber's own text may not.
ALTER DATABASE postgres SET app.secret = 'hush'; ALTER ROLE authenticated SET app.locked = 'on'; ALTER ROLE anon SET app.locked = 'no'; ALTER DATABASE postgres SET app.tenant = ''
INSERT INTO private VALUES (1), (2); CREATE POLICY readers ON private USING (id = 1 OR current_setting('app.locked', true) IS DISTINCT FROM 'on')
CREATE VIEW place AS SELECT current_setting('app.region'); CREATE FUNCTION any_setting(name text) RETURNS text LANGUAGE sql AS $$ SELECT current_setting(name) $$
! --fixed-setting app.locked ? SELECT id FROM private
! --fixed-setting app.region ? SELECT * FROM place
fix app.locked App.Region app.secret app.server_secret app.nowhere
? SELECT id, place.* FROM private, place
! has no value ? SELECT current_setting('app.nowhere', true)
! app.secret ? SELECT current_setting('app.secret')
! app.locked ? SELECT current_setting('app.locked')
! app.region ? SELECT any_setting('app.region')
! app.server_secret ? SELECT current_setting('app.server_secret', true)

-- What the application sets for each request is never taken as unset.
! --setting app.tenant=CLAIM ? SELECT current_setting('app.tenant')
! --setting jwt.claims.sub=CLAIM ? SELECT current_setting('jwt.claims.sub', true)
! request.headers ? SELECT current_setting('request.headers', true)
request SET request.jwt.claim.sub = 'ann'; SET app.tenant = 'ann'; SET jwt.claims.role = 'authenticated'; SET app.who = 'ann'
? SELECT current_setting('request.jwt.claim.sub'), current_setting('request.jwt.claim.email', true)
? SELECT coalesce(nullif(current_setting('request.jwt.claim', true), ''), current_setting('request.jwt.claims', true))::jsonb
map app.tenant=sub jwt.claims.*=* app.who=/sub app.none=missing
? SELECT current_setting('App.Tenant'), current_setting('jwt.claims.ROLE'), current_setting('app.who'), current_setting('app.none', true)
! --setting jwt.claims.x=CLAIM ? SELECT current_setting('jwt.claims.x', true)
? SELECT current_setting('app.none')
map app.tenant=missing
request SELECT
? SELECT current_setting('app.tenant')
! app.who ? SELECT current_setting('app.who', true)

-- A default is nobody's value once the setting is mapped, whether it is a role's, the database's or the server's.
fix
map app.locked=missing app.region=missing app.secret=missing app.server_secret=missing
! app.locked is not supported for this token ? SELECT id FROM private
! app.locked is not supported for this token ? SELECT id FROM private WHERE id = 1 LIMIT 0
! app.region is not supported for this token ? SELECT * FROM place
! app.secret is not supported for this token ? SELECT any_setting('app.secret') IS NULL
! app.server_secret is not supported for this token ? SELECT current_setting('app.server_secret', true)
map app.locked=sub app.region=sub app.secret=sub
request SET app.locked = 'ann'; SET app.region = 'ann'; SET app.secret = 'ann'
? SELECT id, place.*, current_setting('app.secret') FROM private, place

-- The same goes for a pattern, and for the settings that need no mapping. A fixed setting is excepted from a pattern.
ALTER DATABASE postgres SET request.jwt.claim.email = 'root@example.com'
! request.jwt.claim.email is not supported for this token ? SELECT current_setting('request.jwt.claim.email', true)
map app.*=*
! app.locked is not supported for this token ? SELECT id FROM private
fix app.locked
request SELECT
? SELECT id FROM private

-- The application may log in as another role, whose default outlasts SET ROLE. An empty one for the subscriber's role prevails.
CREATE ROLE web_of_settings; ALTER ROLE web_of_settings SET App.Strict = 'on'; ALTER DATABASE postgres SET app.strict = ''
? SELECT current_setting('app.strict', true)
ALTER ROLE web_of_settings LOGIN
! app.strict is not supported for this token ? SELECT current_setting('app.strict', true)
ALTER DATABASE postgres RESET app.strict
! app.strict is not supported for this token ? SELECT current_setting('app.strict', true)
ALTER ROLE authenticated SET app.strict = ''
? SELECT current_setting('app.strict', true)

-- A name also counts if the schema gives it to a function that reads settings.
CREATE FUNCTION optional(name varchar) RETURNS text LANGUAGE sql STABLE RETURN current_setting(name, true)
CREATE VIEW by_helper AS SELECT optional('app.server_secret')
! app.server_secret is not supported for this token ? TABLE by_helper
DROP VIEW by_helper
ALTER DATABASE postgres SET app.shade = 'blue'; ALTER DATABASE postgres SET app.size = 'big'
CREATE VIEW shade AS SELECT any_setting('app.shade'); CREATE FUNCTION size() RETURNS text LANGUAGE sql STABLE AS $$ SELECT Optional('app.size') $$
fix app.shade app.size
? SELECT *, size() FROM shade
! may hold a secret ? SELECT any_setting('app.shade')
! may hold a secret ? SELECT optional('app.size')

-- A subscriber may have written the text of an EXECUTE, even without a literal.
CREATE FUNCTION shown(what text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE a text; BEGIN EXECUTE 'SELECT ' || what INTO a; RETURN a; END $$
CREATE FUNCTION sized(loud boolean) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE a text; BEGIN EXECUTE format('SELECT %I', CASE WHEN loud THEN 'upper' ELSE 'lower' END) || $q$(current_setting('app.size'))$q$ INTO a; RETURN a; END $$
? SELECT sized(true), sized(false), shown('size()')
! may hold a secret ? SELECT shown('current_setting(''app.size'')')
! may hold a secret ? SELECT shown(btrim(to_json(a)::text, to_json(b)::text)) FROM (SELECT NULL::int AS "current_setting('app.size')") a, (SELECT NULL::int AS x) b
