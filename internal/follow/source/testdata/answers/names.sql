-- citext ignores case only where its operators are on the search path.
CREATE SCHEMA extensions; GRANT USAGE ON SCHEMA extensions TO PUBLIC; CREATE EXTENSION citext SCHEMA extensions
CREATE TABLE invites (email extensions.citext PRIMARY KEY); INSERT INTO invites VALUES ('Ann')
CREATE FUNCTION strictly(who extensions.citext) RETURNS boolean LANGUAGE sql SET search_path = '' AS $$ SELECT EXISTS (SELECT FROM public.invites WHERE email = who) $$
CREATE FUNCTION loosely(who extensions.citext) RETURNS boolean LANGUAGE sql SET search_path = public, extensions AS $$ SELECT EXISTS (SELECT FROM invites WHERE email = who) $$
SET search_path = public, extensions; CREATE VIEW matches AS SELECT email = 'ann' AS equal, email IN ('ann', 'x') AS listed, email LIKE 'a%' AS alike, email IS DISTINCT FROM 'ann' AS other FROM invites
CREATE VIEW exact AS SELECT email = 'ann' AS equal, email IN ('ann', 'x') AS listed, email IS DISTINCT FROM 'ann' AS other FROM invites
? SELECT strictly('ann'), strictly('Ann'), loosely('ann')
? SELECT * FROM matches
? SELECT * FROM exact

-- An API may add that schema to the path, so what would then mean something else is refused.
! ALTER ROLE "authenticated" SET search_path = "$user", "public", "extensions" ? SELECT email = 'ann' FROM invites
! extension citext ? SELECT email IN ('ann', 'x') FROM invites
! extension citext ? SELECT email IN (SELECT email FROM invites) FROM invites
! extension citext ? SELECT email LIKE 'a%' FROM invites
! extension citext ? SELECT email ~ 'a' FROM invites
! extension citext ? SELECT email = ANY ('{ann}') FROM invites
! extension citext ? SELECT email BETWEEN 'a' AND 'b' FROM invites
! extension citext ? SELECT (1, email) < (1, 'b') FROM invites
! extension citext ? SELECT email IS DISTINCT FROM 'ann' FROM invites
! extension citext ? SELECT CASE email WHEN 'ann' THEN 1 END FROM invites
! extension citext ? SELECT nullif(email, 'ann') FROM invites
! extension citext ? SELECT FROM invites a JOIN invites b USING (email)
! extension citext ? SELECT regexp_replace(email, 'a', 'x') FROM invites
! extension citext ? SELECT strpos(email, 'a') FROM invites
! extension citext ? SELECT max(email) FROM invites
! extension citext ? SELECT min(email) OVER () FROM invites
CREATE FUNCTION inherits(who extensions.citext) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN EXISTS (SELECT FROM public.invites WHERE email = who); END $$
CREATE FUNCTION passes_on(who extensions.citext) RETURNS boolean LANGUAGE sql SET search_path = public AS 'SELECT inherits(who)'
CREATE VIEW invited AS SELECT inherits('ann')
! extension citext ? SELECT inherits('ann')
! extension citext ? TABLE invited
! extension citext ? SELECT passes_on('ann'), email = email FROM invites
? SELECT passes_on('ann')
? SELECT email OPERATOR(extensions.=) 'ann', email OPERATOR(pg_catalog.=) 'ann', email::text = 'ann', email = text 'ann', pg_catalog.strpos(email, 'a'), lower(email), email || 'a' FROM invites GROUP BY email ORDER BY email
REVOKE USAGE ON SCHEMA extensions FROM PUBLIC
? SELECT email = 'ann', email IN ('ann', 'x'), email LIKE 'a%', email ~ 'a', email = ANY ('{ann}'), nullif(email, 'ann'), regexp_replace(email, 'a', 'x') FROM invites
GRANT USAGE ON SCHEMA extensions TO PUBLIC

-- The database's own settings.
CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO PUBLIC; CREATE TABLE app.admins (name text); CREATE TABLE admins (name text); INSERT INTO admins VALUES ('ann')
CREATE FUNCTION is_admin() RETURNS boolean LANGUAGE sql AS $$ SELECT EXISTS (SELECT FROM admins WHERE name = auth.jwt() ->> 'sub') $$
CREATE VIEW status AS SELECT is_admin(); CREATE FUNCTION in_app() RETURNS boolean LANGUAGE sql SET search_path = app AS $$ SELECT * FROM public.status $$
? SELECT is_admin(), in_app()
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET search_path = app, public, extensions', current_database()); END $$
? SELECT is_admin(), (SELECT count(*) FROM admins), (SELECT email = 'ann' FROM invites), * FROM status
DO $$ BEGIN EXECUTE format('ALTER DATABASE %1$I RESET ALL; ALTER DATABASE %1$I SET app.Locked = on; ALTER DATABASE %1$I SET app.tenant = ''''; ALTER DATABASE %1$I SET request.jwt.claims = ''{}''', current_database()); END $$
! app.locked ? SELECT current_setting('app.locked', true) IS DISTINCT FROM 'on'
? SELECT auth.jwt() ->> 'sub', is_admin()

-- The application's own functions, operators and casts.
CREATE TABLE tags (name varchar(10)); INSERT INTO tags VALUES ('Ann')
CREATE FUNCTION upper(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$; CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$
? SELECT upper(name), upper(name::text), upper('x'), lower(name), lower(name::text), public.lower(name) FROM tags
CREATE FUNCTION alike(varchar, varchar) RETURNS boolean LANGUAGE sql AS $$ SELECT $1::text ILIKE $2::text $$; CREATE OPERATOR = (FUNCTION = alike, LEFTARG = varchar, RIGHTARG = varchar)
? SELECT name = 'ann' FROM tags
? SELECT name IN ('ann', 'x') FROM tags
? SELECT name::text = 'ann', 1 = 1 FROM tags
CREATE FUNCTION never(int, int) RETURNS boolean LANGUAGE sql RETURN false; CREATE OPERATOR app.< (FUNCTION = never, LEFTARG = int, RIGHTARG = int)
ALTER TABLE tags ENABLE ROW LEVEL SECURITY; CREATE POLICY odd ON tags USING (1 OPERATOR(app.<) 2)
? SELECT * FROM tags
? SELECT 1 < 2
CREATE TYPE level AS ENUM ('low'); CREATE FUNCTION caption(level) RETURNS text LANGUAGE sql RETURN 'Low'; CREATE CAST (level AS text) WITH FUNCTION caption(level)
? SELECT 'low'::level::text
CREATE CAST (varchar AS level) WITH INOUT AS IMPLICIT
? SELECT 'low'::varchar::level
CREATE FUNCTION concat(VARIADIC text[]) RETURNS text LANGUAGE sql RETURN 'mine'
? SELECT public.concat('a', 'b')
? SELECT concat('a'::text, 'b'::text)
? SELECT pg_catalog.concat('a', 'b')
