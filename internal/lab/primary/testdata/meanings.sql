-- Each archive meanings-RELEASE.zip is the directory that `fanlight primary` of that release left after psql ran this script.
-- For meanings-relabelled.zip, ea833c5 then opened the one of 5b3f869, and ran ALTER TABLE teams ADD later int and CHECKPOINT.
-- Errors were ignored: ea833c5 refuses some of these migrations.
CREATE DOMAIN email AS text CHECK (VALUE LIKE '%@%');
CREATE DOMAIN vote AS boolean CHECK ((VALUE OR false) IS NOT NULL);
CREATE FUNCTION tenant() RETURNS email LANGUAGE sql STABLE AS $$ select 'acme' $$;

-- Parentheses.
CREATE TABLE posts (id int PRIMARY KEY, hidden boolean, deleted boolean);
INSERT INTO posts VALUES (1, false, false), (2, true, false);
CREATE POLICY shown ON posts FOR SELECT USING ((hidden OR deleted) IN (false));
CREATE VIEW shown AS SELECT id FROM posts WHERE (hidden OR deleted) IN (false);
CREATE TABLE checked (a boolean, b boolean, CONSTRAINT neither CHECK ((a OR b) IN (false)));
CREATE TABLE indexed (n int, a boolean, b boolean);
CREATE UNIQUE INDEX once ON indexed (n) WHERE (a OR b) IN (false);
CREATE TABLE computed (a boolean, b boolean DEFAULT ((true OR false) IN (false)), g boolean GENERATED ALWAYS AS ((a OR b) IN (false)) STORED);

-- Names that a migration captured.
CREATE TABLE teams (id int PRIMARY KEY, name text);
CREATE TABLE members (id int, level int);
CREATE TABLE docs (team int);
INSERT INTO teams VALUES (1, 'red');
INSERT INTO members VALUES (1, 5);
INSERT INTO docs VALUES (1), (2);
CREATE VIEW roster AS SELECT * FROM teams JOIN members USING (id);
CREATE POLICY joined ON docs USING (EXISTS (SELECT FROM teams JOIN members USING (id) WHERE id = team));
CREATE FUNCTION is_member(team int) RETURNS boolean LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM members WHERE id = team);
ALTER TABLE members ADD team int DEFAULT 1;
ALTER TABLE teams ADD password text DEFAULT 'secret';
CREATE FUNCTION kind(n bigint) RETURNS int LANGUAGE sql IMMUTABLE AS $$ select 8 $$;
CREATE VIEW kinds AS SELECT kind(id) FROM teams;
CREATE FUNCTION kind(n int) RETURNS int LANGUAGE sql IMMUTABLE AS $$ select 4 $$;

-- Marks that were not stored.
CREATE TABLE codes (code text COLLATE ucs_basic PRIMARY KEY, fast text COLLATE pg_unicode_fast, n int, team int);
INSERT INTO codes VALUES ('é', 'ß', 1, 1);
ALTER TABLE codes ADD CONSTRAINT small CHECK (n < 9) NOT VALID;
ALTER TABLE codes ADD CONSTRAINT known FOREIGN KEY (team) REFERENCES teams NOT VALID;
CREATE ROLE staff;
CREATE ROLE intern IN ROLE staff NOINHERIT;
CREATE TABLE salaries (n int);
GRANT SELECT ON salaries TO staff;

-- A refused function in a generated column.
CREATE FUNCTION shout(word text) RETURNS text LANGUAGE sql IMMUTABLE RETURN word || '!';
CREATE TABLE words (word text, loud text GENERATED ALWAYS AS (shout(word)) STORED);
INSERT INTO words VALUES ('a');

-- These can mean only one thing.
CREATE FUNCTION me() RETURNS bigint LANGUAGE sql STABLE AS $$ SELECT 1::bigint FROM teams $$;
CREATE TABLE jobs (id serial PRIMARY KEY, owner int, ended date, price int DEFAULT 2 * 3 + 1 CHECK (price > 0 OR ended IS NULL));
INSERT INTO jobs (owner) VALUES (1), (2);
CREATE POLICY own ON jobs USING (owner = me() AND ended IS NULL AND EXISTS (SELECT FROM members m JOIN teams ON teams.id = m.id WHERE m.id = owner));
CREATE VIEW open_jobs AS SELECT * FROM jobs WHERE ended IS NULL AND price BETWEEN 1 AND 9 ORDER BY id;

GRANT SELECT ON posts, docs, teams, members, jobs TO anon;
ALTER TABLE posts ENABLE ROW LEVEL SECURITY;
ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
