CREATE SCHEMA IF NOT EXISTS fanlight;

-- A slot keeps the log from a record of running transactions on, and a new reader must read all of
-- that again. PostgreSQL writes such a record every 15 s. From version 16 it can be asked for more.
--
-- Every release has this function, so every release's dump replaces it. That is why its text has the schema's edition.
CREATE OR REPLACE FUNCTION fanlight.mark_restart_point(slot name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
-- Edition EDITION
BEGIN
  PERFORM fanlight.check_caller();
  IF has_function_privilege(to_regproc('pg_log_standby_snapshot'), 'EXECUTE') AND EXISTS (
      SELECT FROM pg_replication_slots WHERE slot_name = slot AND confirmed_flush_lsn - restart_lsn > 4 * 1024 * 1024) THEN
    PERFORM pg_log_standby_snapshot();
  END IF;
END $$;

-- Earlier releases had other views and functions. Nothing is dropped at a later run, since that would fail a dump that is under way.
DROP VIEW IF EXISTS fanlight.described_settings, fanlight.setting_claims;
DROP FUNCTION IF EXISTS fanlight.settings_stamp, fanlight.unseen_tables, fanlight.next_record(jsonb), fanlight.options_on_login, fanlight.may_await_standby, fanlight.may_be_committing;
DO $$
BEGIN
  IF (SELECT string_agg(attname, ',' ORDER BY attnum) FROM pg_attribute WHERE attrelid = to_regclass('fanlight.settings')) <> 'setdatabase,setrole,version,setconfig' THEN
    DROP VIEW IF EXISTS fanlight.settings;
  END IF;
END $$;
