-- Every type, under settings that would change its text.
CREATE EXTENSION citext;
CREATE TYPE mood AS ENUM ('sad', 'it''s ok');
CREATE DOMAIN price AS numeric(8, 2) CHECK (VALUE >= 0);
CREATE DOMAIN tags AS text[];
CREATE TYPE pair AS (a int, b text);
CREATE TABLE things (
  id int PRIMARY KEY, b bool, s smallint, l bigint, f real, d float8, n numeric, t text, v varchar(5), c char(3),
  y bytea, u uuid, dt date, tm time(2), ts timestamp, tz timestamptz, iv interval, j json, jb jsonb, ci citext,
  m mood, p price, tg tags, ia int[], ma mood[], pa price[], pr pair, ip inet, r int4range, bx box[], tv tsvector, mo money);
INSERT INTO things VALUES
  (1, true, -32768, 9223372036854775807, 0.1, 1e-320, 1.2300, E'a\tb\\N\n\r\b\f\x0b\\', 'é漢😀', 'a',
   '\x00ff5c', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '0044-03-15 BC', '24:00', '294276-12-31 23:59:59.999999',
   '2030-01-02 03:04:05.678+05:30', '-1 year 2 mons -3 days 04:05:06.7', '{"a": 1,  "a": 2}', '{"b": [1.50, null], "a": "\u00e9"}', 'MiXed',
   'it''s ok', 1.5, '{a,"b c",NULL,""}', '[0:1][1:2]={{1,2},{3,NULL}}', '{sad}', '{1,2.5}', '(1,"x y")', '10.0.0.1/8', '[1,5)',
   '{(1,1),(0,0);(2,2),(1,1)}', 'a fat cat', 12.34);
INSERT INTO things (id, f, d, n, t, dt, ts, tz, ia) VALUES
  (2, 'NaN', '-Infinity', 'NaN', '', 'infinity', '-infinity', 'infinity', '{}'),
  (3, '-0', 0.1::float8 + 0.2, 1e100, '\N', '5874897-12-31', '4714-11-24 BC', '1883-01-01 America/New_York', NULL),
  (4, NULL, NULL, 'Infinity', '\.', NULL, NULL, NULL, NULL);
INSERT INTO things (id, pr) VALUES (5, '(,)');
DO $$ BEGIN
  EXECUTE format('ALTER DATABASE %I SET DateStyle = German', current_database());
  EXECUTE format('ALTER DATABASE %I SET TimeZone = ''Asia/Tokyo''', current_database());
  EXECUTE format('ALTER DATABASE %I SET IntervalStyle = sql_standard', current_database());
  EXECUTE format('ALTER DATABASE %I SET extra_float_digits = -3', current_database());
  EXECUTE format('ALTER DATABASE %I SET bytea_output = escape', current_database());
END $$;
-- step
UPDATE things SET id = id + 10;
-- step
ALTER TABLE things ADD since timestamptz DEFAULT '2030-02-01 10:00', ADD ratio float8 DEFAULT 0.1234567890123456,
  ADD span interval DEFAULT '-1 day +2 hours', ADD list text[] DEFAULT '{x,"y z"}';
-- step resends
ALTER TABLE things ALTER s TYPE int;
-- step resends
ALTER TYPE pair ADD ATTRIBUTE c int;
-- step
ALTER TYPE mood ADD VALUE 'glad' BEFORE 'sad';
-- step resends
ALTER TYPE mood RENAME VALUE 'sad' TO 'low';
