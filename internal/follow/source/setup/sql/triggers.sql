-- The event triggers. They fire in every session, also under session_replication_role = replica.

-- Commands that change nothing in the document, and must not wait for other DDL. In a database
-- that was restored without its rows or without the engine's role, every command is ignored.
CREATE OR REPLACE FUNCTION fanlight.is_ignored(tag text) RETURNS boolean LANGUAGE sql STABLE
  RETURN tag IN ('SECURITY LABEL', 'REFRESH MATERIALIZED VIEW', 'REINDEX') OR tag = 'COMMENT' AND current_query() !~* 'schema fanlight'
    OR tag ~ ' (SEQUENCE|TRIGGER|SUBSCRIPTION)$' AND tag <> 'DROP SEQUENCE'
    OR NOT EXISTS (SELECT FROM fanlight.state JOIN pg_roles ON rolname = engine WHERE NOT syncing);

-- Commands that applications run on temporary tables, where they must not wait for other DDL either.
CREATE OR REPLACE FUNCTION fanlight.may_be_temporary(tag text) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN tag IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'CREATE INDEX', 'DROP TABLE');

-- Locking before the command takes its own locks keeps two DDL transactions from deadlocking.
-- It is only an ordering: fanlight.sync locks in any case.
CREATE OR REPLACE FUNCTION fanlight.before_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- DROP INDEX CONCURRENTLY fails if its transaction has written, and a row lock is a write.
  IF fanlight.is_ignored(tg_tag) OR tg_tag = 'DROP INDEX' AND current_query() ~* 'concurrently' THEN
    RETURN;
  END IF;
  IF tg_tag <> 'CREATE INDEX' AND NOT (fanlight.may_be_temporary(tg_tag)
      AND (pg_my_temp_schema() <> 0 OR current_query() ~* '\m(pg_)?temp(orary)?\M')) THEN
    PERFORM FROM fanlight.state FOR UPDATE;
  END IF;
  IF fanlight.owners_changed() THEN  -- This command may hide that.
    PERFORM fanlight.catch_up();
  END IF;
  IF tg_tag = 'ALTER TABLE' AND current_query() ~* 'concurrently' THEN
    UPDATE fanlight.state SET id = id;
  END IF;
END $$;

-- DETACH PARTITION CONCURRENTLY acts at a commit of its own, before its event trigger fires.
CREATE OR REPLACE FUNCTION fanlight.before_commit() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.sync();
  RETURN NULL;
END $$;
DROP TRIGGER IF EXISTS before_commit ON fanlight.state;
CREATE CONSTRAINT TRIGGER before_commit AFTER UPDATE OF id ON fanlight.state INITIALLY DEFERRED
FOR EACH ROW EXECUTE FUNCTION fanlight.before_commit();
ALTER TABLE fanlight.state ENABLE ALWAYS TRIGGER before_commit;

CREATE OR REPLACE FUNCTION fanlight.after_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF fanlight.is_ignored(tg_tag) THEN
    RETURN;
  ELSIF tg_event = 'sql_drop' THEN
    IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE original AND NOT is_temporary) THEN
      PERFORM fanlight.sync();
    END IF;
  ELSIF tg_tag = 'DROP INDEX' THEN
    PERFORM fanlight.catch_up();
  ELSIF NOT fanlight.may_be_temporary(tg_tag) THEN
    PERFORM fanlight.sync();
  ELSIF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp') THEN
    PERFORM fanlight.sync();
  END IF;
END $$;

CREATE OR REPLACE FUNCTION fanlight.before_rewrite() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  UPDATE fanlight.tables SET facts = NULL WHERE id = pg_event_trigger_table_rewrite_oid();
END $$;

-- Only the engine may use the schema, whatever default privileges the database has. The database's
-- owner may read the tables, because pg_dump fails without that.
DO $$
DECLARE
  engine name := (SELECT engine FROM fanlight.state);
  others text := (SELECT concat_ws(', ', 'PUBLIC', string_agg(DISTINCT grantee::regrole::text, ', '))
                  FROM pg_default_acl, aclexplode(defaclacl) WHERE grantee <> 0 AND grantee <> current_user::text::regrole);
BEGIN
  EXECUTE format('REVOKE ALL ON SCHEMA fanlight FROM %s', others);
  EXECUTE format('REVOKE ALL ON ALL TABLES IN SCHEMA fanlight FROM %s', others);
  EXECUTE format('REVOKE ALL ON ALL FUNCTIONS IN SCHEMA fanlight FROM %s', others);
  EXECUTE format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), engine);
  EXECUTE format('GRANT USAGE ON SCHEMA fanlight TO %I', engine);
  EXECUTE format('GRANT SELECT ON fanlight.catalog TO %I', engine);
  EXECUTE format('GRANT SELECT, UPDATE ON fanlight.control TO %I', engine);
  EXECUTE format('GRANT EXECUTE ON FUNCTION fanlight.read_log, fanlight.current_stamp, fanlight.log_roles, '
    'fanlight.catch_up, fanlight.hold_tables, '
    'fanlight.mark_restart_point, fanlight.begin_copy, fanlight.send_copy, fanlight.abandon_copies TO %I', engine);
  GRANT USAGE ON SCHEMA fanlight TO pg_database_owner;
  GRANT SELECT ON fanlight.catalog, fanlight.control, fanlight.recopy, fanlight.resend, fanlight.resend_n_seq,
    fanlight.state, fanlight.tables TO pg_database_owner;
END $$;

CREATE EVENT TRIGGER fanlight_before_ddl ON ddl_command_start EXECUTE FUNCTION fanlight.before_ddl();
CREATE EVENT TRIGGER fanlight_after_ddl ON ddl_command_end EXECUTE FUNCTION fanlight.after_ddl();
CREATE EVENT TRIGGER fanlight_after_drop ON sql_drop WHEN TAG IN ('DROP TABLE') EXECUTE FUNCTION fanlight.after_ddl();
CREATE EVENT TRIGGER fanlight_before_rewrite ON table_rewrite EXECUTE FUNCTION fanlight.before_rewrite();
ALTER EVENT TRIGGER fanlight_before_ddl ENABLE ALWAYS;
ALTER EVENT TRIGGER fanlight_after_ddl ENABLE ALWAYS;
ALTER EVENT TRIGGER fanlight_after_drop ENABLE ALWAYS;
ALTER EVENT TRIGGER fanlight_before_rewrite ENABLE ALWAYS;

SELECT fanlight.sync();
