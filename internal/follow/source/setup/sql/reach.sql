-- The tables that a client's query can read. When in doubt a table counts, since queries on any
-- other are refused.

CREATE OR REPLACE FUNCTION fanlight.client_roles() RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN coalesce((SELECT array_agg(role) FROM unnest(fanlight.option('roles'::text)) role), '{anon,authenticated}');
END $$;

-- The settings, and IS TRUE, keep the plans linear whatever the catalogs' statistics say.
CREATE OR REPLACE FUNCTION fanlight.reached() RETURNS SETOF oid LANGUAGE plpgsql STABLE
SET jit = off SET enable_nestloop = on SET enable_seqscan = off AS $$
DECLARE
  roles text[] := fanlight.client_roles();
  -- The fence takes a scan of the index on roles' names for a sign that they have changed.
  clients oid[] := ARRAY(SELECT oid FROM pg_roles WHERE (rolname = ANY (roles)) IS TRUE);
  -- These hold relations, functions and operators alike. If two share an OID, both count.
  reached oid[];
  latest oid[];
BEGIN
  -- Any other function has its caller's rights, so it adds tables only where a view or one of these calls it.
  latest := ARRAY(
    SELECT c.oid FROM pg_class c WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'
      AND EXISTS (SELECT FROM unnest(clients) client WHERE has_any_column_privilege(client, c.oid, 'SELECT'))
    UNION SELECT p.oid FROM pg_proc p WHERE p.oid >= 16384 AND prosecdef AND prokind = 'f'
      AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype, 'void'::regtype)
      AND EXISTS (SELECT FROM unnest(clients) client WHERE has_function_privilege(client, p.oid, 'EXECUTE'))
    UNION SELECT castfunc FROM pg_cast WHERE castfunc >= 16384
    UNION SELECT oprcode::oid FROM pg_operator WHERE oprcode::oid >= 16384);
  WHILE cardinality(latest) > 0 LOOP
    reached := array_cat(reached, latest);
    latest := ARRAY(
      WITH found (id) AS (SELECT unnest(latest)),
      definitions (class, id) AS (
        SELECT w.tableoid, w.oid FROM found JOIN pg_rewrite w ON ev_class = id JOIN pg_class c ON c.oid = id WHERE relkind = 'v' AND ev_type = '1'
        UNION ALL SELECT p.tableoid, p.oid FROM found JOIN pg_policy p ON polrelid = id JOIN pg_class c ON c.oid = id
          WHERE relrowsecurity AND polcmd IN ('r', '*')
        UNION ALL SELECT p.tableoid, p.oid FROM found JOIN pg_proc p ON p.oid = id),
      -- PostgreSQL records nothing about a body that is a string, so whatever it names counts.
      bodies AS MATERIALIZED (
        SELECT lower(prosrc COLLATE "C") AS body FROM found JOIN pg_proc p ON p.oid = id JOIN pg_language l ON l.oid = prolang
        WHERE lanname IN ('sql', 'plpgsql') AND prosrc <> ''),
      names AS MATERIALIZED (
        SELECT id, lower(name) AS name FROM (
          SELECT oid, relname FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f')
          UNION ALL SELECT oid, proname FROM pg_proc WHERE oid >= 16384) named (id, name)
        WHERE EXISTS (SELECT FROM bodies))
      SELECT refobjid FROM definitions d JOIN pg_depend ON classid = d.class AND objid = d.id
        WHERE refclassid IN ('pg_class'::regclass, 'pg_proc'::regclass)
      UNION SELECT inhrelid FROM found JOIN pg_inherits ON inhparent = id
      UNION SELECT id FROM names WHERE (name IN (SELECT left(regexp_split_to_table(body, '[^a-z0-9_]+'), 63) FROM bodies)) IS TRUE
      UNION SELECT id FROM names WHERE name ~ '[^a-z0-9_]' AND EXISTS (SELECT FROM bodies WHERE strpos(body, replace(name, '"', '""')) > 0) IS TRUE
      EXCEPT SELECT unnest(reached));
  END LOOP;
  RETURN QUERY SELECT unnest(reached);
END $$;
