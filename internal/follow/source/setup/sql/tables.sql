-- Which tables the log can follow, and what identifies their rows.

CREATE OR REPLACE FUNCTION fanlight.is_user_schema(schema_name name) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN schema_name !~ '^pg_' AND schema_name NOT IN ('information_schema', 'fanlight');

CREATE OR REPLACE FUNCTION fanlight.in_extension(class regclass, object oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = object AND deptype = 'e');

-- Index columns are numbered from 0 here, as in the catalog document. The result is NULL if the
-- index has an expression or a generated column, because the engine stores neither.
CREATE OR REPLACE FUNCTION fanlight.index_columns(index_id oid) RETURNS int[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT array_agg(a.attnum - 1 ORDER BY n)
    FROM pg_index i, generate_series(0, i.indnkeyatts - 1) n
    LEFT JOIN LATERAL (SELECT attnum, attgenerated FROM pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[n]) a ON true
    WHERE i.indexrelid = index_id
    HAVING bool_and(a.attgenerated IS NOT DISTINCT FROM ''));
END $$;

CREATE OR REPLACE VIEW fanlight.user_tables AS
SELECT c.oid AS id, k.key, u.unsupported, c.relkind = 'r' AND u.unsupported IS NULL AS followed
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
LEFT JOIN LATERAL (
  SELECT fanlight.index_columns(i.indexrelid) AS key FROM pg_index i
  WHERE c.relkind = 'r' AND i.indrelid = c.oid AND i.indisvalid AND i.indimmediate
    AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END) k ON true,
LATERAL (SELECT CASE
  WHEN c.relkind = 'm' THEN 'it is a materialized view, whose changes are not in the log'
  WHEN c.relkind = 'f' THEN 'it is a foreign table, whose changes are not in the log'
  WHEN c.relkind = 'r' AND c.relpersistence = 'u' THEN 'it is unlogged, so its changes are not in the log'
  WHEN fanlight.in_extension('pg_class', c.oid) THEN 'it belongs to an extension'
  WHEN c.relkind = 'r' AND (k.key IS NULL OR c.relreplident IN ('f', 'n'))
    AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v')
    THEN 'it has a virtual generated column and no key as its replica identity, so publishing it would make updates fail'
  END AS unsupported) u
WHERE c.relkind IN ('r', 'p', 'm', 'f') AND fanlight.is_user_schema(n.nspname);

-- A type as the catalog document has it. A domain is its base type.
CREATE OR REPLACE FUNCTION fanlight.type_of(type_id oid, typmod int) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
  t record;
  element jsonb;
BEGIN
  SELECT typname, typtype, typbasetype, typtypmod, typcollation, typelem, typsubscript, nspname INTO t
  FROM pg_type JOIN pg_namespace n ON n.oid = typnamespace WHERE pg_type.oid = type_id;
  IF t.nspname = 'pg_catalog' AND t.typname IN ('bool', 'int2', 'int4', 'int8', 'float4', 'float8', 'numeric',
      'text', 'varchar', 'bpchar', 'name', 'bytea', 'uuid', 'date', 'time', 'timestamp', 'timestamptz',
      'interval', 'json', 'jsonb', 'record') OR t.typname = 'citext' AND t.typtype = 'b' THEN
    RETURN jsonb_build_object('base', t.typname, 'mod', nullif(typmod + 1, 0));
  ELSIF t.typtype = 'd' THEN
    RETURN fanlight.column_type(t.typbasetype, t.typtypmod, t.typcollation);
  ELSIF t.typtype = 'e' THEN
    RETURN jsonb_build_object('base', 'enum', 'name', t.nspname || '.' || t.typname);
  ELSIF EXISTS (SELECT FROM pg_type WHERE oid = t.typelem AND typarray = type_id) THEN
    element := fanlight.type_of(t.typelem, typmod);
    IF element ->> 'base' <> 'opaque' AND NOT element ? 'array' THEN
      RETURN element || '{"array": true}';
    END IF;
  END IF;
  RETURN jsonb_build_object('base', 'opaque', 'name', t.nspname || '.' || t.typname,
    'composite', nullif(t.typtype = 'c', false),
    'structured', nullif(t.typtype = 'c' OR t.typsubscript = 'array_subscript_handler'::regproc
      OR EXISTS (SELECT FROM pg_cast WHERE castsource = type_id AND casttarget = 'json'::regtype), false));
END $$;

-- Text under a nondeterministic collation is opaque, because even its equality is special.
CREATE OR REPLACE FUNCTION fanlight.column_type(type_id oid, typmod int, collation_id oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
  IF collation_id >= 16384 AND NOT (SELECT collisdeterministic FROM pg_collation WHERE oid = collation_id) THEN
    RETURN jsonb_build_object('base', 'opaque', 'name', format('text COLLATE %s', collation_id::regcollation),
      'nondeterministic', true, 'structured', nullif((SELECT typcategory = 'A' FROM pg_type WHERE oid = type_id), false));
  END IF;
  RETURN fanlight.type_of(type_id, typmod);
END $$;

-- What the engine's copy of a table's rows depends on. If a fact has a new value, the rows read
-- differently now although the log carried no change. Facts that only come or go, as with a new
-- column or a new enum label, leave the copy right.
CREATE OR REPLACE FUNCTION fanlight.row_facts(table_id oid, key int[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    WITH RECURSIVE columns AS (
      SELECT attnum, atttypid, attgenerated, fanlight.column_type(atttypid, -1, attcollation) AS type
      FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped
    ), user_types (id) AS (
      SELECT atttypid FROM columns WHERE atttypid >= 16384
      UNION
      SELECT part.id FROM user_types u JOIN pg_type t ON t.oid = u.id, LATERAL (
        VALUES (t.typelem), (t.typbasetype)
        UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
        UNION ALL SELECT rngsubtype FROM pg_range WHERE rngtypid = t.oid) part (id)
      WHERE part.id >= 16384
    )
    SELECT jsonb_object_agg(subject, fact) FROM (
      SELECT 'key', coalesce(key::text, 'all of ' || ARRAY(SELECT attnum FROM columns ORDER BY 1)::text)
      UNION ALL
      SELECT 'column ' || attnum, concat_ws(' ', attgenerated, type -> 'array',
        CASE type ->> 'base' WHEN 'varchar' THEN 'text' WHEN 'opaque' THEN atttypid::text ELSE type ->> 'base' END)
      FROM columns
      UNION ALL
      SELECT 'label ' || e.oid, e.enumlabel FROM user_types u JOIN pg_enum e ON e.enumtypid = u.id
      UNION ALL
      SELECT 'fields ' || u.id,
        ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0 ORDER BY attnum)::text
      FROM user_types u JOIN pg_type t ON t.oid = u.id WHERE t.typtype = 'c'
    ) facts (subject, fact));
END $$;
