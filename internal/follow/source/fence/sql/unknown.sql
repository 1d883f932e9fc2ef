-- The OIDs of a catalog's dead rows that are not in $1, by halving the ranges that have any. It gives none if there
-- are more than $2. known.go names the catalog.
WITH RECURSIVE gaps (low, high, dead_rows) AS MATERIALIZED (
  SELECT lower(gap), upper(gap), DEAD_ROWS{INDEX: SELECT count(*) FROM CATALOG WHERE IDENTITY BETWEEN lower(gap)::oid AND (upper(gap) - 1)::oid}
  FROM unnest(int8multirange(int8range(16384, 1::int8 << 32)) - $1::int8multirange) gap
), pieces (low, high) AS (
  SELECT low, high FROM gaps WHERE dead_rows <> 0 AND (SELECT sum(dead_rows) FROM gaps) <= $2::int
  UNION ALL SELECT a, b FROM (SELECT * FROM pieces WHERE high - low > 1 OFFSET 0) whole,
    LATERAL (SELECT * FROM (VALUES (low, (low + high) / 2), ((low + high) / 2, high)) halves OFFSET 0) half (a, b)
  WHERE DEAD_ROWS{INDEX: SELECT count(*) FROM CATALOG WHERE IDENTITY BETWEEN a::oid AND (b - 1)::oid} <> 0)
SELECT concat(range_agg(int8range(low, high))) FROM pieces WHERE high - low = 1
