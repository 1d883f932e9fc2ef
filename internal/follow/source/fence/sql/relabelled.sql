-- The enums' labels that may have been renamed lately, as sql/rows.sql lists them.
SELECT concat(oid, ' ', xmin) FROM pg_enum e WHERE e.oid > 0 AND DEAD_ROWS{pg_enum_oid_index: SELECT count(*) FROM pg_enum WHERE oid = e.oid} <> 0
