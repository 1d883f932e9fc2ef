-- Which tables the log can follow, and what identifies their rows.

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
