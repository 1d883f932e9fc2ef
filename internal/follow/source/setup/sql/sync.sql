-- Keeping the publication, the catalog document and the engine's copy of the rows exact.

-- PostgreSQL refuses updates of a published table that has no replica identity, so a table
-- without a key gets FULL. It gets its old identity back when it gains a key.
CREATE OR REPLACE FUNCTION fanlight.fix_identities() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT u.id, u.followed, u.key, c.relreplident, known.old_identity
           FROM fanlight.user_tables u JOIN pg_class c ON c.oid = u.id LEFT JOIN fanlight.tables known ON known.id = u.id
  LOOP
    IF t.followed AND t.relreplident <> 'f' AND (t.key IS NULL OR t.relreplident = 'n') THEN
      EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY FULL', t.id::regclass);
      INSERT INTO fanlight.tables (id, old_identity) VALUES (t.id, t.relreplident)
      ON CONFLICT (id) DO UPDATE SET old_identity = excluded.old_identity;
    ELSIF t.old_identity = 'd' AND t.relreplident = 'f' AND (t.key IS NOT NULL OR NOT t.followed) THEN
      EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY DEFAULT', t.id::regclass);
      UPDATE fanlight.tables SET old_identity = NULL WHERE id = t.id;
    END IF;
  END LOOP;
END $$;

-- Publishes every table that the log can follow, and lets the engine read it. The result lists
-- the tables of which the engine has no copy, or one that is no longer right.
CREATE OR REPLACE FUNCTION fanlight.publish_tables(engine name) RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
  t record;
  outdated oid[] := '{}';
  changed boolean;
BEGIN
  DELETE FROM fanlight.tables WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = id);
  FOR t IN SELECT u.id, u.followed, c.relnamespace, known.facts AS old_facts, fanlight.row_facts(u.id, u.key) AS facts,
             EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
                     WHERE prrelid = u.id AND pubname = 'fanlight') AS published,
             (SELECT coalesce(jsonb_object_agg(attnum, array_to_string(attmissingval, '')), '{}')
              FROM pg_attribute WHERE attrelid = u.id AND atthasmissing AND NOT attisdropped) AS missing
           FROM fanlight.user_tables u JOIN pg_class c ON c.oid = u.id LEFT JOIN fanlight.tables known ON known.id = u.id
           ORDER BY u.id
  LOOP
    IF t.published <> t.followed THEN
      EXECUTE format('ALTER PUBLICATION fanlight %s TABLE ONLY %s', CASE WHEN t.followed THEN 'ADD' ELSE 'DROP' END, t.id::regclass);
      UPDATE fanlight.tables SET copying = NULL, attempt = NULL WHERE id = t.id AND copying IS NOT NULL;
    END IF;
    CONTINUE WHEN NOT t.followed;
    IF NOT has_schema_privilege(engine, t.relnamespace, 'USAGE') THEN
      EXECUTE format('GRANT USAGE ON SCHEMA %s TO %I', t.relnamespace::regnamespace, engine);
    END IF;
    IF NOT has_table_privilege(engine, t.id, 'SELECT') THEN
      EXECUTE format('GRANT SELECT ON %s TO %I', t.id::regclass, engine);
    END IF;
    changed := NOT t.published OR t.old_facts IS NULL
      OR t.old_facts <> t.facts AND EXISTS (SELECT FROM jsonb_each(t.old_facts) WHERE t.facts -> key <> value);
    IF changed THEN
      outdated := outdated || t.id;
    END IF;
    -- VACUUM FULL makes PostgreSQL forget a missing value, but the engine's rows still lack the column.
    IF changed OR t.old_facts <> t.facts THEN
      INSERT INTO fanlight.tables AS known (id, facts, missing) VALUES (t.id, t.facts, t.missing)
      ON CONFLICT (id) DO UPDATE SET facts = t.facts, missing = CASE WHEN changed THEN '{}' ELSE known.missing END || t.missing;
    END IF;
  END LOOP;
  RETURN outdated;
END $$;

-- Puts a table's rows into the log. They go in batches, because PostgreSQL takes several times as
-- long to send a message for each row. concat prints a value as COPY does, and runs no user's cast.
CREATE OR REPLACE FUNCTION fanlight.resend_rows(id oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  fields text := (
    SELECT string_agg(format(CASE WHEN atttypid < 16384 AND typcategory IN ('B', 'D', 'N', 'T')
        THEN 'CASE num_nulls(%I) WHEN 0 THEN concat(%1$I) END'
        ELSE $f$CASE num_nulls(%I) WHEN 0 THEN replace(replace(replace(concat(%1$I) COLLATE "C", '\', '\\'), E'\t', '\t'), E'\n', '\n') END$f$
      END, attname), ', ' ORDER BY attnum)
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = id AND attnum > 0 AND attgenerated = '');
  line text;
  batch text[];
  bytes int := 0;
BEGIN
  FOR line IN EXECUTE format($f$SELECT array_to_string(ARRAY[%s]::text[], E'\t', '\N') || E'\n' FROM ONLY %s$f$, fields, id::regclass)
  LOOP
    batch := batch || line;
    bytes := bytes + octet_length(line);
    IF bytes >= 256 * 1024 THEN
      INSERT INTO fanlight.resend VALUES (id, array_to_string(batch, ''));
      batch := NULL;
      bytes := 0;
    END IF;
  END LOOP;
  INSERT INTO fanlight.resend SELECT id, array_to_string(batch, '') WHERE bytes > 0;
END $$;

-- Planning a query computes the constant parts of its table's index and statistics expressions, as
-- the current user. Here that is a superuser, who must not run another role's code. The answer
-- lasts, because creating either waits for this transaction.
CREATE OR REPLACE FUNCTION fanlight.plans_run_user_code(ids oid[]) RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (
    SELECT FROM pg_depend d
    LEFT JOIN pg_operator o ON d.refclassid = 'pg_operator'::regclass AND o.oid = d.refobjid
    JOIN pg_proc p ON p.oid = CASE d.refclassid WHEN 'pg_proc'::regclass THEN d.refobjid ELSE o.oprcode::oid END
    JOIN pg_authid owner ON owner.oid = p.proowner
    WHERE NOT owner.rolsuper AND (d.classid, d.objid) IN (
      SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = ANY (ids)
      UNION ALL SELECT 'pg_statistic_ext'::regclass::oid, oid FROM pg_statistic_ext WHERE stxrelid = ANY (ids)));

-- The settings fix the text of values, which the document holds in expressions and missing values.
CREATE OR REPLACE FUNCTION fanlight.sync() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET row_security = off SET client_min_messages = warning
SET DateStyle = 'ISO, MDY' SET IntervalStyle = postgres SET TimeZone = 'UTC' SET extra_float_digits = 3
SET bytea_output = hex SET lc_monetary = 'C' SET standard_conforming_strings = on SET quote_all_identifiers = off AS $$
DECLARE
  engine_role name;
  outdated oid[];
  had_rows oid[];
  small oid[];
  latest text;
BEGIN
  UPDATE fanlight.state SET syncing = true RETURNING engine INTO engine_role;
  had_rows := ARRAY(SELECT id FROM fanlight.tables WHERE facts IS NOT NULL);
  PERFORM fanlight.fix_identities();
  outdated := fanlight.publish_tables(engine_role);
  IF NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database() AND starts_with(slot_name, 'fanlight_')) THEN
    -- Nobody holds a copy. A slot that is created now waits for this transaction.
    outdated := '{}';
  ELSIF outdated <> '{}' THEN
    small := fanlight.mark_copies(outdated, had_rows);
  END IF;

  INSERT INTO fanlight.resend SELECT id, NULL FROM unnest(outdated) id;
  UPDATE fanlight.state SET role_epoch = role_epoch + fanlight.owners_changed()::int, ownership = ARRAY(SELECT fact FROM fanlight.ownership);
  latest := fanlight.document();
  UPDATE fanlight.catalog SET document = latest WHERE document <> latest;
  PERFORM fanlight.resend_rows(id) FROM unnest(small) id;
  DELETE FROM fanlight.resend;  -- TRUNCATE would wait for a running pg_dump.
  UPDATE fanlight.state SET syncing = false;
END $$;

-- Brings the document up to date with changes that fired no trigger.
CREATE OR REPLACE FUNCTION fanlight.catch_up() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.sync();
END $$;

-- A copy reads at an old snapshot, to which a truncated or rewritten table looks empty. This locks
-- the tables, and tells whether each still has the name and the file that it has in the snapshot.
CREATE OR REPLACE FUNCTION fanlight.hold_tables() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT u.id, c.relfilenode, format('%I.%I', n.nspname, c.relname) AS name
           FROM fanlight.user_tables u JOIN pg_class c ON c.oid = u.id JOIN pg_namespace n ON n.oid = c.relnamespace
           WHERE u.followed
  LOOP
    EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', t.name);
    IF t.name::regclass <> t.id OR pg_relation_filenode(t.id) <> t.relfilenode THEN
      RETURN false;
    END IF;
  END LOOP;
  RETURN true;
EXCEPTION WHEN undefined_table OR invalid_schema_name THEN
  RETURN false;
END $$;

-- A slot keeps the log from a record of running transactions on, and a new reader must read all of
-- that again. PostgreSQL writes such a record every 15 s. From version 16 it can be asked for more.
CREATE OR REPLACE FUNCTION fanlight.mark_restart_point(slot name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('server_version_num')::int >= 160000 AND EXISTS (
      SELECT FROM pg_replication_slots WHERE slot_name = slot AND confirmed_flush_lsn - restart_lsn > 4 * 1024 * 1024) THEN
    PERFORM pg_log_standby_snapshot();
  END IF;
END $$;
