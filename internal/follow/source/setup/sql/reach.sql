-- The tables that a client's query can read. When in doubt a table counts, since queries on any
-- other are refused.

CREATE OR REPLACE FUNCTION fanlight.client_roles() RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
  roles text[] := coalesce(nullif(fanlight.option('roles'), '{}'), '{anon,authenticated}');
BEGIN
  -- The fence takes a scan of the index on roles' names for a sign that they have changed.
  RETURN ARRAY(SELECT oid FROM pg_roles WHERE (rolname = ANY (roles)) IS TRUE);
END $$;

-- A quick test that none of some relations is left out or beyond reach. It passes only tables, with their indexes and sequences.
CREATE OR REPLACE FUNCTION fanlight.plainly_wanted(ids oid[]) RETURNS boolean LANGUAGE plpgsql STABLE SET jit = off AS $$
DECLARE
  clients oid[] := fanlight.client_roles();
BEGIN
  RETURN fanlight.option('left_out') = '{}' AND NOT EXISTS (
    SELECT FROM pg_class c WHERE c.oid = ANY (ids) AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'
      AND (relkind NOT IN ('r', 'p') OR NOT EXISTS (
        SELECT FROM unnest(clients) client WHERE has_table_privilege(client, coalesce(pg_partition_root(c.oid), c.oid)::oid, 'SELECT'))));
END $$;

-- What each view, policy, function or parent reads, as far as PostgreSQL records it.
CREATE OR REPLACE FUNCTION fanlight.uses() RETURNS TABLE (user_id oid, used_id oid) LANGUAGE plpgsql STABLE
SET jit = off SET enable_nestloop = off SET enable_seqscan = on AS $$
BEGIN
  RETURN QUERY WITH depends AS NOT MATERIALIZED (
    SELECT classid, objid, refobjid FROM pg_depend WHERE refclassid IN ('pg_class'::regclass, 'pg_proc'::regclass) AND deptype = 'n')
  SELECT ev_class, refobjid FROM pg_rewrite w JOIN depends ON classid = 'pg_rewrite'::regclass AND objid = w.oid
    WHERE objid >= 16384 AND ev_type = '1' AND (SELECT relkind FROM pg_class WHERE oid = ev_class) = 'v'
  UNION ALL SELECT polrelid, refobjid FROM pg_policy p JOIN depends ON classid = 'pg_policy'::regclass AND objid = p.oid
    JOIN pg_class c ON c.oid = polrelid WHERE relrowsecurity AND polcmd IN ('r', '*') AND refobjid <> polrelid
  UNION ALL SELECT objid, refobjid FROM depends WHERE classid = 'pg_proc'::regclass
  UNION ALL SELECT inhparent, inhrelid FROM pg_inherits;
END $$;

-- The settings, and IS TRUE, keep the plans linear whatever the catalogs' statistics say.
CREATE OR REPLACE FUNCTION fanlight.reached() RETURNS SETOF oid LANGUAGE plpgsql STABLE
SET jit = off SET enable_nestloop = on SET enable_seqscan = off AS $$
DECLARE
  clients oid[] := fanlight.client_roles();
  -- These hold relations, functions and operators alike. If two share an OID, both count.
  reached oid[];
  latest oid[];
  -- Each of users reaches what is at its place in used.
  users oid[];
  used oid[];
  -- Supabase keeps passwords and tokens in tables with common names, such as users. For those a bare word is not enough.
  credentials oid[];
BEGIN
  IF fanlight.publishes_any() THEN
    credentials := ARRAY(SELECT oid FROM pg_class WHERE relnamespace = to_regnamespace('auth'));
  END IF;
  -- Any other function has its caller's rights, so it adds tables only where a view or one of these calls it.
  latest := ARRAY(
    SELECT c.oid FROM pg_class c WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'
      AND (has_table_privilege(clients[cardinality(clients)], c.oid, 'SELECT') -- This only saves time.
        OR EXISTS (SELECT FROM unnest(clients) client WHERE has_any_column_privilege(client, c.oid, 'SELECT')))
    UNION SELECT p.oid FROM pg_proc p WHERE p.oid >= 16384 AND prosecdef AND prokind = 'f'
      AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype, 'void'::regtype)
      AND EXISTS (SELECT FROM unnest(clients) client WHERE has_function_privilege(client, p.oid, 'EXECUTE'))
    UNION SELECT castfunc FROM pg_cast WHERE castfunc >= 16384
    UNION SELECT oprcode::oid FROM pg_operator WHERE oprcode::oid >= 16384);
  SELECT array_agg(user_id), array_agg(used_id) INTO users, used FROM fanlight.uses();
  WHILE latest <> '{}' LOOP
    reached := reached || latest;
    latest := ARRAY(
      WITH found (id) AS (SELECT unnest(latest)),
      -- PostgreSQL records nothing about a body that is a string, so whatever it names counts.
      bodies AS MATERIALIZED (
        SELECT lower(prosrc COLLATE "C") AS body, proconfig FROM pg_proc p JOIN pg_language l ON l.oid = prolang
        WHERE p.oid >= 12000 AND (p.oid IN (TABLE found)) IS TRUE AND lanname IN ('sql', 'plpgsql') AND prosrc <> ''),
      names AS MATERIALIZED (
        SELECT id, lower(name) AS name FROM (
          SELECT oid, relname FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f')
          UNION ALL SELECT oid, proname FROM pg_proc WHERE oid >= 16384) named (id, name)
        WHERE EXISTS (SELECT FROM bodies))
      SELECT used_id FROM unnest(users, used) uses (user_id, used_id) WHERE (user_id IN (TABLE found)) IS TRUE
      UNION SELECT id FROM names WHERE (name IN (SELECT regexp_split_to_table(body, '[^a-z0-9_]+') FROM bodies)) IS TRUE
        AND CASE WHEN id = ANY (credentials) AND name !~ '[^a-z0-9_]' THEN EXISTS (
          SELECT FROM bodies WHERE body ~ concat(
            CASE WHEN concat(proconfig) !~ 'search_path=.*[[:<:]]auth[[:>:]]' THEN 'auth"?[[:space:]]*[.][[:space:]]*"?' END, '[[:<:]]', name, '[[:>:]]'))
          ELSE true END
      UNION SELECT id FROM names WHERE name ~ '[^a-z0-9_]' AND EXISTS (SELECT FROM bodies WHERE strpos(body, replace(name, '"', '""')) > 0) IS TRUE
      EXCEPT SELECT unnest(reached));
  END LOOP;
  RETURN QUERY SELECT unnest(reached);
END $$;
