-- The OIDs of the rows of a catalog, with those of $1 that have dead rows. Then those of the latter whose objects have been dropped.
-- known.go names the catalog.
WITH live AS MATERIALIZED (
  SELECT coalesce(range_agg(int8range(IDENTITY::int8, IDENTITY::int8 + 1)), '{}') AS ids FROM CATALOG WHERE IDENTITY >= 16384
), dead AS MATERIALIZED (
  SELECT coalesce(range_agg(gone), '{}') AS ids FROM unnest($1::int8multirange - (TABLE live)) gone
  WHERE DEAD_ROWS{INDEX: SELECT count(*) FROM CATALOG WHERE IDENTITY BETWEEN lower(gone)::oid AND (upper(gone) - 1)::oid} <> 0)
SELECT concat((TABLE live) + ids), concat(ids - (
  SELECT coalesce(range_agg(int8range(oid::int8, oid::int8 + 1)), '{}') FROM unnest(ids) gone
  JOIN OBJECTS ON oid BETWEEN lower(gone)::oid AND (upper(gone) - 1)::oid))
FROM dead
