-- The role that nodes log in as. It reads rows unfiltered, since nodes apply the policies themselves. If
-- this login may not make such a role, nodes use this login. They get no grant on each table, because
-- that would fail a GRANT of the application's that came at the same moment.
DO $$
DECLARE
  engine name := coalesce((fanlight.option('engine'))[1], nullif(current_setting('fanlight.engine', true), ''));
BEGIN
  -- A renamed database keeps its role. A copy of another database gets its own.
  IF engine IS NULL OR engine IN (SELECT ('fanlight_' || datname)::name FROM pg_database) OR engine NOT IN (SELECT rolname FROM pg_roles) THEN
    engine := 'fanlight_' || current_database();
  END IF;
  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = engine) THEN
    -- The limit does not stop a replication connection, so it leaves room in 8 for the reader's and a deposed reader's.
    EXECUTE format('CREATE ROLE %I LOGIN REPLICATION BYPASSRLS CONNECTION LIMIT 6', engine);
  ELSIF NOT (SELECT rolreplication AND rolbypassrls FROM pg_roles WHERE rolname = engine) THEN
    RAISE duplicate_object USING MESSAGE = format('the role %s lacks REPLICATION or BYPASSRLS: if it is not Fanlight''s, rename it', engine);
  END IF;
  IF NOT pg_has_role(engine, 'pg_read_all_data', 'USAGE') THEN
    EXECUTE format('GRANT pg_read_all_data TO %I', engine);
  END IF;
  IF NOT has_database_privilege(engine, current_database(), 'CONNECT') THEN
    PERFORM fanlight.run(format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), engine));
  END IF;
  PERFORM fanlight.set_option('engine', ARRAY[engine]);
EXCEPTION WHEN insufficient_privilege THEN
  PERFORM fanlight.set_option('engine', '{}');
END $$;

-- Nobody else may use the schema, whatever default privileges the database has. The database's owner may
-- read the tables, because pg_dump fails without that.
DO $$
DECLARE
  engine name := (fanlight.option('engine'))[1];
  others text := (SELECT concat_ws(', ', 'PUBLIC', string_agg(DISTINCT grantee::regrole::text, ', '))
                  FROM pg_default_acl, aclexplode(defaclacl) WHERE grantee NOT IN (0, fanlight.publisher()));
BEGIN
  EXECUTE format('REVOKE ALL ON SCHEMA fanlight FROM %s', others);
  EXECUTE format('REVOKE ALL ON ALL TABLES IN SCHEMA fanlight FROM %s', others);
  EXECUTE format('REVOKE ALL ON ALL SEQUENCES IN SCHEMA fanlight FROM %s', others);
  EXECUTE format('REVOKE ALL ON ALL FUNCTIONS IN SCHEMA fanlight FROM %s', others);
  GRANT USAGE ON SCHEMA fanlight TO pg_database_owner;
  GRANT SELECT ON ALL TABLES IN SCHEMA fanlight TO pg_database_owner;
  GRANT SELECT ON ALL SEQUENCES IN SCHEMA fanlight TO pg_database_owner;
  IF engine IS NOT NULL THEN
    EXECUTE format('GRANT UPDATE ON fanlight.control TO %I', engine);
    EXECUTE format('GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA fanlight TO %I', engine);
  END IF;
END $$;

SELECT FROM fanlight.repair(true);
