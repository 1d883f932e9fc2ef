-- Types that Fanlight does not know.
CREATE TYPE address AS (street text, city text); CREATE EXTENSION hstore
CREATE TABLE hosts (id int PRIMARY KEY, ip inet, net cidr, at address, tags hstore, ips inet[], flag "char", price money, bits bit(3))
INSERT INTO hosts VALUES (1, '10.0.0.1', '10.0.0.1', (NULL, NULL), 'a=>1', '{10.0.0.1}', 'x', 1, B'101'), (2, '::1', '::/0', ('x', NULL), '', '{}', '', 2, B'000'), (3, '10.0.0.1/8', NULL, NULL, NULL, NULL, NULL, NULL, NULL)
? SELECT * FROM hosts
? SELECT ip::text, ip::varchar, net::text, at::text, tags::text, ips::text, flag::text, price::text, bits::text FROM hosts
? SELECT id FROM hosts WHERE ip IS NULL OR tags IS NULL
? SELECT id FROM hosts WHERE at IS NULL
? SELECT id FROM hosts WHERE at IS NOT NULL
? SELECT to_json(ip), json_build_object('net', net), concat(ip) FROM hosts
? SELECT tags || 'b=>2' FROM hosts
? SELECT to_json(at) FROM hosts
? SELECT to_json(tags) FROM hosts
? SELECT to_json(ips) FROM hosts
? SELECT json_agg(h) FROM (SELECT id, at FROM hosts) h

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
