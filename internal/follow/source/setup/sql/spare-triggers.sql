-- The application's event triggers must not fail Fanlight's DDL. They are skipped where that is allowed,
-- so none runs as a superuser. Otherwise they get the search path that they are used to.
BEGIN
  IF EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled <> 'D') THEN
    SET LOCAL session_replication_role = replica;
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  PERFORM set_config('search_path', concat_ws(', ', 'pg_catalog', coalesce((
    SELECT option_value FROM pg_db_role_setting, pg_options_to_table(setconfig)
    WHERE option_name = 'search_path' AND setrole IN (0, (SELECT oid FROM pg_roles WHERE (rolname = current_user) IS TRUE))
      AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    ORDER BY setrole DESC, setdatabase DESC LIMIT 1), '"$user", public'), 'pg_temp'), true);
END;
