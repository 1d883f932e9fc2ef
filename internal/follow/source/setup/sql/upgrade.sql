-- Removes what the release with event triggers installed, apart from the engine's role and its password.
-- Nodes then copy the tables again.
DO $$
DECLARE
  engine name;
  slots name[] := ARRAY(SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND plugin = 'pgoutput' AND NOT temporary AND
-- include own-slot
  );
BEGIN
  IF NOT EXISTS (SELECT FROM pg_proc WHERE pronamespace = to_regnamespace('fanlight') AND proname = 'before_ddl') THEN
    RETURN;
  END IF;
  IF EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'fanlight node %') THEN
    RAISE object_in_use USING MESSAGE = 'nodes of the last release are connected: stop them all first';
  END IF;
  SET LOCAL fanlight.replaced_setup = on;
  DROP EVENT TRIGGER IF EXISTS fanlight_before_ddl, fanlight_after_ddl, fanlight_after_drop, fanlight_before_rewrite;
  SELECT rolname INTO engine FROM fanlight.state JOIN pg_roles ON rolname = state.engine;
  DROP PUBLICATION IF EXISTS fanlight;
  PERFORM set_config('fanlight.own', string_agg(kind || ' ' || name, ','), true) FROM (VALUES
    ('table', '{catalog,control,recopy,resend,state,tables}'::text[]),
    ('view', '{described_functions,described_roles,described_settings,described_tables,described_views,ownership,roles,settings,user_tables}'),
    ('function', '{abandon_copies,after_ddl,before_commit,before_ddl,before_rewrite,begin_copy,catch_up,column_type,current_stamp,
      describe_arguments,describe_collation,describe_columns,describe_relation,document,fix_identities,grants,hold_tables,in_extension,
      index_columns,is_ignored,is_own,is_user_schema,log_roles,mark_copies,mark_restart_point,may_be_temporary,owners_changed,
      plans_run_user_code,publish_tables,read_log,resend_rows,role_stamp,row_facts,send_copy,sync,triggers_enabled,type_of}')
  ) made (kind, names), unnest(names) name;
-- include drop-schema
  IF engine NOT IN (SELECT ('fanlight_' || datname)::name FROM pg_database WHERE datname <> current_database()) THEN
    EXECUTE format('DROP OWNED BY %I', engine);
    EXECUTE format('ALTER ROLE %I RESET ALL', engine);
    PERFORM set_config('fanlight.engine', engine, true);
  END IF;
  PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ANY (slots);
END $$;
