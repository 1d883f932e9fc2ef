-- A call that is there only to raise an error guards the rows after it.
CREATE TABLE secrets (id int PRIMARY KEY); INSERT INTO secrets VALUES (1), (2); ALTER TABLE secrets ENABLE ROW LEVEL SECURITY
CREATE TABLE admins (name text PRIMARY KEY)
CREATE FUNCTION require_admin() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF NOT EXISTS (SELECT FROM admins WHERE name = auth.jwt() ->> 'sub') THEN RAISE insufficient_privilege; END IF; END $$
CREATE FUNCTION admin_name() RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM require_admin(); RETURN auth.jwt() ->> 'sub'; END $$
CREATE FUNCTION performed() RETURNS SETOF int LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN PERFORM require_admin(); RETURN QUERY SELECT id FROM secrets; END $$
CREATE FUNCTION declared() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$ DECLARE who text := admin_name(); BEGIN RETURN (SELECT count(*) FROM secrets); END $$
CREATE FUNCTION assigned() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE who text; BEGIN who := admin_name(); RETURN true; END $$
CREATE FUNCTION selected() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE who text; BEGIN SELECT admin_name() INTO who; RETURN true; END $$
CREATE FUNCTION each_row() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN PERFORM admin_name() FROM secrets; RETURN true; END $$
CREATE FUNCTION joined() RETURNS SETOF int LANGUAGE sql SECURITY DEFINER AS $$ SELECT id FROM admin_name(), secrets $$
CREATE FUNCTION nested() RETURNS SETOF int LANGUAGE sql SECURITY DEFINER AS $$ WITH guard AS (SELECT require_admin()) SELECT id FROM guard, secrets $$
CREATE FUNCTION ignoring(who text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN true; END $$
CREATE POLICY guarded ON secrets USING (assigned())
? SELECT * FROM performed()
? SELECT declared()
? SELECT id FROM secrets
? SELECT selected()
? SELECT each_row()
? SELECT * FROM joined()
? SELECT * FROM nested()
? SELECT ignoring(admin_name())
INSERT INTO admins VALUES ('ann')
? SELECT * FROM performed()
? SELECT declared(), selected(), each_row(), require_admin(), ignoring(admin_name())
? SELECT id FROM secrets
? SELECT * FROM joined()
? SELECT * FROM nested()

-- So does a privilege that a statement needs.
CREATE TABLE locked (id int); REVOKE SELECT ON locked FROM authenticated
CREATE FUNCTION count_locked() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM locked $$
CREATE FUNCTION privileged() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN PERFORM count_locked(); RETURN true; END $$
? SELECT privileged()

-- In PL/pgSQL a name that is both a variable and a column is an error, and not a condition that always holds.
CREATE FUNCTION is_admin(name text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN EXISTS (SELECT FROM admins a WHERE a.name = name); END $$
? SELECT is_admin('bob')
CREATE OR REPLACE FUNCTION is_admin(name text) RETURNS boolean LANGUAGE plpgsql AS $$ #variable_conflict use_column BEGIN RETURN EXISTS (SELECT FROM admins WHERE name = is_admin.name); END $$
? SELECT is_admin('bob'), is_admin('ann')

-- row_security = off holds in the functions that a function calls.
CREATE FUNCTION inner_count() RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) FROM secrets $$
CREATE FUNCTION outer_count() RETURNS bigint LANGUAGE sql SET row_security = off AS $$ SELECT inner_count() $$
? SELECT outer_count()
