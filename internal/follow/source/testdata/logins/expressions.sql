CREATE TABLE t (id int PRIMARY KEY, at timestamptz, ts timestamp, d date, w text, f float8, r real, iv interval, b bytea, ats timestamptz[], ip inet, ips inet[], c cidr, m money, tz timetz, pt point, dr daterange, ch "char", bt bit(3), j jsonb, x xml, mac macaddr, o oid, tv tsvector, g timestamptz GENERATED ALWAYS AS (ts AT TIME ZONE 'UTC') STORED)
INSERT INTO t VALUES (1, '2030-03-10 06:30+00', '2030-03-10 02:30', '2030-03-10', '2030-03-10 02:30', 0.1::float8+0.2::float8, 1.0/3, '1 day -02:00', '\x41ff', '{"2030-01-01 00:00+00",NULL}', '::1', '{1.2.3.4,10.0.0.0/8}', '10.0.0.1/32', 1234.5, '10:00+02', '(0.1,0.333333333333333333)', '[2030-01-02,2030-02-03)', 'a', '101', '"2030-01-01"', '<a/>', '08:00:2b:01:02:03', 5, 'a b')
ALTER DATABASE postgres SET extra_float_digits = -5; ALTER DATABASE postgres SET IntervalStyle = iso_8601; ALTER DATABASE postgres SET bytea_output = escape
? SELECT ts::timestamptz::text, ts = at, ts < at, ts IN (at, d), d BETWEEN at - interval '1 day' AND at, greatest(ts, at, d)::text, coalesce(ts, at)::text, nullif(d, at)::text, g::text FROM t
? SELECT (ts, d) < (at, at), at = ANY (ARRAY[ts]), ts = ANY (ats), ats::date[]::text, ats::text, ats::text[], array_to_string(ats, ','), to_jsonb(ats) FROM t
? SELECT v::text FROM (SELECT ts AS v FROM t UNION ALL SELECT at FROM t UNION ALL SELECT d FROM t) u
? SELECT v::text FROM (VALUES (date '2030-01-01'), (timestamptz '2030-01-01 10:00')) u (v)
? SELECT to_char(d, 'YYYY-MM-DD HH24 TZ OF'), to_char(ts, 'TZ OF'), date_trunc('month', d)::text, date_part('epoch', d::timestamptz)::bigint, date_bin('1 day', at, '2030-01-01')::text FROM t
? SELECT (d + time '10:00')::text, (at - d)::text, (at - ts)::text, (at, interval '1 day') OVERLAPS (d, d + 2), timestamptz(d)::text, date(at)::text, text(at) FROM t
? SELECT at::varchar(12), at::name, at::char(30), at::timestamp(0)::text, at::timestamptz(0)::text, w::timestamptz(0)::text, w::time FROM t
? SELECT f::text, r::text, f::numeric, r::numeric, to_jsonb(f), json_build_object(f, r), f || '', iv::text, to_jsonb(iv), b::text, md5(b::text), (f, iv, b)::text FROM t
? SELECT jsonb_build_array(ROW(at, d), ARRAY[iv]), row_to_json(ROW(at, iv))::text, json_build_object(at, d)::text, (j #>> '{}')::timestamptz::text FROM t
? SELECT make_timestamptz(2030, 3, 10, 2, 30, 0)::text, to_timestamp(0)::text, to_timestamp(w, 'YYYY-MM-DD HH24:MI')::text, (at AT TIME ZONE 'EST')::text, (w::timestamp AT TIME ZONE 'msk')::text FROM t
? SELECT ip::text, ip::varchar, ip::name, ips::text, c::text, quote_literal(c), quote_literal(ips), ch::text, bt::text, mac::text, o::text, tv::text, m::text, tz::text FROM t
? SELECT to_json(ip), to_json(c), to_json(o), to_json(m), to_json(tz), to_json(x), to_json(bt), to_json(ch), jsonb_build_object('a', ip) FROM t
? SELECT concat_ws(',', ip, x), array_to_string(ARRAY[ip], ','), ROW(ip, c)::text, string_agg(ip::text, ',') OVER (), ARRAY[ip]::varchar[] FROM t

-- The text of a type that is not modelled, however it is wrapped.
! extra_float_digits ? SELECT pt::text FROM t
! extra_float_digits ? SELECT to_json(pt) FROM t
! extra_float_digits ? SELECT array_agg(pt)::text FROM t
? SELECT dr::text FROM t
? SELECT to_json(dr) FROM t
? SELECT array_agg(dr)::text FROM t
! DateStyle ? SELECT array_agg(ROW(dr))::text FROM t
! DateStyle ? SELECT coalesce(ROW(dr), ROW(dr))::text FROM t
! DateStyle ? SELECT (SELECT ROW(id, dr) FROM t)::text
! the text of type ? SELECT (CASE WHEN id = 1 THEN t END)::text FROM t
! DateStyle ? SELECT r::text FROM (SELECT ROW(dr) r FROM t UNION ALL SELECT ROW(dr) FROM t) u
! DateStyle ? SELECT (lag(ROW(dr), 0) OVER ())::text FROM t

-- Functions and domains.
CREATE FUNCTION viatext(t timestamptz) RETURNS text LANGUAGE plpgsql AS $$ DECLARE s text; d date; BEGIN s := t; d := s; RETURN d || s; END $$
CREATE FUNCTION res(t timestamptz) RETURNS date LANGUAGE sql SET timezone = 'Asia/Tokyo' AS $$ SELECT t + interval '10 hours' $$
CREATE FUNCTION arg(d date DEFAULT '2030-01-01', t timestamptz DEFAULT date '2030-01-01') RETURNS text LANGUAGE sql SET timezone = 'Asia/Tokyo' AS $$ SELECT t::text $$
CREATE FUNCTION several(t timestamptz) RETURNS SETOF text LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS $$ BEGIN RETURN QUERY SELECT t::text; END $$
CREATE FUNCTION hour_of(t timestamptz) RETURNS int LANGUAGE plpgsql SET timezone FROM CURRENT AS $$ BEGIN RETURN extract(hour FROM t); END $$
? SELECT viatext(at), res(at)::text, arg(), arg(d, ts), several(at), hour_of(at) FROM t
CREATE DOMAIN day AS date CHECK (VALUE::text <> '10/03/2030')
? SELECT d::day FROM t

-- No name that a subscriber chooses reads a custom setting.
fix app.region
CREATE FUNCTION tenant() RETURNS text LANGUAGE sql BEGIN ATOMIC SELECT current_setting('app.region'); END
? SELECT tenant()
CREATE FUNCTION any_setting(n text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE k text := n; BEGIN RETURN current_setting(k); END $$
! app.region ? SELECT any_setting('app.region')
! app.region ? SELECT any_setting('app.region'::varchar)
! current_setting ? SELECT any_setting('app.' || 'region')
! setting ? SELECT any_setting(v) FROM (SELECT 'app.region' v) x
! setting ? SELECT current_setting(v) FROM (VALUES ('app.region')) x (v)
