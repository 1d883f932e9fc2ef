-- Names and parents that are gone. While the slot keeps a catalog's old rows, its indexes still list them, and a session's
-- own statistics count those entries.

-- How many rows a scan through an index meets that cannot be seen. The first of two scans clears those that no slot keeps.
CREATE OR REPLACE FUNCTION fanlight.unseen_rows(index regclass, scan text) RETURNS int8 LANGUAGE plpgsql
SET enable_seqscan = off SET enable_bitmapscan = off SET enable_indexscan = on SET max_parallel_workers_per_gather = 0 AS $$
DECLARE
  unseen int8;
BEGIN
  FOR pass IN 1..2 LOOP
    EXECUTE format('SELECT -pg_stat_get_xact_tuples_returned($1) - (SELECT count(*) FROM %s) + pg_stat_get_xact_tuples_returned($1)', scan) INTO unseen USING index;
    EXIT WHEN unseen <= 0;
  END LOOP;
  RETURN unseen;
END $$;

-- Whether a catalog's row has lately had another name. A new version gets an entry in each index or in none, so its OID then has more
-- old entries than its name has. Each is counted twice, since rows come and are cleared meanwhile.
CREATE OR REPLACE FUNCTION fanlight.was_renamed(catalog text, id oid, by_name regclass, has_name text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  versions int8;
  named int8 := 0;
BEGIN
  FOR pass IN 1..2 LOOP
    versions := least(versions, fanlight.unseen_rows(to_regclass(concat(catalog, '_oid_index')), format('%s WHERE oid = %L', catalog, id)));
    EXIT WHEN versions <= named;
    named := greatest(named, fanlight.unseen_rows(by_name, format('%s WHERE %s', catalog, has_name)));
  END LOOP;
  RETURN versions > named;
END $$;

-- Whether a schema, or a relation in one, has lately had the name that a pattern for LIKE spells out, and none has it now. One with a wildcard
-- never counts, since names under it go every day. An open migration's new name looks the same, so beside one the answer is no.
CREATE OR REPLACE FUNCTION fanlight.name_vanished(schema oid, shape text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  name text := replace(shape, chr(92), '');
  index regclass := CASE WHEN schema IS NULL THEN 'pg_namespace_nspname_index'::regclass ELSE 'pg_class_relname_nsp_index' END;
  scan text := CASE WHEN schema IS NULL THEN format('pg_namespace WHERE nspname = %L', name) ELSE format('pg_class WHERE relname = %L AND relnamespace = %L', name, schema) END;
  vanished boolean;
BEGIN
  IF strpos(shape, '%') > 0 OR fanlight.unseen_rows(index, scan) <= 0 THEN
    RETURN false;
  ELSIF EXISTS (SELECT FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
    AND pid IS DISTINCT FROM pg_backend_pid() AND database = (SELECT oid FROM pg_database WHERE datname = current_database())) THEN
    RETURN false;
  END IF;
  EXECUTE format('SELECT count(*) = 0 FROM %s', scan) INTO vanished; -- Its new snapshot has a migration that has just ended.
  RETURN vanished;
END $$;

-- The new tables that may have borne a name which has vanished, whatever has erased their other traces: those that were written
-- again, or whose new schema was. Known names that have gone explain it too. A partition, a table whose key bears
-- its name and one that takes a known table's place are left to their other traces.
CREATE OR REPLACE FUNCTION fanlight.bearers(census jsonb, shape text) RETURNS SETOF oid LANGUAGE plpgsql STABLE STRICT SET enable_nestloop = on AS $$
DECLARE
  schema_shape text := split_part(shape, '.', 1);
  name_shape text := substr(shape, strpos(shape, '.') + 1);
  rewritten oid[];
  in_rewritten oid[];
BEGIN
  SELECT array_agg(id) FILTER (WHERE fanlight.command(t.xmin, t.cmin) <> birth AND NOT relispartition
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = id AND conname = concat(relname, '_pkey')::name)
      AND concat(relnamespace, '.', relname) NOT IN (SELECT value FROM jsonb_each_text(nullif(census -> 'tables', 'null')))),
    array_agg(id) FILTER (WHERE fanlight.command(n.xmin, n.cmin) > birth AND NOT census -> 'schemas' ? concat(n.oid) AND relname LIKE name_shape)
  INTO rewritten, in_rewritten
  FROM fanlight.new_tables(census) JOIN pg_class c ON c.oid = id JOIN pg_type t ON t.oid = reltype JOIN pg_namespace n ON n.oid = relnamespace;
  IF rewritten IS NULL AND in_rewritten IS NULL OR census ? 'restored' OR EXISTS (
    SELECT key, value FROM jsonb_each_text(census -> 'schemas') WHERE value LIKE schema_shape
    UNION ALL SELECT key, value FROM jsonb_each_text(nullif(census -> 'tables', 'null'))
    WHERE concat(census -> 'schemas' ->> split_part(value, '.', 1), substr(value, strpos(value, '.'))) LIKE shape
    EXCEPT (SELECT concat(oid), concat(nspname) FROM pg_namespace UNION ALL SELECT concat(oid), concat(relnamespace, '.', relname) FROM pg_class)) THEN
    RETURN;
  END IF;
  IF rewritten IS NOT NULL THEN
    RETURN QUERY WITH places AS MATERIALIZED (
      SELECT oid FROM pg_namespace WHERE nspname LIKE schema_shape AND oid IN (SELECT relnamespace FROM pg_class WHERE oid = ANY (rewritten))
    ), bereft AS MATERIALIZED (SELECT oid FROM places WHERE fanlight.name_vanished(oid, name_shape))
    SELECT oid FROM pg_class WHERE oid = ANY (rewritten) AND relnamespace IN (TABLE bereft);
  END IF;
  IF in_rewritten IS NOT NULL THEN
    RETURN QUERY SELECT unnest(in_rewritten) WHERE fanlight.name_vanished(NULL::oid, schema_shape);
  END IF;
END $$;

-- Each new table that has lost a parent, with each parent that has lost a child.
CREATE OR REPLACE FUNCTION fanlight.vanished_links(census jsonb) RETURNS TABLE (child oid, parent oid) LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
  orphans oid[] := ARRAY(SELECT id FROM fanlight.new_tables(census)
    WHERE fanlight.unseen_rows('pg_inherits_relid_seqno_index'::regclass, format('pg_inherits WHERE inhrelid = %L', id)) > 0);
BEGIN
  IF cardinality(orphans) > 0 THEN
    RETURN QUERY WITH parents AS MATERIALIZED (SELECT oid FROM pg_class WHERE oid >= 16384 AND (relkind = 'p' OR relkind = 'r' AND relhassubclass))
    SELECT unnest(orphans), oid FROM parents WHERE fanlight.unseen_rows('pg_inherits_parent_index'::regclass, format('pg_inherits WHERE inhparent = %L', oid)) > 0;
  END IF;
END $$;

-- The columns that may have lost, before anyone looked, the name that a pattern spells out: those that have just been renamed, in a table
-- where that name has just vanished. A column that has just been dropped there explains that too. The reader adds those that it has seen.
CREATE OR REPLACE FUNCTION fanlight.unseen_columns(patterns text[]) RETURNS TABLE (pattern text, id oid, number int2) LANGUAGE plpgsql STABLE AS $$
DECLARE
  by_name CONSTANT regclass := 'pg_attribute_relid_attnam_index';
  by_number CONSTANT regclass := 'pg_attribute_relid_attnum_index';
  kept_for int := (SELECT max(age(catalog_xmin)) FROM pg_replication_slots WHERE database = current_database());
  lost text;
BEGIN
  RETURN QUERY SELECT s.pattern, s."table"::oid, (s."column" + 1)::int2
  FROM jsonb_to_recordset(jsonb_in(textout(nullif(current_setting('fanlight.seen_columns', true), '')))) s (pattern text, "table" int8, "column" int)
  WHERE s.pattern = ANY (patterns);
  FOR pattern, id, lost IN
    SELECT given, named, replace(shape, chr(92), '')
    FROM unnest(patterns) given, fanlight.like_patterns(ARRAY[substr(given, length(fanlight.table_part(given)) + 2)]) shape,
      fanlight.tables_like(ARRAY[fanlight.table_part(given)]) named
    WHERE strpos(shape, '%') = 0 AND (SELECT bool_or(age(xmin) <= kept_for) FROM pg_attribute WHERE attrelid = named AND attnum > 0)
  LOOP
    CONTINUE WHEN fanlight.unseen_rows(by_name, format('pg_attribute WHERE attrelid = %L AND attname = %L', id, lost)) <= 0;
    CONTINUE WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND (attname = lost::name OR attisdropped AND age(xmin) <= kept_for))
      OR EXISTS (SELECT FROM pg_locks WHERE relation = id AND mode = 'AccessExclusiveLock' AND pid IS DISTINCT FROM pg_backend_pid());
    RETURN QUERY SELECT pattern, id, attnum FROM pg_attribute WHERE attrelid = id AND CASE WHEN attnum > 0 AND age(xmin) <= kept_for THEN
      fanlight.unseen_rows(by_number, format('pg_attribute WHERE attrelid = %L AND attnum = %L', id, attnum))
        > fanlight.unseen_rows(by_name, format('pg_attribute WHERE attrelid = %L AND attname = %L', id, attname)) END;
  END LOOP;
END $$;
