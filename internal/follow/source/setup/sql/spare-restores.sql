-- The setup completes a schema that a restore has left without the control table's key or guard, or without the publications. One that goes on would then fail to make them.
DO $$
BEGIN
  IF to_regnamespace('fanlight') IS NOT NULL AND current_setting('fanlight.upgrading') = 'f'
    AND ((SELECT count(*) < 2 FROM pg_publication WHERE pubname IN ('fanlight', 'fanlight_by_index'))
      OR to_regclass('fanlight.control_pkey') IS NULL OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass('fanlight.control') AND tgname = 'guard'))
    AND EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid() AND (application_name = 'pg_restore'
      OR pg_has_role(usesysid, current_user, 'MEMBER') AND coalesce(state = 'active' OR state_change > now() - interval '30 s', true)
        AND (application_name = 'psql' OR pid IN (SELECT pid FROM pg_stat_progress_copy)
          OR query ~ '^(CREATE|ALTER|DROP|COMMENT ON|COPY|SET default_table|SELECT pg_catalog[.]setval).*;$'))) THEN
    RAISE object_in_use USING MESSAGE = 'a restore has yet to complete the schema fanlight: try again when it has ended, and no psql has been at work for 30 s';
  END IF;
END $$;
