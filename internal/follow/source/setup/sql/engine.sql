-- The role that nodes log in as. It reads rows unfiltered, since nodes apply the policies themselves. If
-- this login may not make such a role, nodes use this login. They get no grant on each table, because
-- that would fail a GRANT of the application's that came at the same moment.
DO $$
DECLARE
  engine name := coalesce((fanlight.option('engine'::text))[1], nullif(current_setting('fanlight.engine', true), ''));
  here oid := (SELECT oid FROM pg_database WHERE datname = current_database());
  -- The roles that the setup gave this very database, for undoing it.
  former text[] := CASE WHEN (fanlight.option('home'::text))[1] = concat(here) THEN fanlight.option('engine'::text) END;
BEGIN
  -- A database has the role of its name if there is one. Otherwise a renamed one keeps its role, and a copy gets its own if
  -- the role is another database's by its name, its mark or its privileges. That role is still admitted here, since the copy may
  -- take the original's place.
  IF engine IS NULL OR engine IN (SELECT ('fanlight_' || datname)::name FROM pg_database) OR engine NOT IN (SELECT rolname FROM pg_roles)
    OR ('fanlight_' || current_database())::name IN (SELECT rolname FROM pg_roles WHERE rolreplication AND rolbypassrls)
    OR (fanlight.option('home'::text))[1] <> concat(here) AND (EXISTS (
      SELECT FROM pg_shdepend JOIN pg_roles r ON r.oid = refobjid AND refclassid = 'pg_authid'::regclass WHERE rolname = engine AND dbid NOT IN (0, here)) OR
-- include serves-elsewhere
    ) THEN
    engine := 'fanlight_' || current_database();
  END IF;
  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = engine) THEN
    -- The limit does not stop a replication connection, so it leaves room in 8 for the reader's and a deposed reader's.
    EXECUTE format('CREATE ROLE %I LOGIN REPLICATION BYPASSRLS CONNECTION LIMIT 6', engine);
  ELSIF NOT (SELECT rolreplication AND rolbypassrls FROM pg_roles WHERE rolname = engine) THEN
    RAISE duplicate_object USING MESSAGE = format('the role %s lacks REPLICATION or BYPASSRLS: if it is not Fanlight''s, rename it', engine);
  ELSIF NOT (SELECT rolcanlogin FROM pg_roles WHERE rolname = engine) THEN
    EXECUTE format('ALTER ROLE %I LOGIN', engine);
  END IF;
  IF NOT pg_has_role(engine, 'pg_read_all_data', 'USAGE') THEN
    EXECUTE format('GRANT pg_read_all_data TO %I', engine);
  END IF;
  IF NOT has_database_privilege(engine, current_database(), 'CONNECT') THEN
    PERFORM fanlight.run(format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), engine));
  END IF;
  BEGIN -- serves-elsewhere.sql reads this mark.
    IF NOT EXISTS (SELECT FROM pg_db_role_setting WHERE pg_get_userbyid(setrole) = engine AND concat('application_name=fanlight of ', here) = ANY (setconfig)) THEN
      EXECUTE format('ALTER ROLE %I IN DATABASE template0 SET application_name TO %L', engine, concat('fanlight of ', here));
    END IF;
  EXCEPTION WHEN insufficient_privilege OR invalid_catalog_name THEN NULL;
  END;
  PERFORM fanlight.set_option('engine', array_prepend(concat(engine), array_remove(former, concat(engine)))), fanlight.set_option('home', ARRAY[concat(here)]);
EXCEPTION WHEN insufficient_privilege THEN
  PERFORM fanlight.set_option('engine', '{}'::text[]);
END $$;

-- A dump drops only the functions that it has, and then the schema. So those of the options are there from the start.
SELECT FROM unnest('{roles,home,origin}'::text[]) name, fanlight.set_option(name, fanlight.option(name));

-- The roles that nodes may log in as. A grant would name them in dumps, which then fail on a server without them.
-- Earlier releases made such grants, and those stay for their nodes.
SELECT fanlight.set_option('admitted', ARRAY(
  SELECT concat(rolname) FROM pg_roles r WHERE rolreplication AND (rolname = ANY (array_append(fanlight.kept('admitted'::text), (fanlight.kept('engine'::text))[1])::name[])
    OR r.oid IN (SELECT grantee FROM pg_class, aclexplode(relacl) WHERE oid = 'fanlight.control'::regclass AND privilege_type = 'UPDATE' AND grantee <> relowner
      AND rolbypassrls AND starts_with(rolname, 'fanlight_')))
  ORDER BY rolname));

-- The other roles that may add a trigger to the control table, or an object to the schema.
CREATE OR REPLACE FUNCTION fanlight.planters() RETURNS SETOF oid LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT grantee FROM pg_namespace n JOIN pg_class c ON relnamespace = n.oid AND relname = 'control', aclexplode(array_cat(nspacl, relacl))
  WHERE nspname = 'fanlight' AND privilege_type IN ('CREATE', 'TRIGGER') AND grantee NOT IN (nspowner, relowner);
END;

-- Nodes call the functions as members of pg_read_all_data. Nobody else may use what is in the schema,
-- whatever default privileges the database has. But the database's owner may read all of it, and anyone the lease, because pg_dump fails without that.
CREATE OR REPLACE FUNCTION fanlight.grant_access() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' AS $$
DECLARE
  others text := (
    SELECT concat_ws(', ', 'PUBLIC', string_agg(concat(grantee::regrole), ', ')) FROM (
      SELECT grantee FROM pg_default_acl, aclexplode(defaclacl) UNION SELECT fanlight.planters()) holders
    WHERE grantee NOT IN (0, fanlight.publisher()));
BEGIN
  PERFORM fanlight.check_caller();
-- include check-owners
  PERFORM fanlight.mend_triggers(false);
  PERFORM setval('fanlight.lease', coalesce((SELECT term FROM fanlight.control WHERE id = 1), 0)) WHERE fanlight.lease_is_open();
  PERFORM fanlight.run(format('REVOKE ALL ON %s fanlight FROM %s CASCADE', objects, others))
  FROM unnest('{SCHEMA,ALL TABLES IN SCHEMA,ALL SEQUENCES IN SCHEMA,ALL FUNCTIONS IN SCHEMA}'::text[]) objects;
  PERFORM fanlight.run('GRANT USAGE ON SCHEMA fanlight TO pg_database_owner;
    GRANT SELECT ON ALL TABLES IN SCHEMA fanlight TO pg_database_owner;
    GRANT SELECT ON ALL SEQUENCES IN SCHEMA fanlight TO pg_database_owner'::text);
  IF cardinality(fanlight.kept('engine'::text)) > 0 THEN
    PERFORM fanlight.run('GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA fanlight TO pg_read_all_data'::text);
  END IF;
  PERFORM fanlight.run('GRANT USAGE ON SCHEMA fanlight TO PUBLIC; GRANT SELECT ON fanlight.control, fanlight.lease TO PUBLIC'::text);
END $$;

-- Nodes call this after a restore that left out privileges, until it reports that it is done. It leaves them to a session
-- that has stopped among a dump's last statements.
CREATE OR REPLACE FUNCTION fanlight.regain_access() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.check_caller();
  IF EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND pg_has_role(usesysid, fanlight.publisher(), 'MEMBER')
    AND (state = 'active' OR state_change > now() - interval '30 s')
    AND query ~ '^((CREATE|ALTER|COMMENT ON) PUBLICATION|(GRANT|REVOKE) [^;]* ON (SCHEMA|TYPE|FUNCTION|PROCEDURE|TABLE|SEQUENCE)) [^;]*;$') THEN
    RETURN false;
  END IF;
  PERFORM fanlight.grant_access();
  PERFORM fanlight.give_way();
  RETURN true;
EXCEPTION WHEN lock_not_available THEN
  RETURN false;
END $$;

SELECT FROM fanlight.grant_access();

-- After a restore, the holders of default privileges could otherwise write to PostgreSQL's catalogs as the views' owner.
DO $$
BEGIN
  PERFORM fanlight.run(format('ALTER VIEW fanlight.%I SET (security_invoker = true)', relname)) FROM pg_class
  WHERE CASE WHEN relnamespace = 'fanlight'::regnamespace AND relkind = 'v' THEN pg_relation_is_updatable(oid, false) <> 0 END;
END $$;

-- Nodes call built-in functions, also through operators and casts, which a hardened database keeps from PUBLIC.
-- Their role gets back those that everyone had at first, apart from the ones that write large objects.
DO $$
DECLARE
  engine name := (fanlight.option('engine'::text))[1];
  nodes name := coalesce(engine, current_user);
  lacking record;
BEGIN
  FOR lacking IN
    SELECT p.oid::regprocedure AS signature, proname FROM pg_proc p
    WHERE p.oid < 16384 AND proacl IS NOT NULL AND proname !~ '^lo(_|write$)' AND NOT has_function_privilege(nodes, p.oid, 'EXECUTE')
      AND NOT EXISTS (SELECT FROM pg_init_privs WHERE classoid = p.tableoid AND objoid = p.oid)
  LOOP
    IF current_setting('is_superuser') = 'on' THEN
      EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO %I', lacking.signature, nodes);
    ELSIF lacking.proname IN ('set_config', 'pg_terminate_backend', 'pg_drop_replication_slot', 'pg_current_wal_lsn', 'pg_lock_status', 'pg_stat_get_activity')
      OR lacking.proname IN (SELECT regexp_split_to_table(prosrc, '\W+') FROM pg_proc WHERE pronamespace = 'fanlight'::regnamespace) THEN
      RAISE insufficient_privilege USING MESSAGE = format(
        'nodes must call a built-in function: have a superuser run GRANT EXECUTE ON FUNCTION %s TO %I', lacking.signature,
        CASE WHEN has_function_privilege(lacking.signature, 'EXECUTE') THEN 'pg_read_all_data' ELSE current_user END);
    END IF;
  END LOOP;
END $$;

SELECT FROM fanlight.repair(true);
