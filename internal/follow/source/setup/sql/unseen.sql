-- A table can be made under a left-out name or parent, and lose it before a setup or the reader looks. The catalogs
-- keep no history, so such a table is judged by its traces, and stays out where they leave the question open.

-- The schemas and tables that there are now. choose.sql keeps this while any pattern leaves tables out.
CREATE OR REPLACE FUNCTION fanlight.census() RETURNS jsonb LANGUAGE sql STABLE
  RETURN jsonb_build_object(
    'system', (SELECT concat(system_identifier) FROM pg_control_system()),
    'schemas', (SELECT jsonb_object_agg(concat(oid), nspname) FROM pg_namespace WHERE nspname !~ '^pg_'),
    'tables', (SELECT jsonb_object_agg(concat(oid), concat(relnamespace, '.', relname)) FROM pg_class
      WHERE oid >= 16384 AND relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND relnamespace IS DISTINCT FROM (SELECT to_regnamespace('fanlight'))));

-- The last census. It is NULL after a restore, which gives new OIDs.
CREATE OR REPLACE FUNCTION fanlight.last_census() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  census jsonb := jsonb_in(textout((fanlight.kept('tables'))[2]));
BEGIN
  RETURN (SELECT census FROM pg_control_system(), pg_namespace
    WHERE census ->> 'system' = concat(system_identifier) AND nspname = 'fanlight' AND census -> 'schemas' ->> concat(oid) = nspname);
END $$;

-- The tables that a census lacks. `birth` names the command that made one, since nothing writes a system column's row again.
CREATE OR REPLACE FUNCTION fanlight.unseen_tables(census jsonb) RETURNS TABLE (id oid, birth text) LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  seen jsonb := coalesce(census -> 'tables', '{}');
BEGIN
  RETURN QUERY SELECT c.oid, (SELECT concat(a.xmin, ' ', a.cmin) FROM pg_attribute a WHERE attrelid = c.oid AND attnum = -1) FROM pg_class c
  WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND relnamespace <> (SELECT to_regnamespace('fanlight')) AND NOT seen ? concat(c.oid);
END $$;

-- The names that such tables may have had. One that has moved may come from any schema. A rename writes the table's
-- type again, and its key keeps the first name. Without such a key the name is NULL.
-- A table that takes a known one's name is suspected only of its key's.
CREATE OR REPLACE FUNCTION fanlight.former_names(census jsonb) RETURNS TABLE (id oid, schema text, name text)
LANGUAGE plpgsql STABLE STRICT SET enable_nestloop = on AS $$
BEGIN
  RETURN QUERY WITH traces AS MATERIALIZED (
    SELECT u.id, birth, relnamespace, relname,
      concat(relnamespace, '.', relname) IN (SELECT value FROM jsonb_each_text(nullif(census -> 'tables', 'null'))) AS replaces,
      (SELECT concat(t.xmin, ' ', t.cmin) FROM pg_type t WHERE t.oid = reltype) AS typed,
      (SELECT concat(d.xmin, ' ', d.cmin) FROM pg_depend d
        WHERE classid = c.tableoid AND objid = c.oid AND refclassid = 'pg_namespace'::regclass LIMIT 1) AS placed,
      (SELECT concat(d.xmin, ' ', d.cmin) FROM pg_shdepend d WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND classid = c.tableoid AND objid = c.oid AND deptype = 'o') AS owned,
      (SELECT nullif(substring(conname FROM '^(.+)_pkey[0-9]*$'), relname) FROM pg_constraint
        WHERE conrelid = c.oid AND contype = 'p' AND octet_length(conname) < 60) AS first_name -- A longer one may have been cut.
    FROM fanlight.unseen_tables(census) u JOIN pg_class c ON c.oid = u.id
  ), schemas (number, name) AS (
    SELECT concat(oid), concat(nspname) COLLATE "C" FROM pg_namespace UNION SELECT * FROM jsonb_each_text(census -> 'schemas'))
  SELECT t.id, s.name, n.name FROM traces t JOIN schemas s ON placed <> birth AND NOT replaces OR number = concat(relnamespace), LATERAL (
    SELECT concat(relname) UNION SELECT first_name
    WHERE typed <> birth AND (first_name IS NOT NULL OR typed <> placed AND typed IS DISTINCT FROM owned AND NOT replaces)) n (name);
END $$;

-- The parents that such tables may have had. Leaving a parent writes the rows of all inherited columns again.
-- So does a column's default, even in CREATE TABLE, so columns that only their defaults have written prove nothing by themselves.
CREATE OR REPLACE FUNCTION fanlight.former_parents(census jsonb) RETURNS TABLE (child oid, parent oid)
LANGUAGE plpgsql STABLE STRICT SET enable_nestloop = on AS $$
BEGIN
  RETURN QUERY WITH orphans AS MATERIALIZED (
    SELECT id, ARRAY(SELECT concat(atttypid, ' ', attname) FROM pg_attribute a
      WHERE attrelid = id AND attnum > 0 AND concat(a.xmin, ' ', a.cmin) <> birth) AS columns,
      ARRAY(SELECT concat(atttypid, ' ', attname) FROM pg_attribute a JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum)
      WHERE attrelid = id AND concat(a.xmin, ' ', a.cmin) = concat(d.xmin, ' ', d.cmin)) AS defaulted
    FROM fanlight.unseen_tables(census) WHERE NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = id)
  ), parents AS MATERIALIZED (
    SELECT c.oid, ARRAY(SELECT concat(atttypid, ' ', attname) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS columns
    FROM pg_class c WHERE c.oid >= 16384 AND (relkind = 'p' OR relkind = 'r' AND relhassubclass) AND EXISTS (TABLE orphans))
  SELECT o.id, p.oid FROM orphans o JOIN parents p ON o.columns @> p.columns AND NOT o.defaulted @> p.columns;
END $$;
