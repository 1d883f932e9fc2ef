-- Nodes run this in each new session, before they use the schema. While there is none, others may make one of that name.
DO $$
DECLARE
  whole boolean := to_regclass('fanlight.control_pkey') IS NOT NULL;
  -- Whether a role that could not have run the setup may make a schema, or gets to create in each new one.
  contested boolean := EXISTS (
    SELECT FROM pg_database d, LATERAL (
      SELECT datacl, datdba UNION ALL SELECT defaclacl, defaclrole FROM pg_default_acl WHERE defaclobjtype = 'n') lists (list, maker), aclexplode(list)
    WHERE datname = current_database() AND privilege_type = 'CREATE' AND grantee <> maker AND CASE WHEN grantee = 0 THEN true
      ELSE NOT pg_has_role(grantee, datdba, 'MEMBER') AND pg_get_userbyid(grantee) <> current_user
        AND grantee NOT IN (SELECT oid FROM pg_roles WHERE rolreplication) END);
  stranger name := (SELECT rolname FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner WHERE nspname = 'fanlight' AND NOT (
    rolreplication OR pg_has_role(r.oid, 'MEMBER') AND current_setting('is_superuser') = 'off'
    OR pg_has_role(r.oid, (SELECT datdba FROM pg_database WHERE datname = current_database()), 'MEMBER')));
BEGIN
  IF stranger IS NOT NULL THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
      'the schema fanlight belongs to %1$I, who could not have run the setup: drop the schema, or if it is Fanlight''s, run ALTER ROLE %1$I REPLICATION', stranger);
  END IF;
-- include check-owners
  IF contested AND NOT whole THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'the schema fanlight is missing, or a restore has yet to complete it';
  END IF;
  PERFORM set_config('fanlight.contested', concat(contested), true);
END $$;
SELECT current_setting('fanlight.contested');
