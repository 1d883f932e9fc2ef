-- What a new database holds. Every stored catalog starts as a copy of this one.

CREATE ROLE anon;
CREATE ROLE authenticated;
CREATE SCHEMA auth;
GRANT USAGE ON SCHEMA auth TO anon, authenticated;
CREATE FUNCTION auth.jwt() RETURNS jsonb LANGUAGE sql STABLE
  AS $$ SELECT nullif(current_setting('request.jwt.claims', true), '')::jsonb $$;
CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE
  AS $$ SELECT (auth.jwt() ->> 'sub')::uuid $$;
CREATE FUNCTION auth.role() RETURNS text LANGUAGE sql STABLE
  AS $$ SELECT auth.jwt() ->> 'role' $$;

-- The engine's objects, as `fanlight setup` makes them on PostgreSQL.
CREATE ROLE fanlight LOGIN REPLICATION BYPASSRLS CONNECTION LIMIT 8;
CREATE SCHEMA fanlight;
CREATE TABLE fanlight.catalog (id int PRIMARY KEY, document text NOT NULL);
CREATE TABLE fanlight.control (
  id int PRIMARY KEY, version bigint NOT NULL, term bigint NOT NULL, beat bigint NOT NULL, document text NOT NULL);
GRANT USAGE ON SCHEMA fanlight TO fanlight;
GRANT SELECT ON fanlight.catalog TO fanlight;
GRANT SELECT, UPDATE ON fanlight.control TO fanlight;

-- Stored, and never published.
CREATE SCHEMA pg_catalog;
GRANT USAGE ON SCHEMA pg_catalog TO PUBLIC;
CREATE TABLE pg_catalog.pg_authid (rolname text PRIMARY KEY, rolpassword text NOT NULL);

-- Computed when they are read.
CREATE TABLE pg_catalog.pg_replication_slots (
  slot_name name, plugin name, slot_type text, database name, temporary boolean, active boolean, active_pid int,
  restart_lsn text, confirmed_flush_lsn text, wal_status text);
CREATE TABLE pg_catalog.pg_stat_activity (datname name, pid int, usename name, application_name text, backend_type text);
CREATE TABLE pg_catalog.pg_roles (
  rolname name, rolsuper boolean, rolcanlogin boolean, rolreplication boolean, rolbypassrls boolean);
CREATE TABLE pg_catalog.pg_tables (schemaname name, tablename name, tableowner name, rowsecurity boolean);
CREATE TABLE pg_catalog.pg_class (oid bigint, relname name, relkind text);
GRANT SELECT ON pg_catalog.pg_replication_slots, pg_catalog.pg_stat_activity, pg_catalog.pg_roles, pg_catalog.pg_tables, pg_catalog.pg_class TO PUBLIC;
