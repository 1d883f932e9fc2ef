-- Types that Fanlight does not know.
CREATE TYPE address AS (street text, city text); CREATE EXTENSION hstore
CREATE TABLE hosts (id int PRIMARY KEY, ip inet, net cidr, at address, tags hstore, ips inet[], flag "char", price money, bits bit(3))
INSERT INTO hosts VALUES (1, '10.0.0.1', '10.0.0.1', (NULL, NULL), 'a=>1', '{10.0.0.1}', 'x', 1, B'101'), (2, '::1', '::/0', ('x', NULL), '', '{}', '', 2, B'000'), (3, '10.0.0.1/8', NULL, NULL, NULL, NULL, NULL, NULL, NULL)
? SELECT * FROM hosts
? SELECT ip::text, ip::varchar, net::text, at::text, tags::text, ips::text, flag::text, price::text, bits::text FROM hosts
? SELECT id FROM hosts WHERE ip IS NULL OR tags IS NULL
? SELECT (at).street, (at).city FROM hosts
CREATE TYPE parcel AS (gone int, note text COLLATE "C", size numeric(4,1), dest address, days daterange, codes int[]); CREATE TABLE parcels (id int PRIMARY KEY, p parcel)
INSERT INTO parcels VALUES (1, (0, 'a "b", c\)', 1.5, ('x y', ''), '[2030-01-01,)', '{1,2}')), (2, (0, 'a]', NULL, NULL, 'empty', '{}')), (3, NULL)
ALTER TYPE parcel DROP ATTRIBUTE gone; ALTER TYPE parcel RENAME ATTRIBUTE note TO label
? SELECT (p).label, (p).size + 1, ((p).dest).street, ((p).dest).city, lower((p).days), (p).codes[2] FROM parcels
? SELECT id, f.*, f IS NULL FROM hosts LEFT JOIN LATERAL (SELECT (hosts.at).*) f ON true
? SELECT (p).* FROM parcels
CREATE VIEW labels AS SELECT (p).label FROM parcels
! field ? SELECT * FROM labels
! address ? SELECT id FROM hosts WHERE at IS NULL
! address ? SELECT id FROM hosts WHERE at IS NOT NULL
? SELECT to_json(ip), json_build_object('net', net), concat(ip) FROM hosts
! hstore ? SELECT tags || 'b=>2' FROM hosts
! address ? SELECT to_json(at) FROM hosts
? SELECT to_json(tags) FROM hosts
! inet ? SELECT to_json(ips) FROM hosts
! address ? SELECT json_agg(h) FROM (SELECT id, at FROM hosts) h

-- Rows that are equal and not the same, in a table without a key.
CREATE EXTENSION citext; CREATE TABLE twins (n numeric, name citext, doc json); INSERT INTO twins VALUES (1.0, 'a', '{}'), (1.00, 'A', '{}')
DELETE FROM twins WHERE name::text = 'A'
? SELECT * FROM twins
CREATE TABLE logins (name citext PRIMARY KEY); INSERT INTO logins VALUES ('ann')
UPDATE logins SET name = 'ANN'
? SELECT * FROM logins WHERE name = 'Ann'

-- Enums, as Prisma migrates them.
CREATE TYPE "Role" AS ENUM ('USER', 'ADMIN'); CREATE TABLE "User" (id int PRIMARY KEY, role "Role"); INSERT INTO "User" VALUES (1, 'USER'), (2, 'ADMIN')
ALTER TYPE "Role" ADD VALUE 'GUEST' BEFORE 'USER'
CREATE TYPE "Role_new" AS ENUM ('ADMIN', 'USER'); ALTER TABLE "User" ALTER role TYPE "Role_new" USING role::text::"Role_new"; ALTER TYPE "Role" RENAME TO "Role_old"; ALTER TYPE "Role_new" RENAME TO "Role"; DROP TYPE "Role_old"
? SELECT id, role::text FROM "User" WHERE role > CAST('ADMIN'::text AS "public"."Role")

-- ltree and hstore, in a schema of their own.
CREATE SCHEMA kit; GRANT USAGE ON SCHEMA kit TO authenticated; CREATE EXTENSION ltree SCHEMA kit
CREATE TABLE units (path kit.ltree PRIMARY KEY, others kit.ltree[], spot point); INSERT INTO units VALUES ('a', '{a.b}', '(1,2.5)'), ('a.b', '{}', '(0,0)'), ('a.é', NULL, NULL), ('a_b', NULL, NULL), ('ab.c', NULL, '(3,4)')
CREATE FUNCTION mine() RETURNS kit.ltree LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT path FROM units ORDER BY path LIMIT 1'
CREATE VIEW below AS SELECT path, kit.nlevel(path), kit.subpath(path, -1), path OPERATOR(kit.||) 'x'::text AS child FROM units WHERE path OPERATOR(kit.<@) mine()
? SELECT * FROM below
? SELECT json_agg(u ORDER BY path DESC), count(DISTINCT path) FROM units u
? SELECT path FROM units WHERE path = 'a'
? SELECT path::text, path OPERATOR(kit.=) ANY (others), path OPERATOR(kit.>) 'a.b' FROM units
? SELECT 'a..b'::kit.ltree
! lquery ? SELECT path OPERATOR(kit.~) 'a.*' FROM units
? SELECT id, tags -> 'a', tags ? 'a', tags @> 'a=>1', tags::json, tags::jsonb, hstore_to_json(tags), to_jsonb(ARRAY[tags]) FROM hosts
? SELECT id FROM hosts WHERE '1=>x, 3=>NULL'::hstore ? id::text
! hstore ? SELECT DISTINCT tags FROM hosts
? SELECT spot <-> point(0.1, 7), point(1, 2) FROM units
? SELECT price::numeric::text, pg_size_pretty(id * 10000::bigint), pg_size_pretty(sum(id::bigint) OVER ()) FROM hosts
UPDATE hosts SET price = -1234567.89 WHERE id = 1
? SELECT price::numeric FROM hosts
ALTER EXTENSION hstore DROP CAST (hstore AS json); DROP CAST (hstore AS json)
! hstore ? SELECT to_json(tags) FROM hosts
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET extra_float_digits = 0', current_database()); END $$; DROP TABLE units CASCADE
! extra_float_digits ? SELECT point(id, 0.1)::text FROM hosts
