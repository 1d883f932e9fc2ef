-- The lease of the node that reads the log, and its heartbeat, are a row of fanlight.control.

-- What outlasts a crash or a failover, which empty that table. The sequence holds the term, and its comment
-- the version and the document.
CREATE SEQUENCE IF NOT EXISTS fanlight.lease MINVALUE 0;

-- If the application's event trigger refuses the comment, an older lease stays. After a crash that costs a new copy.
-- The setting counts the IDs that the comment took, so that a reader does not take them for others' transactions.
CREATE OR REPLACE FUNCTION fanlight.keep_control(version bigint, term bigint, document text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' AS $$
BEGIN
  PERFORM fanlight.check_caller();
  PERFORM setval('fanlight.lease', term);
  PERFORM fanlight.run(format('COMMENT ON SEQUENCE fanlight.lease IS %L', concat(version, ' ', document)));
  PERFORM set_config('fanlight.subtransactions', '1', true);
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Fanlight''s lease will not outlast a crash: %', SQLERRM;
END $$;

-- A row that a dump brings back gets no id, so it neither collides with the nodes' row nor stands in for it. Only a
-- generated column can do that: it is left out of dumps, and a restore may disable triggers. The function is called
-- immutable for that column's sake, which no update computes again.
CREATE OR REPLACE FUNCTION fanlight.control_id() RETURNS int LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN current_setting('fanlight.restoring_control', true) = 'on' THEN 1 END;
END $$;

-- The table is unlogged, so that no publication FOR ALL TABLES carries it, and clearing its old versions cancels no
-- query on a standby. Nor may ANALYZE leave old versions of its statistics, or VACUUM lock it.
CREATE UNLOGGED TABLE IF NOT EXISTS fanlight.control (
  id int GENERATED ALWAYS AS (fanlight.control_id()) STORED CONSTRAINT control_pkey UNIQUE,
  version bigint NOT NULL, term bigint NOT NULL, beat bigint NOT NULL, document text NOT NULL)
WITH (autovacuum_analyze_threshold = 2147483647, vacuum_truncate = off);

-- What a restore makes takes the database's default privileges, until nodes take them back. The schema is open for dumps,
-- so only this keeps their holders from the row meanwhile.
CREATE OR REPLACE FUNCTION fanlight.guard_control() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT pg_has_role((SELECT relowner FROM pg_class WHERE oid = TG_RELID), 'USAGE') THEN
    IF NOT EXISTS (SELECT FROM pg_roles WHERE rolreplication AND rolname = current_user) THEN
      RAISE insufficient_privilege USING MESSAGE = 'permission denied: only nodes and the login of the setup may write fanlight.control';
    END IF;
  END IF;
  RETURN NULL;
END $$;

-- Drops each trigger but the guard. A guard that was missing stays so unless it is asked for, since a restore may be about to make it.
-- Changing a trigger holds up heartbeats. The condition spares them the call: members of those roles may use any schema.
CREATE OR REPLACE FUNCTION fanlight.mend_triggers(wants_guard boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
  other name;
BEGIN
  LOCK TABLE fanlight.control IN ROW EXCLUSIVE MODE;
  FOR other IN
-- include other-triggers
  LOOP
    PERFORM fanlight.run(format('DROP TRIGGER %I ON fanlight.control', other));
    wants_guard := wants_guard OR other = 'guard';
    RAISE WARNING 'dropped the trigger % on fanlight.control, which is not Fanlight''s', other;
  END LOOP;
  IF wants_guard AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass('fanlight.control') AND tgname = 'guard') THEN
    PERFORM fanlight.run($guard$CREATE TRIGGER guard BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON fanlight.control
      WHEN (NOT (pg_catalog.pg_has_role('pg_read_all_data', 'USAGE') OR pg_catalog.pg_has_role('pg_write_all_data', 'USAGE')))
      EXECUTE FUNCTION fanlight.guard_control()$guard$::text);
  END IF;
END $$;

-- Changes the row if it is as expected. A NULL expects nothing, or changes nothing. A new document is a new version.
CREATE OR REPLACE FUNCTION fanlight.write_control(if_version bigint, if_term bigint, if_beat bigint, new_term bigint, new_beat bigint, new_document text)
RETURNS TABLE (version bigint, term bigint, beat bigint, document text) LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  RETURN QUERY UPDATE fanlight.control c
  SET version = c.version + (new_document IS NOT NULL)::int, term = coalesce(new_term, c.term), beat = coalesce(new_beat, c.beat), document = coalesce(new_document, c.document)
  WHERE fanlight.safe_to_write() AND id = 1 AND (c.version, c.term, c.beat) = (coalesce(if_version, c.version), coalesce(if_term, c.term), coalesce(if_beat, c.beat))
  RETURNING c.version, c.term, c.beat, c.document;
END $$;

-- Whether another role may set the term, as the holders of default privileges may after a restore. Nodes then go by the terms that they know.
CREATE OR REPLACE FUNCTION fanlight.lease_is_open() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_class, aclexplode(relacl) WHERE oid = 'fanlight.lease'::regclass AND privilege_type <> 'SELECT' AND grantee <> relowner
    AND grantee NOT IN (SELECT oid FROM pg_roles WHERE rolreplication));
END $$;

-- It names the key, so that it fails on a table that a restore has yet to fill.
CREATE OR REPLACE FUNCTION fanlight.restore_control() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config('fanlight.restoring_control', 'on', true);
  INSERT INTO fanlight.control (version, term, beat, document)
  SELECT coalesce(int8in(textout(kept[1])), 0), CASE WHEN fanlight.lease_is_open() THEN 0 ELSE last_value END, 0, coalesce(kept[2], '')
  FROM fanlight.lease, regexp_match(obj_description('fanlight.lease'::regclass, 'pg_class'), '^([0-9]+) (.*)$') kept
  WHERE fanlight.safe_to_write() ON CONFLICT (id) DO NOTHING;
  PERFORM set_config('fanlight.restoring_control', '', true);
  DELETE FROM fanlight.control WHERE id IS NULL;
END $$;

-- Earlier releases logged the table, and gave it a plain key. A restore that was cut short leaves it without any.
DO $$
BEGIN
  PERFORM fanlight.mend_triggers(true);
  IF (SELECT relpersistence = 'p' FROM pg_class WHERE oid = 'fanlight.control'::regclass) THEN
    SET LOCAL fanlight.restoring_control = on;
    ALTER TABLE fanlight.control SET UNLOGGED, SET (autovacuum_analyze_threshold = 2147483647, vacuum_truncate = off), DROP id;
    ALTER TABLE fanlight.control ADD id int GENERATED ALWAYS AS (fanlight.control_id()) STORED CONSTRAINT control_pkey UNIQUE;
    PERFORM fanlight.keep_control(version, term, document) FROM fanlight.control;
  END IF;
  IF to_regclass('fanlight.control_pkey') IS NULL THEN
    ALTER TABLE fanlight.control ADD CONSTRAINT control_pkey UNIQUE (id);
  END IF;
  PERFORM fanlight.restore_control();
END $$;
