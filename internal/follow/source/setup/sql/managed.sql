-- Whether the server has a role that a managed service makes. No such service lets its customers edit the word lists that PostgreSQL comes with.
CREATE OR REPLACE FUNCTION fanlight.is_managed() RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM pg_roles WHERE rolname = ANY ('{
    rds_superuser, cloudsqlsuperuser, alloydbsuperuser, azure_pg_admin, supabase_admin, neon_superuser, databricks_superuser, pscale_superuser,
    avnadmin, doadmin, akmadmin, vultradmin, upadmin, tsdbadmin, heroku_admin, crunchy_superuser, snowflake_admin, edb_admin, insta_admin,
    ibm-cloud-base-user, oci_admin_role, pg_rds_superuser, pg_tencentdb_superuser, mdb_admin, _rdb_superadmin}'::name[]));

-- The searches whose files fanlight.listed_words may not read, for those who do not call it. It is NULL if there are none,
-- on a managed service, and while the setup's login is not known.
CREATE OR REPLACE FUNCTION fanlight.unread_searches() RETURNS jsonb LANGUAGE sql STABLE
  RETURN CASE WHEN NOT (has_function_privilege(fanlight.publisher(), 'pg_read_file(text)', 'EXECUTE') AND has_function_privilege(fanlight.publisher(), 'pg_config()', 'EXECUTE'))
    AND NOT fanlight.is_managed() THEN '{"english": true, "unaccent": true}'::jsonb END;
