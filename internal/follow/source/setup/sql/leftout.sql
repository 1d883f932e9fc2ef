-- What the patterns of --leave-out keep off the nodes. The record of options remembers what they have named, tables and columns alike.

-- The patterns for LIKE: letter for letter, without the spaces around each, or as SQL reads a name.
CREATE OR REPLACE FUNCTION fanlight.like_patterns(patterns text[]) RETURNS SETOF text LANGUAGE plpgsql STABLE ROWS 3 AS $$
DECLARE
  readings text[] := ARRAY(
    SELECT DISTINCT unnest(ARRAY[given, trimmed, (
      SELECT string_agg(coalesce(replace(part[1], '""', '"'), part[2], lower(part[3] COLLATE "C")), '' ORDER BY n)
      FROM regexp_matches(trimmed, '"((?:[^"]|"")*)"|[[:space:]]*([.])[[:space:]]*|(.)', 'g') WITH ORDINALITY p (part, n))])
    FROM unnest(patterns) given, regexp_replace(given, '^[[:space:]]+|[[:space:]]+$', '', 'g') trimmed);
BEGIN
  RETURN QUERY SELECT replace(regexp_replace(reading, '([\\%_])', '\\\1', 'g'), '*', '%') FROM unnest(readings) reading;
END $$;

-- The tables that any of the patterns names.
CREATE OR REPLACE FUNCTION fanlight.tables_like(patterns text[]) RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT c.oid FROM fanlight.like_patterns(patterns) pattern
  JOIN (pg_class c JOIN pg_namespace n ON n.oid = relnamespace) ON c.oid >= 16384 AND relkind IN ('r', 'p')
    AND nspname || '.' || relname LIKE pattern;
END $$;

-- The columns that each pattern names. One of only two parts names none, whatever its * could stand for.
CREATE OR REPLACE FUNCTION fanlight.columns_like(patterns text[]) RETURNS TABLE (pattern text, id oid, number int2) LANGUAGE plpgsql STABLE AS $$
BEGIN
  FOR pattern IN SELECT given FROM unnest(patterns) given WHERE given LIKE '%.%.%' LOOP
    RETURN QUERY SELECT DISTINCT pattern, c.oid, attnum FROM fanlight.like_patterns(ARRAY[pattern]) shape,
      pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
      unnest(ARRAY(SELECT attnum FROM pg_attribute
        WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND nspname || '.' || relname || '.' || attname LIKE shape)) attnum
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND (strpos(shape, '%') > 0 OR starts_with(replace(shape, chr(92), ''), replace(nspname || '.' || relname, chr(92), '')));
  END LOOP;
END $$;

-- What a pattern for columns says of their tables. It is NULL for one that has no third part.
CREATE OR REPLACE FUNCTION fanlight.table_part(pattern text) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN substring(pattern FROM '^((?:"[^"]*"|[^."])*(?:[.](?:"[^"]*"|[^."])*)+)[.](?:"[^"]*"|[^."])*$');

-- The tables and columns that have been left out, and their aliases, which have no ID. `field` and `number` are a column's, and NULL for a table.
-- After a restore, the schema's copy of the options knows the dump's, and the newest publication those that came later.
CREATE OR REPLACE FUNCTION fanlight.remembered() RETURNS TABLE (pattern text, schema name, name name, field name, id int8, number int2, system text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT t.*
  FROM fanlight.present_record() present,
    unnest(ARRAY[present -> 'tables', present -> 'aliases', fanlight.read_record((fanlight.kept('record'::text))[1]) -> 'aliases',
      jsonb_in(textout((fanlight.kept('tables'::text))[1]))]) list,
    jsonb_to_recordset(list) t (pattern text, schema name, name name, field name, id int8, number int2, system text)
  UNION SELECT later.pattern, dumped.* FROM -- The dump's name for what has since been listed under another.
    jsonb_to_recordset(fanlight.present_record() -> 'tables') later (pattern text, id int8, number int2, system text)
    JOIN jsonb_to_recordset(jsonb_in(textout((fanlight.kept('tables'::text))[1]))) dumped (schema name, name name, field name, id int8, number int2, system text)
    ON (later.id, coalesce(later.number, 0), later.system) = (dumped.id, coalesce(dumped.number, 0), dumped.system);
END $$;

-- The tables that a census lacks, with each pattern for tables that they may have fitted since.
-- An unknown name fits any pattern, but for a single name that a known table or schema still has.
CREATE OR REPLACE FUNCTION fanlight.unseen_matches(census jsonb, patterns text[]) RETURNS TABLE (pattern text, id oid)
LANGUAGE plpgsql STABLE STRICT SET jit = off SET enable_nestloop = off AS $$
BEGIN
  RETURN QUERY SELECT given, f.id FROM fanlight.former_names(census) f, unnest(patterns) given, fanlight.like_patterns(ARRAY[given]) shape
  WHERE CASE WHEN f.schema IS NULL THEN (f.name IS NULL OR f.name LIKE substr(shape, strpos(shape, '.') + 1)) AND (strpos(split_part(given, '.', 1), '*') > 0
      OR NOT EXISTS (SELECT FROM pg_namespace n, fanlight.like_patterns(ARRAY[given]) reading
        WHERE nspname LIKE split_part(reading, '.', 1) AND census -> 'schemas' ? concat(n.oid)))
    WHEN f.name IS NOT NULL THEN f.schema || '.' || f.name LIKE shape
    WHEN f.schema LIKE split_part(shape, '.', 1) THEN strpos(given, '*') > 0
      OR NOT EXISTS (SELECT FROM fanlight.tables_like(ARRAY[given]) holder WHERE census -> 'tables' ? concat(holder)) END
  UNION SELECT given, fanlight.bearers(census, shape) FROM unnest(patterns) given, fanlight.like_patterns(ARRAY[given]) shape;
END $$;

-- The names of the columns on either side of one, which are empty at an end.
CREATE OR REPLACE FUNCTION fanlight.neighbours(table_id oid, number int2) RETURNS name[] LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
  RETURN ARRAY[
    coalesce((SELECT attname FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND attnum < number AND NOT attisdropped ORDER BY attnum DESC LIMIT 1), ''),
    coalesce((SELECT attname FROM pg_attribute WHERE attrelid = table_id AND attnum > number AND NOT attisdropped ORDER BY attnum LIMIT 1), '')];
END $$;

-- The columns of a restored table that may be one which had a name, a number and two neighbours. A dump keeps their order and
-- can only lower their numbers, so a name that stands anywhere else is a newer column's.
CREATE OR REPLACE FUNCTION fanlight.columns_in_place(table_id oid, field name, number int2, beside name[]) RETURNS SETOF name LANGUAGE plpgsql STABLE ROWS 1 AS $$
DECLARE
  low int2 := CASE beside[1] WHEN '' THEN 0::int2 ELSE (SELECT attnum FROM pg_attribute WHERE attrelid = table_id AND attname = beside[1] AND attnum < number) END;
  high int2 := (SELECT attnum FROM pg_attribute WHERE attrelid = table_id AND attname = beside[2] AND attnum > coalesce(low, 0::int2));
  suspects name[] := ARRAY(SELECT attname FROM pg_attribute
    WHERE attrelid = table_id AND NOT attisdropped AND attnum > coalesce(low, 0::int2) AND attnum <= number AND (high IS NULL OR attnum < high) ORDER BY attnum);
BEGIN
  RETURN QUERY SELECT unnest(CASE
    WHEN low IS NOT NULL AND high IS NOT NULL THEN suspects
    WHEN low IS NOT NULL THEN suspects[:1]
    WHEN field = ANY (suspects) AND (high IS NULL OR field = suspects[cardinality(suspects)]) THEN ARRAY[field] ELSE suspects END);
END $$;

-- What was left out, has lost its name while no node ran, and has then lost its OID in a restore. A table is then one that the census
-- lacks, and that has its name in another schema or in its key. A column is any that stands in its place.
CREATE OR REPLACE FUNCTION fanlight.restored_under_other_names(census jsonb) RETURNS TABLE (pattern text, id oid, field name)
LANGUAGE plpgsql STABLE STRICT SET enable_nestloop = on AS $$
BEGIN
  IF NOT census ? 'restored' THEN
    RETURN;
  END IF;
  RETURN QUERY WITH noted AS MATERIALIZED (
    SELECT t.*, (SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relname = t.name AND nspname = t.schema) AS namesake
    FROM jsonb_to_recordset(jsonb_in(textout((fanlight.kept('tables'::text))[1]))) t (pattern text, id int8, schema name, name name, field name, number int2, beside name[])
    WHERE t.id <> 0
  ), strangers AS MATERIALIZED (
    SELECT c.oid, unnest(ARRAY[concat(relname, '_pkey')::name, (SELECT conname FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p')]) AS key_name
    FROM fanlight.new_tables(census) u JOIN pg_class c ON c.oid = u.id
  ), homes AS MATERIALIZED (
    SELECT n.*, coalesce(namesake, s.oid) AS home FROM noted n LEFT JOIN strangers s ON namesake IS NULL AND key_name = concat(n.name, '_pkey')::name)
  SELECT h.pattern, home, h.field FROM homes h WHERE namesake IS NULL AND home IS NOT NULL
  UNION SELECT h.pattern, home, fanlight.columns_in_place(home, h.field, number, beside) FROM homes h WHERE home IS NOT NULL AND beside IS NOT NULL;
END $$;

-- All that each pattern names or has named, with its descendants: tables, or with `of_columns` their columns.
--
-- A table is known by its OID, which outlasts any change of its name, and by its name, which outlasts a dump. So is a column by its number
-- and its name. On another server that OID is some other table's, unless pg_upgrade kept it, so there it counts only if the name is gone.
CREATE OR REPLACE FUNCTION fanlight.left_out_parts(patterns text[], of_columns boolean) RETURNS TABLE (pattern text, id oid, field name, number int2)
LANGUAGE plpgsql STABLE SET jit = off SET enable_nestloop = off SET plan_cache_mode = force_custom_plan AS $$
DECLARE
  census jsonb;
  watched text[]; -- The patterns that have held since the census.
BEGIN
  patterns := ARRAY(SELECT given FROM unnest(patterns) given WHERE NOT of_columns OR given LIKE '%.%.%');
  IF cardinality(patterns) = 0 THEN
    RETURN;
  END IF;
  watched := ARRAY(SELECT given FROM unnest(patterns) given WHERE of_columns = (fanlight.table_part(given) IS NOT NULL)
    INTERSECT SELECT unnest(fanlight.option('left_out'::text)));
  census := CASE WHEN cardinality(watched) > 0 THEN fanlight.last_census() END;
  RETURN QUERY WITH RECURSIVE tables AS MATERIALIZED (
    SELECT c.oid, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'f') AND relpersistence <> 't'
  ), remembered AS MATERIALIZED (
    SELECT r.*, t.oid AS namesake, t.oid IS NULL OR system = (SELECT concat(system_identifier) FROM pg_control_system()) AS keeps_id
    FROM fanlight.remembered() r LEFT JOIN tables t ON (nspname, relname) = (r.schema, r.name)
    WHERE r.pattern = ANY (patterns) AND of_columns = (r.field IS NOT NULL)
  ), unseen AS MATERIALIZED (
    SELECT given, u.id FROM fanlight.unseen_matches(census, ARRAY(SELECT coalesce(fanlight.table_part(given), given) FROM unnest(watched) given)) u
    JOIN unnest(watched) given ON u.pattern = coalesce(fanlight.table_part(given), given)
  ), numbered (given, member, place) AS (
    SELECT * FROM fanlight.columns_like(patterns) WHERE of_columns
    UNION SELECT r.pattern, r.id::oid, r.number FROM remembered r WHERE keeps_id
    UNION SELECT * FROM fanlight.unseen_columns(watched) WHERE of_columns
  ), descents (child, parent, is_former) AS MATERIALIZED (
    SELECT inhrelid, inhparent, false FROM pg_inherits UNION ALL SELECT *, true FROM fanlight.former_parents(census)
    UNION ALL SELECT *, true FROM fanlight.vanished_links(census)
  ), family (given, member, part) AS (
    SELECT given, fanlight.tables_like(ARRAY[given]), NULL::name FROM unnest(patterns) given WHERE NOT of_columns
    UNION SELECT u.*, NULL FROM unseen u WHERE NOT of_columns
    UNION SELECT u.*, unnest(ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = u.id AND attname LIKE shape))
    FROM unseen u, fanlight.like_patterns(ARRAY[substr(given, length(fanlight.table_part(given)) + 2)]) shape WHERE of_columns
    UNION SELECT given, member, (SELECT attname FROM pg_attribute WHERE attrelid = member AND attnum = place) FROM numbered WHERE of_columns
    UNION SELECT r.pattern, namesake, r.field FROM remembered r
    UNION SELECT r.pattern, r.id::oid, r.field FROM remembered r WHERE keeps_id
    UNION SELECT * FROM fanlight.restored_under_other_names(census) r WHERE r.pattern = ANY (patterns) AND of_columns = (r.field IS NOT NULL)
    UNION SELECT given, child, part FROM family JOIN descents ON parent = member WHERE NOT is_former OR given = ANY (watched))
  SELECT * FROM (
    SELECT given, member, part, (SELECT attnum FROM pg_attribute WHERE attrelid = member AND attname = part AND attnum > 0 AND NOT attisdropped)
    FROM family JOIN tables ON tables.oid = member OFFSET 0) found (given, member, part, place)
  WHERE place IS NOT NULL OR NOT of_columns;
END $$;

CREATE OR REPLACE FUNCTION fanlight.left_out() RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT id FROM fanlight.left_out_parts(fanlight.option('left_out'::text), false);
END $$;

-- A list of the columns that are left out, each with its table's ID, its index and a pattern that has named it.
CREATE OR REPLACE FUNCTION fanlight.left_out_columns() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT coalesce(jsonb_agg(jsonb_build_object('table', id::int8, 'column', number - 1, 'pattern', pattern) ORDER BY pattern, id, number), '[]')
    FROM fanlight.left_out_parts(fanlight.option('left_out'::text), true));
END $$;
