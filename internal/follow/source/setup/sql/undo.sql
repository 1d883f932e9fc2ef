-- A replica identity of FULL stays, because the application may have come to rely on it.
DO $$
DECLARE
  engines text[];
  engine name;
  copied boolean;
  due jsonb;
  builtin regprocedure;
  records text := (SELECT string_agg(pubname, ', ') FROM pg_publication WHERE pubname ~ '^fanlight_options_[0-9]{1,18}$' AND pg_has_role(pubowner, 'USAGE'));
  acting text := current_setting('role');
  -- The role and the slots outlast a DROP SCHEMA or a DROP OWNED. Then only their form shows that they are Fanlight's.
  unrecorded boolean := to_regnamespace('fanlight') IS NULL AND coalesce(current_setting('fanlight.engine', true), '') = '';
  slots name[] := ARRAY(SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND plugin = 'pgoutput' AND NOT temporary AND
-- include own-slot
  );
BEGIN
-- include write-login-copy
  IF unrecorded THEN
    engines := ARRAY(SELECT rolname FROM pg_roles WHERE rolname = ('fanlight_' || current_database())::name AND rolname NOT IN (session_user, current_user)
      AND rolcanlogin AND rolreplication AND rolbypassrls AND NOT rolsuper AND (pg_has_role(oid, 'pg_read_all_data', 'USAGE') OR rolconnlimit = 6));
    IF cardinality(engines) = 0 AND records IS NULL AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'fanlight_by_index') AND cardinality(slots) = 0 THEN
      RETURN;
    END IF;
  END IF;
  IF to_regprocedure('fanlight.option(text)') IS NOT NULL THEN
    engines := fanlight.option('engine'::text);
    copied := (fanlight.option('home'::text))[1] <> (SELECT concat(oid) FROM pg_database WHERE datname = current_database());
  END IF;
  engines := array_append(engines, current_setting('fanlight.engine', true));
  -- A role that the login sets by default has no right to its sessions or to slots.
  SET LOCAL ROLE NONE;
  PERFORM pg_terminate_backend(pid, 10000) FROM pg_stat_activity
  WHERE datname = current_database() AND application_name ~ '^fanlight (node|seat|private) ' AND pg_has_role(usesysid, 'USAGE');
  PERFORM set_config('role', acting, true);
  EXECUTE concat_ws(', ', 'DROP PUBLICATION IF EXISTS fanlight, fanlight_by_index', records);
-- include drop-schema
-- include spare-dumps
  -- A copy of another database names that one's role, until the setup has run in it. One that has taken over
  -- a name may have nodes with that name's role.
  FOR engine IN SELECT rolname FROM pg_roles
    WHERE (rolname = ANY (engines) OR engines[1] <> '' AND rolname = ('fanlight_' || current_database())::name AND rolreplication AND rolbypassrls)
    AND rolname NOT IN (SELECT ('fanlight_' || datname)::name FROM pg_database WHERE datname <> current_database())
  LOOP
    EXECUTE format('REVOKE ALL ON DATABASE %I FROM %I', current_database(), engine);
    FOR builtin IN SELECT p.oid FROM pg_proc p, aclexplode(proacl) WHERE p.oid < 16384 AND pg_get_userbyid(grantee) = engine LOOP
      EXECUTE format('REVOKE ALL ON FUNCTION %s FROM %I', builtin, engine);
    END LOOP;
    CONTINUE WHEN engine <> ('fanlight_' || current_database())::name AND
-- include serves-elsewhere
    ;
    IF EXISTS (SELECT FROM pg_stat_activity WHERE usename = engine AND datname <> current_database()) OR unrecorded AND
-- include serves-elsewhere
    THEN
      RAISE WARNING 'the role % stays, with its login, because another database uses it: drop it if no nodes do', engine;
      CONTINUE;
    END IF;
    BEGIN
      EXECUTE format('DROP ROLE %I', engine);
    EXCEPTION WHEN dependent_objects_still_exist THEN
      IF unrecorded THEN
        RAISE WARNING 'the role % stays, with its login, because it has privileges elsewhere: drop it if no nodes use it', engine;
      -- A role that the copy only names is the original's, unless the copy has taken over its name.
      ELSIF copied IS NOT TRUE OR engine = ('fanlight_' || current_database())::name THEN
        EXECUTE format('ALTER ROLE %1$I NOLOGIN PASSWORD NULL; REVOKE pg_read_all_data FROM %1$I; COMMENT ON ROLE %1$I IS NULL', engine);
        RAISE WARNING 'the role % stays, without a login, because it has privileges elsewhere, as in a restored copy of this database', engine;
      END IF;
    WHEN insufficient_privilege THEN
      RAISE WARNING 'the role % stays, because this login may not drop it', engine;
    END;
  END LOOP;
  SET LOCAL ROLE NONE;
  BEGIN
    PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ANY (slots);
  EXCEPTION WHEN insufficient_privilege THEN
    RAISE insufficient_privilege USING MESSAGE = format(
      '%s: for Fanlight''s slots this login needs ALTER ROLE %I REPLICATION, or your service''s role for replication', SQLERRM, session_user);
  END;
END $$;
