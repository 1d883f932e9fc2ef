-- Tables that are copied again after the migration that voided them, while the others go on.

-- Decides how the rows of voided tables reach the engine. Those in the result are small, and the
-- caller sends them in this transaction. The others are marked, and the engine copies them afterwards.
-- `kept_rows` lists tables that the transaction did not rewrite. Its snapshot may be too old for them.
CREATE OR REPLACE FUNCTION fanlight.mark_copies(voided oid[], kept_rows oid[]) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  room bigint := (SELECT resend_bytes FROM fanlight.state);
  small oid[] := '{}';
  t record;
  marked boolean;
BEGIN
  -- An open transaction's changes would be logged as the table was when they were made.
  FOR t IN SELECT id FROM unnest(voided) id LOOP
    EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE', t.id::regclass);
  END LOOP;
  FOR t IN SELECT id, CASE WHEN pg_relation_size(id) > 0 THEN pg_table_size(id) ELSE 0 END AS bytes
           FROM unnest(voided) id ORDER BY bytes, id
  LOOP
    marked := t.bytes > 0 AND (t.bytes > room OR fanlight.plans_run_user_code(ARRAY[t.id])
      OR t.id = ANY (kept_rows) AND current_setting('transaction_isolation') <> 'read committed');
    UPDATE fanlight.tables SET copying = CASE WHEN marked THEN nextval('fanlight.resend_n_seq') END, attempt = NULL WHERE id = t.id;
    IF t.bytes > 0 AND NOT marked THEN
      small := small || t.id;
      room := room - t.bytes;
    END IF;
  END LOOP;
  RETURN small;
END $$;

-- Starts an attempt at copying a marked table, and ends any other. The result is NULL if the table is
-- not marked. Like the next function, it gives up on a lock before a deadlock could abort a migration.
CREATE OR REPLACE FUNCTION fanlight.begin_copy(table_id oid) RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
  UPDATE fanlight.tables SET attempt = nextval('fanlight.resend_n_seq') WHERE id = table_id AND copying IS NOT NULL RETURNING attempt
$$;

-- Logs a step of an attempt, which the engine has packed. The last one clears the mark. The result is a
-- position before the step's commit, or NULL if the attempt is over. The row lock puts every step in
-- the log before whatever ends its attempt.
CREATE OR REPLACE FUNCTION fanlight.send_copy(table_id oid, attempt bigint, ops bytea, last boolean) RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $$
DECLARE
  step bigint;
BEGIN
  IF last THEN
    PERFORM FROM fanlight.state FOR UPDATE;
  END IF;
  PERFORM FROM fanlight.tables t WHERE t.id = table_id AND t.attempt = send_copy.attempt FOR SHARE;
  IF NOT FOUND THEN
    RETURN NULL;
  END IF;
  INSERT INTO fanlight.resend (table_id, ops) VALUES (table_id, ops) RETURNING n INTO step;
  DELETE FROM fanlight.resend WHERE n = step;
  IF last THEN
    UPDATE fanlight.tables SET copying = NULL, attempt = NULL WHERE id = table_id;
    PERFORM fanlight.catch_up();
  END IF;
  RETURN pg_current_wal_insert_lsn();
END $$;

-- Clears all marks, for a copy of every table. Whoever still follows the log must make one too.
CREATE OR REPLACE FUNCTION fanlight.abandon_copies() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM FROM fanlight.state FOR UPDATE;
  IF EXISTS (SELECT FROM fanlight.tables WHERE copying IS NOT NULL) THEN
    TRUNCATE fanlight.recopy;
    UPDATE fanlight.tables SET copying = NULL, attempt = NULL WHERE copying IS NOT NULL;
    PERFORM fanlight.catch_up();
  END IF;
END $$;
