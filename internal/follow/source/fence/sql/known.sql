-- The OIDs of the rows of a catalog, and those of $1 that have dead rows. known.go names the catalog.
WITH live AS MATERIALIZED (
  SELECT coalesce(range_agg(int8range(IDENTITY::int8, IDENTITY::int8 + 1)), '{}') AS ids FROM CATALOG WHERE IDENTITY >= 16384)
SELECT concat(ids + (
  SELECT coalesce(range_agg(gone), '{}') FROM unnest($1::int8multirange - ids) gone
  WHERE DEAD_ROWS{INDEX: SELECT count(*) FROM CATALOG WHERE IDENTITY BETWEEN lower(gone)::oid AND (upper(gone) - 1)::oid} <> 0))
FROM live
