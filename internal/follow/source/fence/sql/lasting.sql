-- What a change to a relation can be about, apart from temporary ones and the tables of touched.sql: a
-- digest, and whether anything may have come and gone. counters.go explains GRAVES.
WITH schemas AS MATERIALIZED (
  SELECT ARRAY(SELECT oid FROM pg_namespace WHERE NOT starts_with(nspname, 'pg_t')) AS lasting
), relations AS MATERIALIZED (
  SELECT oid, xmin, relkind, relpersistence FROM pg_class WHERE relnamespace = ANY ((SELECT lasting FROM schemas)::oid[])
)
SELECT GRAVES{pg_class_relname_nsp_index: SELECT count(*) FROM relations} <> 0
    OR GRAVES{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type WHERE typnamespace = ANY ((SELECT lasting FROM schemas)::oid[])} <> 0,
  (SELECT bit_xor(hashint8extended(xmin::text::int8, id)) FROM (
    SELECT xmin, oid::int8 FROM relations
    UNION ALL SELECT xmin, oid::int8 FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT a.xmin, (r.oid::int8 << 16) + attnum FROM relations r, LATERAL (SELECT xmin, attnum FROM pg_attribute WHERE attrelid = r.oid OFFSET 0) a
      WHERE r.oid >= 16384 AND (relkind IN ('v', 'c', 'm', 'f') OR relpersistence = 'u')) rows (xmin, id))
