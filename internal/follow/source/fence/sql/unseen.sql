-- Whether a catalog has a dead row whose OID is not in $1. known.go names the catalog.
SELECT EXISTS (
  SELECT FROM unnest(int8multirange(int8range(16384, 1::int8 << 32)) - $1::int8multirange) gap
  WHERE DEAD_ROWS{INDEX: SELECT count(*) FROM CATALOG WHERE IDENTITY BETWEEN lower(gap)::oid AND (upper(gap) - 1)::oid} <> 0)
