-- A cast keeps a nondeterministic collation, and PostgreSQL writes one into each policy on a varchar.
CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false)
CREATE TABLE people (id int PRIMARY KEY, name varchar(20) COLLATE any_case); INSERT INTO people VALUES (1, 'Ann'), (2, 'bob')
? SELECT * FROM people WHERE name IS NOT NULL
! any_case ? SELECT id FROM people WHERE name = 'ann'
! any_case ? SELECT id FROM people WHERE name::text = 'ann'
! any_case ? SELECT id FROM people WHERE concat(name) = 'ann'
! any_case ? SELECT id FROM people WHERE name || '' = 'ann'
CREATE FUNCTION kind(anyelement) RETURNS text LANGUAGE sql AS $$ SELECT 'other' $$; CREATE FUNCTION kind(varchar) RETURNS text RETURN 'varchar'
! any_case ? SELECT kind(name) FROM people
CREATE TYPE person AS (id int, name varchar(20)); CREATE FUNCTION everyone() RETURNS SETOF person LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN QUERY TABLE people; END $$
! nondeterministic ? SELECT * FROM everyone()
CREATE DOMAIN handle AS text COLLATE any_case
! any_case ? SELECT 'Ann'::handle = 'ann'
ALTER TABLE people ENABLE ROW LEVEL SECURITY; CREATE POLICY others ON people USING (name <> auth.jwt() ->> 'sub')
! any_case ? SELECT id FROM people
CREATE COLLATION public."POSIX" FROM any_case; CREATE VIEW same AS SELECT 'A' = 'a' COLLATE public."POSIX" AS same
! POSIX ? SELECT * FROM same

-- A collation comes with a domain, and passes from a function's arguments to its variables and result.
CREATE DOMAIN english AS text COLLATE "en-x-icu"; CREATE TABLE words (word english, raw text); INSERT INTO words VALUES ('a', 'a'), ('B', 'B')
CREATE FUNCTION same(word text) RETURNS text LANGUAGE sql AS $$ SELECT word $$
CREATE FUNCTION ordered(word text) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE low text := 'a'; BEGIN RETURN low < 'B'; END $$
? SELECT min(word), min(raw), min(raw::english), min(same(word)), min(same(raw)), bool_and(ordered(word)), bool_and(ordered(raw)) FROM words
