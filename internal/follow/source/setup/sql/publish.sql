-- Keeping the publications as fanlight.coverage wants them. The node that reads the log calls each
-- function in a transaction of its own. None that holds a lock waits long enough to be part of a deadlock.

-- Each function that runs as the setup's login starts with this. All members of pg_read_all_data may call them, and after a restore
-- so may the holders of default privileges.
CREATE OR REPLACE FUNCTION fanlight.check_caller() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_has_role(session_user, current_user, 'MEMBER') THEN
    RETURN;
  ELSIF NOT EXISTS (SELECT FROM unnest(fanlight.kept('admitted'::text)) admitted JOIN pg_roles r ON rolname = admitted::name
    WHERE rolreplication AND pg_has_role(session_user, r.oid, 'MEMBER')) THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied: only nodes and the login of the setup may call Fanlight''s functions';
  END IF;
END $$;

-- Every name in the statement must be qualified.
CREATE OR REPLACE FUNCTION fanlight.run(statement text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.check_caller();
-- include spare-triggers
  EXECUTE statement;
END $$;

-- What is to be done for each table: identify, add or drop.
CREATE OR REPLACE FUNCTION fanlight.chores() RETURNS TABLE (id oid, chore text) LANGUAGE sql STABLE SET enable_nestloop = off AS $$
  WITH wanted AS MATERIALIZED (SELECT id, identified, home FROM fanlight.coverage WHERE kind = 'r' AND refusal IS NULL)
  SELECT id, CASE WHEN identified THEN 'add' ELSE 'identify' END AS chore FROM wanted
  WHERE NOT identified OR (id, home) NOT IN (SELECT id, publication FROM fanlight.members WHERE NOT filtered)
  UNION ALL
  SELECT DISTINCT m.id, 'drop' FROM fanlight.members m LEFT JOIN wanted w USING (id)
  WHERE m.filtered OR m.publication IS DISTINCT FROM w.home OR NOT w.identified
$$;

-- Locks the tables that are free, and gives those. Unless it is patient, it never even queues for a lock.
CREATE OR REPLACE FUNCTION fanlight.lock_tables(ids oid[], mode text, patient boolean) RETURNS SETOF oid LANGUAGE plpgsql AS $$
DECLARE
  t record;
BEGIN
  PERFORM fanlight.check_caller();
  FOR t IN SELECT c.oid, format('%I.%I', nspname, relname) AS name FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (ids)
  LOOP
    BEGIN
      EXECUTE format('LOCK TABLE ONLY %s IN %s MODE %s', t.name, mode, CASE WHEN NOT patient THEN 'NOWAIT' END);
      IF to_regclass(t.name) = t.oid THEN
        RETURN NEXT t.oid;
      END IF;
    EXCEPTION
      WHEN lock_not_available OR undefined_table OR invalid_schema_name THEN NULL;
      WHEN insufficient_privilege THEN RETURN NEXT t.oid;  -- A table that was given away can still be dropped from a publication.
    END;
  END LOOP;
END $$;

-- PostgreSQL cancels an autovacuum for whoever has waited behind it for deadlock_timeout, unless it prevents wraparound.
-- This may wait that long: it holds no lock meanwhile, and only what the vacuum itself keeps out can queue behind it.
CREATE OR REPLACE FUNCTION fanlight.interrupt_autovacuum(id oid) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' AS $$
BEGIN
  BEGIN
    PERFORM fanlight.check_caller();
    RAISE no_data_found;  -- This lets go of the catalogs.
  EXCEPTION WHEN no_data_found THEN NULL;
  END;
  IF has_parameter_privilege('deadlock_timeout', 'SET') THEN
    SET LOCAL deadlock_timeout = '10ms';
  END IF;
  PERFORM set_config('lock_timeout',
    concat(least(10000, 500 + ceil(1000 * extract(epoch FROM interval_in(textout(current_setting('deadlock_timeout')), 0, -1))))), true);
  EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', id::regclass);
EXCEPTION WHEN lock_not_available OR undefined_table OR invalid_schema_name THEN NULL;
END $$;

-- Keeps a less trusted owner from giving a table an index or statistics until the transaction ends, and reports whether it could.
-- A table that has been given away counts as held, since plans_safely keeps queries from it.
CREATE OR REPLACE FUNCTION fanlight.hold_expressions(id oid) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.check_caller();
  RETURN EXISTS (SELECT FROM pg_class WHERE oid = id AND pg_has_role(relowner, fanlight.publisher(), 'USAGE'))
    OR EXISTS (SELECT FROM fanlight.lock_tables(ARRAY[id], 'SHARE UPDATE EXCLUSIVE', false));
END $$;

-- Makes pg_temp.differs, which tells whether a generated column has drifted between two rows' addresses, with only the rights of the table's owner.
-- No code that it meets can take another role. It takes no query, so nodes gain none of those rights. The caller rolls back, and nobody else sees it.
CREATE OR REPLACE FUNCTION fanlight.compare_as_owner(id oid, number int2) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  owner regrole := (SELECT relowner FROM pg_class WHERE oid = id AND NOT pg_has_role(relowner, fanlight.publisher(), 'USAGE'));
  query text := concat('SELECT EXISTS (SELECT FROM pg_temp.compared WHERE ctid >= $1 AND ctid < $2 AND ', fanlight.difference(id, number), ')');
BEGIN
  PERFORM fanlight.check_caller();
  IF owner IS NULL THEN
    RAISE insufficient_privilege USING MESSAGE = 'permission denied: that is not the table of a less trusted role';
  ELSIF NOT has_database_privilege(owner, current_database(), 'TEMPORARY') AND NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
    RAISE insufficient_privilege USING MESSAGE = format('the table''s owner lacks a privilege: GRANT TEMPORARY ON DATABASE %I TO %s', current_database(), owner);
  END IF;
  -- Through a view, forced row security hides no row from the owner.
  PERFORM fanlight.run(format($ddl$
    CREATE TEMPORARY VIEW compared AS SELECT ctid, * FROM ONLY %s;
    CREATE FUNCTION pg_temp.differs(tid, tid) RETURNS boolean LANGUAGE plpgsql
      SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS %L;
    GRANT SELECT ON pg_temp.compared TO %3$s;
    GRANT EXECUTE ON FUNCTION pg_temp.differs(tid, tid) TO PUBLIC;
    ALTER FUNCTION pg_temp.differs(tid, tid) OWNER TO %3$s$ddl$,
    id::regclass, format('DECLARE answer boolean; BEGIN EXECUTE %L INTO answer USING $1, $2; RETURN answer; END', query), owner));
  IF NOT EXISTS (SELECT FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
    WHERE ev_class = to_regclass('pg_temp.compared') AND (refclassid, refobjid) = ('pg_class'::regclass, id)) THEN
    RAISE undefined_table USING MESSAGE = 'another table has taken the name';
  END IF;
END $$;

-- Most grants take no lock, nor do a publication's options. A statement that meets a change of its object waits, and fails unless that is rolled back.
-- So a transaction that has made such a change ends with this, which fails it if another waits, and otherwise hastens its commit.
CREATE OR REPLACE FUNCTION fanlight.give_way() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL synchronous_commit = off;
  IF EXISTS (SELECT FROM pg_locks WHERE CASE WHEN locktype = 'transactionid' AND NOT granted THEN pg_backend_pid() = ANY (pg_blocking_pids(pid)) END) THEN
    RAISE lock_not_available USING MESSAGE = 'another session is changing the same object';
  END IF;
END $$;

-- Gives tables without a key the replica identity FULL. That is undone only where it breaks updates, since the
-- application may ask for the same later, which leaves no trace.
CREATE OR REPLACE FUNCTION fanlight.identify(ids oid[], patient boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET enable_nestloop = off AS $$
DECLARE
  locked oid[] := ARRAY(SELECT fanlight.lock_tables(ids, 'ACCESS EXCLUSIVE', patient));
BEGIN
  PERFORM fanlight.run(format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', id::regclass))
  FROM fanlight.fitness WHERE id = ANY (locked) AND kind = 'r' AND NOT identified AND hazard IS NULL;
  PERFORM fanlight.give_way();
END $$;

-- The same for a table that is always in use. It may queue for as long as the session's lock_timeout allows.
CREATE OR REPLACE FUNCTION fanlight.identify_busy(id oid) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.identify(ARRAY(SELECT fanlight.lock_tables(ARRAY[id], 'ACCESS EXCLUSIVE', true)), false);
END $$;

-- The members that have got a primary key, and whose updates PostgreSQL refuses because their identity is still FULL:
-- a publication of the application's leaves out one of their columns.
CREATE OR REPLACE VIEW fanlight.overidentified AS
SELECT DISTINCT c.oid AS id FROM pg_publication p, fanlight.members m
JOIN pg_class c ON c.oid = m.id AND relreplident = 'f' AND pg_has_role(fanlight.publisher(), relowner, 'USAGE')
JOIN pg_index ON indrelid = m.id AND indisprimary AND indisvalid AND indimmediate
WHERE pubname NOT IN ('fanlight', 'fanlight_by_index') AND (pubupdate OR pubdelete) AND EXISTS (
  SELECT FROM pg_class t LEFT JOIN pg_publication_rel r ON prpubid = p.oid AND prrelid = t.oid
  WHERE t.oid = ANY (array_prepend(c.oid, ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid)))) AND (prattrs IS NOT NULL
    OR (puballtables OR r.oid IS NOT NULL OR t.relnamespace IN (SELECT pnnspid FROM pg_publication_namespace WHERE pnpubid = p.oid))
      AND to_jsonb(p) ? 'pubgencols' AND EXISTS (SELECT FROM pg_attribute
        WHERE attrelid = c.oid AND NOT attisdropped AND attgenerated <> '' AND concat(attgenerated) <> to_jsonb(p) ->> 'pubgencols')));

CREATE OR REPLACE FUNCTION fanlight.identify_by_key(ids oid[], patient boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' AS $$
DECLARE
  locked oid[] := ARRAY(SELECT fanlight.lock_tables(ids, 'ACCESS EXCLUSIVE', patient));
BEGIN
  PERFORM fanlight.run(format('ALTER TABLE ONLY %s REPLICA IDENTITY DEFAULT', id::regclass)) FROM fanlight.overidentified WHERE id = ANY (locked);
END $$;

-- The lock keeps out only DDL and VACUUM. What an open transaction wrote before this commit is not
-- sent, so a table's copy waits for those.
CREATE OR REPLACE FUNCTION fanlight.add_tables(ids oid[], patient boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET enable_nestloop = off AS $$
DECLARE
  locked oid[] := ARRAY(SELECT fanlight.lock_tables(ids, 'SHARE UPDATE EXCLUSIVE', patient));
BEGIN
  PERFORM fanlight.run(format('ALTER PUBLICATION %I ADD TABLE %s', home, string_agg(format('ONLY %s', id::regclass), ', ')))
  FROM fanlight.fitness f WHERE id = ANY (locked) AND kind = 'r' AND identified AND hazard IS NULL
    AND home IN (SELECT name FROM fanlight.publications) AND id NOT IN (SELECT m.id FROM fanlight.members m)
  GROUP BY home;
END $$;

CREATE OR REPLACE FUNCTION fanlight.drop_tables(ids oid[], patient boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET enable_nestloop = off AS $$
DECLARE
  locked oid[] := ARRAY(SELECT fanlight.lock_tables(ids, 'SHARE UPDATE EXCLUSIVE', patient));
BEGIN
  PERFORM fanlight.run(format('ALTER PUBLICATION %I DROP TABLE %s', publication, string_agg(format('ONLY %s', id::regclass), ', ')))
  FROM fanlight.members WHERE id = ANY (locked) GROUP BY publication;
END $$;

-- The members whose updates PostgreSQL refuses, or would if their publication were whole.
CREATE OR REPLACE VIEW fanlight.unidentified AS
SELECT m.id, m.publication, m.needs_identity FROM fanlight.members m JOIN pg_class c ON c.oid = m.id
LEFT JOIN pg_index ON indrelid = m.id AND indisvalid AND indimmediate AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END
WHERE relkind = 'r' AND relreplident <> 'f' AND indexrelid IS NULL;

-- Takes those out that are free, and have not got a key meanwhile.
CREATE OR REPLACE FUNCTION fanlight.drop_unidentified() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET enable_nestloop = off AS $$
DECLARE
  locked oid[] := ARRAY(SELECT fanlight.lock_tables(ARRAY(SELECT id FROM fanlight.unidentified WHERE needs_identity), 'SHARE UPDATE EXCLUSIVE', false));
BEGIN
  IF cardinality(locked) > 0 THEN
    PERFORM fanlight.drop_tables(ARRAY(SELECT id FROM fanlight.unidentified WHERE id = ANY (locked)), false);
  END IF;
END $$;

-- The statements that would put right the publications themselves. Those that create one are apart,
-- because a restore that is under way would do the same.
CREATE OR REPLACE VIEW fanlight.repairs AS
WITH wanted AS (
  SELECT name, p.id, all_tables, whole, needs_identity,
    name = 'fanlight_by_index' AND EXISTS (SELECT FROM fanlight.unidentified WHERE publication = 'fanlight_by_index') AS off,
    'publish = ''insert, update, delete, truncate'', publish_via_partition_root = false'
      || CASE WHEN int4in(textout(current_setting('server_version_num'))) >= 180000 THEN ', publish_generated_columns = stored' ELSE '' END AS options
  FROM unnest('{fanlight,fanlight_by_index}'::name[]) name LEFT JOIN fanlight.publications p USING (name))
SELECT 1 AS step, true AS creates, format('CREATE PUBLICATION %I WITH (%s)', name, options) AS statement FROM wanted WHERE id IS NULL
UNION ALL SELECT 2, false, format('DROP PUBLICATION %I', name) FROM wanted WHERE all_tables
UNION ALL SELECT 3, false, format('ALTER PUBLICATION %I SET (publish = '''')', name) FROM wanted WHERE off AND needs_identity
UNION ALL SELECT 4, false, format('ALTER PUBLICATION %I DROP TABLES IN SCHEMA %s', name, pnnspid::regnamespace)
  FROM wanted JOIN pg_publication_namespace ON pnpubid = id
UNION ALL SELECT 5, false, format('ALTER PUBLICATION %I SET (%s)', name, options) FROM wanted WHERE NOT off AND NOT whole;

CREATE OR REPLACE FUNCTION fanlight.needs_repair(only_creating boolean) RETURNS boolean LANGUAGE plpgsql STABLE SET enable_nestloop = off AS $$
BEGIN
  RETURN EXISTS (SELECT FROM fanlight.repairs WHERE creates OR NOT only_creating)
    OR NOT only_creating AND (EXISTS (SELECT FROM fanlight.unidentified WHERE needs_identity) OR EXISTS (SELECT FROM fanlight.overidentified));
END $$;

-- Runs the repairs, and gives those that it ran.
CREATE OR REPLACE FUNCTION fanlight.repair(may_create boolean) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET enable_nestloop = off AS $$
DECLARE
  due text;
BEGIN
  PERFORM fanlight.check_caller();
  LOOP
    SELECT statement INTO due FROM fanlight.repairs WHERE may_create OR NOT creates ORDER BY step LIMIT 1;
    EXIT WHEN due IS NULL;
    PERFORM fanlight.run(due);
    RETURN NEXT due;
  END LOOP;
END $$;

-- The members whose updates fail, and that cannot leave their publication: an index build or a VACUUM has the lock.
CREATE OR REPLACE VIEW fanlight.trapped AS
SELECT id FROM fanlight.unidentified WHERE needs_identity AND publication = 'fanlight' AND (
  SELECT bool_or(mode = 'ShareUpdateExclusiveLock') AND NOT bool_or(mode ~ '^(Share|ShareRowExclusive|Exclusive|AccessExclusive)Lock$')
  FROM pg_locks WHERE granted AND relation = id AND database = (SELECT oid FROM pg_database WHERE datname = current_database()));

-- Frees those by making the publication anew, which locks no table. Its other members are then added and copied again.
CREATE OR REPLACE FUNCTION fanlight.free_trapped() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '20ms' SET enable_nestloop = off AS $$
BEGIN
  PERFORM fanlight.check_caller();
  IF EXISTS (SELECT FROM fanlight.trapped) THEN
    PERFORM fanlight.run('DROP PUBLICATION fanlight'::text);
    PERFORM fanlight.repair(true);
  END IF;
END $$;
