-- The setup runs what is in the schema, and undoing it drops all of that. A dump that left out the
-- schema still has both publications.
DO $$
DECLARE
  maker record;
  found_edition int := (
-- include edition
  );
BEGIN
  SELECT rolname, rolsuper, rolcanlogin AND (rolreplication OR rolsuper) AS able, n.oid AS schema INTO maker FROM pg_namespace n JOIN pg_roles r ON r.oid = nspowner WHERE nspname = 'fanlight';
  IF NOT FOUND THEN
    IF (SELECT every(pubname = 'fanlight') FROM pg_publication WHERE pubname IN ('fanlight', 'fanlight_by_index')) THEN
      RAISE duplicate_object USING MESSAGE = 'the publication fanlight was not made by fanlight setup: rename it or drop it';
    END IF;
  ELSIF NOT EXISTS (SELECT FROM pg_proc WHERE pronamespace = maker.schema AND proname = 'mark_restart_point') THEN
    RAISE duplicate_schema USING MESSAGE = 'the schema fanlight was not made by fanlight setup: rename it or drop it';
  ELSIF maker.rolname <> current_user AND NOT (maker.rolsuper AND current_setting('is_superuser') = 'on') THEN
    RAISE insufficient_privilege USING MESSAGE = format('the schema fanlight belongs to %I: log in as that role, or have it run fanlight setup --undo first', maker.rolname)
      || CASE WHEN maker.able THEN '' ELSE format('. For that it may need ALTER ROLE %I LOGIN REPLICATION, or your service''s role for replication', maker.rolname) END;
  ELSIF found_edition > EDITION THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
      'a later release has prepared this database: to go back, stop the nodes, run that release''s fanlight setup --undo, and give this one all options again';
  END IF;
  PERFORM set_config('fanlight.upgrading', concat(found_edition < EDITION), true), set_config('fanlight.found_edition', concat(found_edition), true);
-- include check-owners
END $$;
