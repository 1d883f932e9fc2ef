DO $$
DECLARE
  engine name;
  t record;
BEGIN
  IF to_regclass('fanlight.state') IS NULL THEN
    RETURN;
  END IF;
  engine := (SELECT state.engine FROM fanlight.state);
  PERFORM pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = engine AND datname = current_database();
  PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots
  WHERE database = current_database() AND starts_with(slot_name, 'fanlight_') AND NOT temporary;

  DROP PUBLICATION IF EXISTS fanlight;
  FOR t IN SELECT id, old_identity FROM fanlight.tables JOIN pg_class c ON c.oid = id
           WHERE old_identity IS NOT NULL AND c.relreplident = 'f'
  LOOP
    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', t.id::regclass,
      CASE t.old_identity WHEN 'd' THEN 'DEFAULT' ELSE 'NOTHING' END);
  END LOOP;
  DROP SCHEMA fanlight CASCADE;
  -- A copy of another database names that one's role, until the setup has run in it.
  IF EXISTS (SELECT FROM pg_roles WHERE rolname = engine)
    AND engine NOT IN (SELECT ('fanlight_' || datname)::name FROM pg_database WHERE datname <> current_database()) THEN
    EXECUTE format('DROP OWNED BY %I', engine);
    EXECUTE format('DROP ROLE %I', engine);
  END IF;
END $$;
