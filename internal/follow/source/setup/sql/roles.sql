-- Changes to roles, REASSIGN OWNED and ALTER DATABASE fire no trigger, and are not in the logical
-- stream. The engine finds their commits in the physical log, and then asks for a new document.

ALTER TABLE fanlight.state DROP IF EXISTS database_facts, DROP IF EXISTS owners,
  ADD IF NOT EXISTS ownership text[],      -- the facts of fanlight.ownership that the document has
  ADD IF NOT EXISTS snapshot text;         -- set only inside fanlight.log_roles

-- The engines' own roles are left out, so that setting up another database disturbs nobody.
CREATE OR REPLACE VIEW fanlight.roles AS
SELECT oid, xmin AS version, rolname, rolsuper, rolinherit, rolbypassrls FROM pg_authid
WHERE NOT (rolreplication AND starts_with(rolname, 'fanlight_'));

-- Part of a segment of the log, as far as it is on disk. Any role with REPLICATION can read as much.
CREATE OR REPLACE FUNCTION fanlight.read_log(segment pg_lsn, skip int, most int) RETURNS bytea
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  bytes bigint := least(most, pg_current_wal_flush_lsn() - segment - skip);
BEGIN
  IF bytes <= 0 THEN
    RETURN '';
  END IF;
  RETURN pg_read_binary_file('pg_wal/' || pg_walfile_name(segment + 1), skip, bytes, true);
END $$;

-- Who owns each table, view, function and schema. Built-in objects have OIDs below 16384. The version
-- of the dependency on the owner also shows a change that was undone.
CREATE OR REPLACE VIEW fanlight.ownership AS
SELECT concat_ws(' ', o.id, o.owner, d.xmin) AS fact, coalesce(d.xmin, o.version) AS written_by
FROM (
  SELECT tableoid, oid, relowner, xmin FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v') AND relpersistence = 'p'
  UNION ALL SELECT tableoid, oid, proowner, xmin FROM pg_proc WHERE oid >= 16384
    AND pronamespace NOT IN (SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp'))
  UNION ALL SELECT tableoid, oid, nspowner, xmin FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_')) o (class, id, owner, version)
LEFT JOIN pg_shdepend d ON d.classid = o.class AND d.objid = o.id AND d.deptype = 'o'
  AND d.dbid = (SELECT oid FROM pg_database WHERE datname = current_database());

-- A row that can be seen while its transaction is in progress is this transaction's own.
CREATE OR REPLACE FUNCTION fanlight.is_own(writer xid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
  own bigint := pg_current_xact_id_if_assigned()::text;
BEGIN
  RETURN pg_xact_status((own + ((writer::text::bigint - own) & 4294967295))::text::xid8) IS NOT DISTINCT FROM 'in progress';
EXCEPTION WHEN invalid_parameter_value THEN  -- It is older than this one, and was taken for one in the future.
  RETURN false;
END $$;

-- Whether another transaction has changed an owner since the document was written.
CREATE OR REPLACE FUNCTION fanlight.owners_changed() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    WITH unknown AS MATERIALIZED (
      SELECT written_by FROM fanlight.ownership WHERE fact NOT IN (SELECT unnest(ownership) FROM fanlight.state))
    SELECT FROM unknown, fanlight.state WHERE ownership IS NOT NULL AND NOT fanlight.is_own(written_by));
END $$;

CREATE OR REPLACE FUNCTION fanlight.role_stamp() RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT md5((role_epoch, (SELECT datdba FROM pg_database WHERE datname = current_database()),
    fanlight.settings_stamp(),
    ARRAY(SELECT (oid, version) FROM fanlight.roles ORDER BY oid),
    ARRAY(SELECT (member, roleid, xmin) FROM pg_auth_members ORDER BY member, roleid, xmin::text))::text) FROM fanlight.state);
END $$;

CREATE OR REPLACE FUNCTION fanlight.triggers_enabled() RETURNS boolean LANGUAGE sql STABLE
  RETURN (SELECT count(*) = 4 FROM pg_event_trigger WHERE starts_with(evtname, 'fanlight_') AND evtenabled = 'A');

-- It equals the document's stamp only if the document has the current roles and owners.
CREATE OR REPLACE FUNCTION fanlight.current_stamp() RETURNS text
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF NOT fanlight.triggers_enabled() THEN
    RAISE object_not_in_prerequisite_state USING MESSAGE = 'Fanlight''s event triggers are disabled: run fanlight setup again';
  END IF;
  RETURN CASE WHEN fanlight.owners_changed() THEN '' ELSE fanlight.role_stamp() END;
END $$;

-- Logs a document that says which transactions it has seen, in a commit that does nothing else.
CREATE OR REPLACE FUNCTION fanlight.log_roles() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM FROM fanlight.state FOR UPDATE;
  UPDATE fanlight.state SET snapshot = pg_current_snapshot();
  PERFORM fanlight.current_stamp();
  PERFORM fanlight.sync();
  UPDATE fanlight.state SET snapshot = NULL;
END $$;

DROP FUNCTION IF EXISTS fanlight.check_roles, fanlight.role_versions, fanlight.database_facts, fanlight.owners, fanlight.catch_up(text);
