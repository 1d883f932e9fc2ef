-- A table can be made under a left-out name or parent, and lose it before a setup or the reader looks. The catalogs
-- keep no history, so such a table is judged by its traces, and stays out where they leave the question open.

-- The schemas and tables that there are now. choose.sql keeps this while any pattern leaves tables out.
CREATE OR REPLACE FUNCTION fanlight.census() RETURNS jsonb LANGUAGE sql STABLE
  RETURN jsonb_build_object(
    'system', (SELECT concat(system_identifier) FROM pg_control_system()),
    'schemas', (SELECT jsonb_object_agg(concat(oid), nspname) FROM pg_namespace WHERE nspname !~ '^pg_'),
    'parents', (SELECT jsonb_agg(concat(oid) ORDER BY oid) FROM pg_class WHERE oid >= 16384 AND (relkind = 'p' OR relkind = 'r' AND relhassubclass) AND relpersistence <> 't'),
    'tables', (SELECT jsonb_object_agg(concat(oid), concat(relnamespace, '.', relname)) FROM pg_class
      WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace IS DISTINCT FROM (SELECT to_regnamespace('fanlight'))));

-- The last census. A restore gives new OIDs, so after one it has the schemas and tables whose names it had. It also has the
-- tables that the restore found there, if a later census had judged them: the slot has passed their birth, or the reader says so.
CREATE OR REPLACE FUNCTION fanlight.last_census() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  census jsonb := jsonb_in(textout((fanlight.kept('tables'::text))[2]));
  schemas jsonb := census -> 'schemas';
  judged int8;
BEGIN
  IF census IS NULL OR EXISTS (SELECT FROM pg_control_system(), pg_namespace
    WHERE census ->> 'system' = concat(system_identifier) AND nspname = 'fanlight' AND schemas ->> concat(oid) = nspname) THEN
    RETURN census;
  END IF;
  SELECT max(fanlight.command(horizon, '0'::cid)) INTO judged FROM (
    SELECT catalog_xmin FROM pg_replication_slots WHERE database = current_database() AND rtrim(slot_name, '0123456789') = ANY (fanlight.kept('slots'::text))
    UNION ALL SELECT xidin(textout(nullif(current_setting('fanlight.looked_at', true), '')))) horizons (horizon);
  RETURN jsonb_build_object('restored', true,
    'schemas', (SELECT jsonb_object_agg(concat(oid), nspname) FROM pg_namespace WHERE nspname IN (SELECT value FROM jsonb_each_text(schemas))),
    'tables', (SELECT jsonb_object_agg(concat(c.oid), concat(relnamespace, '.', relname)) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE c.oid IN (SELECT id FROM fanlight.new_tables('{}'::jsonb) WHERE birth < judged AND birth < (
          SELECT fanlight.command(xmin, cmin) FROM pg_attribute WHERE attnum = -1
            AND attrelid = (SELECT oid FROM pg_class WHERE relname = 'control' AND relnamespace = to_regnamespace('fanlight'))))
        OR (nspname, relname) IN (
        SELECT schemas ->> split_part(value, '.', 1), substr(value, strpos(value, '.') + 1) FROM jsonb_each_text(nullif(census -> 'tables', 'null')))));
END $$;

-- The command that wrote a catalog's row. A later one is greater.
CREATE OR REPLACE FUNCTION fanlight.command(transaction xid, command cid) RETURNS int8 LANGUAGE sql STABLE STRICT
  RETURN int8in(cidout(command)) - (age(transaction)::int8 << 32);

-- The tables that a census lacks. `birth` names the command that made one, since nothing writes a system column's row again.
CREATE OR REPLACE FUNCTION fanlight.new_tables(census jsonb) RETURNS TABLE (id oid, birth int8) LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  seen jsonb := coalesce(census -> 'tables', '{}');
BEGIN
  RETURN QUERY SELECT c.oid, (SELECT fanlight.command(a.xmin, a.cmin) FROM pg_attribute a WHERE attrelid = c.oid AND attnum = -1) FROM pg_class c
  WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace <> (SELECT to_regnamespace('fanlight')) AND NOT seen ? concat(c.oid);
END $$;

-- A table's name, as the sequences of its serial and identity columns have it. One of another transaction's may have been another table's.
CREATE OR REPLACE FUNCTION fanlight.names_by_sequences(table_id oid) RETURNS SETOF text LANGUAGE plpgsql STABLE ROWS 1 AS $$
BEGIN
  RETURN QUERY SELECT left(stem, -length(attname) - 1) FROM pg_depend d JOIN pg_class s ON s.oid = objid AND relkind = 'S'
  JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid), substring(concat(relname) FROM '^(.+)_seq[0-9]*$') stem
  WHERE (classid, refclassid, refobjid) = (s.tableoid, s.tableoid, table_id) AND octet_length(relname) < 60 AND right(stem, length(attname) + 1) = concat('_', attname)
    AND (SELECT count(DISTINCT concat(born.xmin)) FROM pg_attribute born WHERE born.attrelid IN (s.oid, table_id) AND born.attnum = -1) = 1;
END $$;

-- The names that such tables may have had, with NULL for any. One that has moved may come from any schema, and so may one whose new
-- schema was written later, by no grant or new owner. A rename writes the table's type again, and its key keeps the first name,
-- as does a sequence that was made with it.
--
-- A new owner writes the type too, and is too common to be taken for a rename. A move is taken for none if no command came between
-- it and the birth, or if the key bears the table's name. Behind all of those, the rows that a slot keeps still show a rename.
-- A table that takes a known one's name is wanted as that one was, and is suspected only of its key's.
CREATE OR REPLACE FUNCTION fanlight.former_names(census jsonb) RETURNS TABLE (id oid, schema text, name text)
LANGUAGE plpgsql STABLE STRICT SET enable_nestloop = on AS $$
DECLARE
  seen jsonb := nullif(census -> 'tables', 'null');
BEGIN
  RETURN QUERY WITH traces AS MATERIALIZED (
    SELECT u.id, birth, relnamespace, relname, reltype,
      concat(relnamespace, '.', relname) IN (SELECT value FROM jsonb_each_text(seen)) AS replaces,
      (SELECT fanlight.command(t.xmin, t.cmin) FROM pg_type t WHERE t.oid = reltype) AS typed,
      (SELECT fanlight.command(d.xmin, d.cmin) FROM pg_depend d
        WHERE classid = c.tableoid AND objid = c.oid AND refclassid = 'pg_namespace'::regclass LIMIT 1) AS placed,
      (SELECT fanlight.command(d.xmin, d.cmin) FROM pg_shdepend d WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND classid = c.tableoid AND objid = c.oid AND deptype = 'o') AS owned,
      (SELECT substring(conname FROM '^(.+)_pkey[0-9]*$') FROM pg_constraint
        WHERE conrelid = c.oid AND contype = 'p' AND octet_length(conname) < 60) AS first_name -- A longer one may have been cut.
    FROM fanlight.new_tables(census) u JOIN pg_class c ON c.oid = u.id
  ), schemas (number, name, written) AS (
    SELECT concat(oid), concat(nspname) COLLATE "C", NULL::int8 FROM pg_namespace UNION SELECT *, NULL FROM jsonb_each_text(census -> 'schemas')
    UNION SELECT concat(oid), NULL, fanlight.command(xmin, cmin) FROM pg_namespace n
    WHERE CASE WHEN nspname ~ '^pg_' OR census -> 'schemas' ? concat(oid) THEN false
      WHEN nspacl IS NULL AND NOT EXISTS (SELECT FROM pg_shdepend d WHERE classid = n.tableoid AND objid = n.oid AND d.xmin = n.xmin AND d.cmin = n.cmin) THEN true
      ELSE fanlight.was_renamed('pg_namespace'::text, oid, 'pg_namespace_nspname_index'::regclass, format('nspname = %L', nspname)) END)
  SELECT t.id, s.name, n.name FROM traces t
  JOIN schemas s ON (placed <> birth AND NOT replaces OR number = concat(relnamespace)) AND (written IS NULL OR written > birth), LATERAL (
    SELECT concat(relname) UNION SELECT first_name WHERE first_name IS NOT NULL AND (typed <> birth OR census ? 'restored')
    UNION SELECT fanlight.names_by_sequences(t.id) WHERE typed <> birth
    UNION SELECT NULL WHERE CASE WHEN (typed <> birth AND NOT replaces) IS NOT TRUE THEN false
      WHEN (typed = owned OR typed = placed AND (typed = birth + 1 OR first_name = relname)) IS NOT TRUE THEN true
      ELSE fanlight.was_renamed('pg_type'::text, reltype, 'pg_type_typname_nsp_index'::regclass,
        format(CASE WHEN placed = birth THEN 'typname = %L AND typnamespace = %L' ELSE 'typname = %L' END, relname, relnamespace)) END) n (name);
END $$;

-- The parents that such tables may have had. Leaving a parent writes the rows of all inherited columns again.
-- So does a column's default, even in CREATE TABLE, so columns that only their defaults have written prove nothing by themselves.
--
-- If all its columns were written, and none by a grant, those that a known parent has had written since do not count, nor any of one that is gone.
CREATE OR REPLACE FUNCTION fanlight.former_parents(census jsonb) RETURNS TABLE (child oid, parent oid)
LANGUAGE plpgsql STABLE STRICT SET enable_nestloop = on AS $$
BEGIN
  RETURN QUERY WITH columns AS (
    SELECT id, birth, attacl, attname, atttypid, fanlight.command(a.xmin, a.cmin) <> birth AS written,
      EXISTS (SELECT FROM pg_attrdef d WHERE (adrelid, adnum) = (attrelid, attnum) AND d.xmin = a.xmin AND d.cmin = a.cmin) AS defaulted
    FROM fanlight.new_tables(census) JOIN pg_attribute a ON attrelid = id AND attnum > 0 WHERE NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = id)
  ), orphans AS MATERIALIZED (
    SELECT id, birth, every(written AND attacl IS NULL) AS wholly, array_agg(concat(atttypid, ' ', attname)) FILTER (WHERE written) AS names,
      array_agg(concat(atttypid, ' ', attname)) FILTER (WHERE defaulted) AS defaults
    FROM columns GROUP BY id, birth HAVING bool_or(written AND NOT defaulted)
  ), inherited AS MATERIALIZED (
    SELECT c.oid, concat(atttypid, ' ', attname) AS name, census -> 'parents' ? concat(c.oid) AS known,
      fanlight.command(a.xmin, a.cmin) AS written
    FROM pg_class c JOIN pg_attribute a ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
    WHERE c.oid >= 16384 AND (relkind = 'p' OR relkind = 'r' AND relhassubclass) AND EXISTS (TABLE orphans))
  SELECT o.id, p.oid FROM orphans o, inherited p, LATERAL (SELECT p.name = ANY (o.names)) m (matches)
  WHERE o.id <> p.oid GROUP BY o.id, p.oid
  HAVING every(matches OR o.wholly AND p.known IS TRUE AND p.written > o.birth) AND bool_or(matches AND p.name <> ALL (coalesce(o.defaults, '{}')))
  UNION ALL SELECT o.id, gone FROM orphans o, jsonb_array_elements_text(nullif(census -> 'parents', 'null')) listed, oidin(textout(listed)) gone
  WHERE o.wholly AND NOT EXISTS (SELECT FROM pg_class c WHERE c.oid = gone) AND NOT EXISTS ( -- A restore has made it again.
    SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, jsonb_extract_path_text(census, 'tables', listed) known
    WHERE relname = substr(known, strpos(known, '.') + 1)::name AND nspname = census -> 'schemas' ->> split_part(known, '.', 1));
END $$;
