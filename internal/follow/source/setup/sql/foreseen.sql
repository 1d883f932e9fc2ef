-- Before the setup, a login that could run it is taken for the one that will. A superuser can serve any table, and so is assumed otherwise.
CREATE OR REPLACE FUNCTION fanlight.publisher() RETURNS oid LANGUAGE sql STABLE
  RETURN coalesce((SELECT nspowner FROM pg_namespace WHERE nspname = 'fanlight'), (
    SELECT oid FROM pg_roles WHERE rolname = current_user AND NOT rolsuper AND has_database_privilege(current_database(), 'CREATE')
      AND (rolreplication OR EXISTS (SELECT FROM pg_roles service WHERE rolname = 'rds_replication' AND pg_has_role(service.oid, 'MEMBER')))));
