-- An owner can give up its own privileges.
CREATE TABLE sealed (id int); INSERT INTO sealed VALUES (1); ALTER TABLE sealed OWNER TO authenticated
? SELECT * FROM sealed
REVOKE SELECT ON sealed FROM authenticated
? SELECT * FROM sealed
GRANT pg_read_all_data TO authenticated
? SELECT * FROM sealed
REVOKE pg_read_all_data FROM authenticated
? SELECT * FROM sealed

-- A stored column keeps its values when the function that made them is replaced.
CREATE FUNCTION slug(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN lower($1)
CREATE TABLE posts (title text PRIMARY KEY, slug text GENERATED ALWAYS AS (slug(title)) STORED); INSERT INTO posts VALUES ('Hello')
CREATE OR REPLACE FUNCTION slug(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN upper($1)
!17 generated column slug ? SELECT slug FROM posts
? SELECT title FROM posts

-- Partitions and children are read under the parent's policies.
CREATE TABLE events (yr int, who text) PARTITION BY LIST (yr); CREATE TABLE events_30 PARTITION OF events FOR VALUES IN (2030); INSERT INTO events VALUES (2030, 'ann'), (2030, 'bob')
ALTER TABLE events ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON events USING (who = auth.jwt() ->> 'sub')
? SELECT * FROM events
? SELECT * FROM events_30
? SELECT * FROM ONLY events
CREATE UNLOGGED TABLE events_31 PARTITION OF events FOR VALUES IN (2031)
! unlogged ? SELECT * FROM events
CREATE TABLE base (n int PRIMARY KEY, twice int GENERATED ALWAYS AS (n * 2) STORED); CREATE TABLE heir (n int PRIMARY KEY, twice int GENERATED ALWAYS AS (n * 3) STORED); INSERT INTO heir VALUES (1)
DO $$ BEGIN ALTER TABLE heir INHERIT base; EXCEPTION WHEN datatype_mismatch THEN CREATE TABLE plain (n int PRIMARY KEY, twice int); ALTER TABLE base RENAME TO unused; ALTER TABLE plain RENAME TO base; ALTER TABLE heir INHERIT base; END $$
!17 heir ? SELECT * FROM base

-- A prepared transaction acts when it is committed.
CREATE TABLE ledger (id int PRIMARY KEY DEFERRABLE); INSERT INTO ledger VALUES (1), (2)
BEGIN; UPDATE ledger SET id = id + 1; SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE ledger ENABLE ROW LEVEL SECURITY; CREATE POLICY high ON ledger USING (id > 2); PREPARE TRANSACTION 'later'
COMMIT PREPARED 'later'
? SELECT * FROM ledger

-- How Prisma and Rails start again.
DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE ledger (id int); INSERT INTO ledger VALUES (7)
? SELECT * FROM ledger
? SELECT * FROM public.ledger
GRANT USAGE ON SCHEMA public TO PUBLIC
? SELECT * FROM ledger
-- A table that inherits by two paths has its rows once.
CREATE TABLE assets (cost int); CREATE TABLE vans () INHERITS (assets); CREATE TABLE vehicles () INHERITS (assets); ALTER TABLE vans INHERIT vehicles; INSERT INTO vans VALUES (100)
? SELECT count(*), sum(cost) FROM assets
