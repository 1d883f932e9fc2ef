CREATE SCHEMA IF NOT EXISTS fanlight;

-- A slot keeps the log from a record of running transactions on, and a new reader must read all of
-- that again. PostgreSQL writes such a record every 15 s. From version 16 it can be asked for more.
CREATE OR REPLACE FUNCTION fanlight.mark_restart_point(slot name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF has_function_privilege(to_regproc('pg_log_standby_snapshot'), 'EXECUTE') AND EXISTS (
      SELECT FROM pg_replication_slots WHERE slot_name = slot AND confirmed_flush_lsn - restart_lsn > 4 * 1024 * 1024) THEN
    PERFORM pg_log_standby_snapshot();
  END IF;
END $$;
