-- Nodes run this in each new session, before they use the schema. While there is none, others may make one of that name.
DO $$
DECLARE
  stranger name := (SELECT rolname FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = 'fanlight' AND NOT (
    rolreplication OR pg_has_role(r.oid, 'MEMBER') AND current_setting('is_superuser') = 'off'
    OR pg_has_role(r.oid, (SELECT datdba FROM pg_database WHERE datname = current_database()), 'MEMBER')));
BEGIN
  IF stranger IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'the schema fanlight belongs to %1$I, who could not have run the setup: drop the schema, or if it is Fanlight''s, run ALTER ROLE %1$I REPLICATION', stranger);
  END IF;
-- include check-owners
END $$;
