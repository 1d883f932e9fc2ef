-- For a role named fanlight, "$user" in the search path has come to mean this schema. Its new tables would land there,
-- and Fanlight's views would hide its own. So that entry, which named nothing before, leaves its path in this database.
DO $$
DECLARE
  namesake oid := to_regrole('fanlight');
  here oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  given text;
  mended text;
  mend text := format('ALTER ROLE fanlight IN DATABASE %I SET search_path', current_database());
  strangers text;
BEGIN
  -- This login's own setting hides the server's.
  SELECT CASE WHEN setrole IN (0, namesake) THEN substr(setting, 13) ELSE '"$user", public' END INTO given
  FROM pg_db_role_setting, unnest(setconfig) setting
  WHERE starts_with(setting, 'search_path=') AND setdatabase IN (0, here)
    AND setrole IN (0, namesake, (SELECT oid FROM pg_roles WHERE rolname = session_user))
  ORDER BY setrole = namesake DESC, setrole, setdatabase DESC LIMIT 1;
  given := coalesce(given, (SELECT reset_val FROM pg_settings WHERE name = 'search_path'));
  mended := btrim(regexp_replace(given, '(^|,)\s*"?\$user"?\s*(?=,|$)', '', 'g'), ', ');
  IF strpos(given, '$user') = 0 OR mended = given OR has_schema_privilege(namesake, 'fanlight', 'USAGE') IS NOT TRUE THEN
    RETURN;
  END IF;
  strangers := (
-- include strangers
  );
  IF strangers IS NOT NULL THEN
    RAISE dependent_objects_still_exist USING MESSAGE = format(
      'the search path of the role fanlight has put objects into Fanlight''s schema: move them with ALTER … SET SCHEMA: %s', strangers);
  END IF;
  PERFORM set_config('search_path', mended, true);
  EXECUTE mend OPERATOR(pg_catalog.||) ' FROM CURRENT';
  SET LOCAL search_path = pg_catalog, pg_temp;
  IF EXISTS (SELECT FROM pg_stat_activity WHERE datid = here AND usesysid = namesake AND pid <> pg_backend_pid()) THEN
    RAISE WARNING 'restart the open sessions of the role fanlight, whose search path leads into Fanlight''s schema until then';
  END IF;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE insufficient_privilege USING MESSAGE = format(
    'the search path of the role fanlight would lead into Fanlight''s schema: have that role run %s = %s', mend, coalesce(nullif(mended, ''), $e$''$e$));
END $$;
