-- Every role may use this schema. For one named fanlight, "$user" in the search path has come to mean it, also in its SECURITY DEFINER functions.
-- Its new tables would land there, and Fanlight's views would hide its own. So that entry leaves the database's path, if it
-- meant nothing to anyone before.
DO $$
DECLARE
  namesake oid := to_regrole('fanlight');
  here oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  entry CONSTANT text := '(^|,)\s*"?\$user"?\s*(?=,|$)';
  paths jsonb;
  given text;
  mend text := format('ALTER DATABASE %I SET search_path', current_database());
  strangers text;
BEGIN
  IF has_schema_privilege(namesake, 'fanlight', 'USAGE') IS NOT TRUE THEN
    RETURN;
  END IF;
  -- Other roles' settings may be in another database's encoding.
  SELECT jsonb_object_agg(setrole, substr(setting, 13) ORDER BY setdatabase) INTO paths FROM pg_db_role_setting, unnest(setconfig) setting
  WHERE starts_with(setting, 'search_path=') AND setdatabase IN (0, here) AND setrole IN (0, namesake);
  given := paths ->> '0';
  -- The server's path stays unknown if the login or its connection has another.
  SET LOCAL search_path TO DEFAULT;
  SELECT coalesce(given, setting) INTO given FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'search_path'
    AND (given IS NOT NULL OR source OPERATOR(pg_catalog.=) ANY ('{default,configuration file,command line}'));
  SET LOCAL search_path = pg_catalog, pg_temp;
  IF paths ->> concat(namesake) ~ entry THEN
    RAISE duplicate_schema USING MESSAGE = 'the search path of the role fanlight would lead into Fanlight''s schema: take "$user" out of it with ALTER ROLE';
  ELSIF given !~ entry THEN
    RETURN;
  END IF;
  strangers := (
-- include strangers
  );
  IF strangers IS NOT NULL THEN
    RAISE dependent_objects_still_exist USING MESSAGE = format(
      'the search path of the role fanlight has put objects into Fanlight''s schema: move them with ALTER … SET SCHEMA: %s', strangers);
  ELSIF given IS NULL OR NOT pg_has_role((SELECT datdba FROM pg_database WHERE oid = here), 'USAGE')
    OR EXISTS (SELECT FROM pg_namespace JOIN pg_roles ON rolname = nspname WHERE nspname <> 'fanlight') THEN
    RAISE duplicate_schema USING MESSAGE = format(
      'for the role fanlight, "$user" in the search path would lead into Fanlight''s schema: rename that role, or run %s with a path that lacks it', mend);
  -- An open session keeps its path. The role may be the application's, whose statements would then fail.
  ELSIF EXISTS (SELECT FROM pg_stat_activity WHERE datid = here AND usesysid = namesake AND pid <> pg_backend_pid())
    AND NOT (pg_has_role(namesake, 'pg_database_owner', 'USAGE') OR pg_has_role(namesake, 'pg_read_all_data', 'USAGE') OR pg_has_role(namesake, current_user, 'USAGE')) THEN
    RAISE duplicate_schema USING MESSAGE = format(
      'in the open sessions of the role fanlight, "$user" in the search path would lead into Fanlight''s schema: end them, or run %s with a path that lacks it and restart them', mend);
  END IF;
  PERFORM set_config('search_path', btrim(regexp_replace(given, entry, '', 'g'), ', '), true);
  EXECUTE mend OPERATOR(pg_catalog.||) ' FROM CURRENT';
  SET LOCAL search_path = pg_catalog, pg_temp;
  IF EXISTS (SELECT FROM pg_stat_activity WHERE datid = here AND usesysid IS NOT NULL AND pid <> pg_backend_pid()) THEN
    RAISE WARNING 'restart the open sessions: in them, the search path of the role fanlight leads into Fanlight''s schema';
  END IF;
END $$;
