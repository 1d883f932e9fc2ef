-- Which of a table's columns nodes store, and whether it has changed.

-- Whether nodes compute a column, given its attgenerated, because the log does not carry it.
CREATE OR REPLACE FUNCTION fanlight.is_computed(table_id oid, generated "char") RETURNS boolean LANGUAGE sql STABLE
  RETURN CASE generated WHEN '' THEN false WHEN 's' THEN NOT fanlight.logs_generated(table_id) ELSE true END;

-- Index columns are numbered from 0 here, as in the catalog document. The result is NULL if the
-- index has an expression or a computed column, because the engine stores neither.
CREATE OR REPLACE FUNCTION fanlight.index_columns(index_id oid) RETURNS int[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (
    SELECT array_agg(a.attnum - 1 ORDER BY n)
    FROM pg_index i, generate_series(0, i.indnkeyatts - 1) n
    LEFT JOIN LATERAL (SELECT attnum, attgenerated FROM pg_attribute WHERE attrelid = i.indrelid AND attnum = i.indkey[n]) a ON true
    WHERE i.indexrelid = index_id
    HAVING bool_and(NOT fanlight.is_computed(i.indrelid, a.attgenerated)));
END $$;

-- When the calling statement was planned. It claims to be immutable, so that only planning calls it.
CREATE OR REPLACE FUNCTION fanlight.planned_at() RETURNS timestamptz LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN clock_timestamp();
END $$;
