-- The ranges of OIDs that belong to no temporary schema, nor to one for long values.
untemporary (low, high) AS MATERIALIZED (
  SELECT lower(ids)::oid, (upper(ids) - 1)::oid FROM unnest(int8multirange(int8range(1, 1::int8 << 32)) - (
    SELECT coalesce(range_agg(int8range(oid::int8, oid::int8 + 1)), '{}') FROM pg_namespace
    WHERE oid > 0 AND (starts_with(nspname, 'pg_temp') OR starts_with(nspname, 'pg_toast')))) ids
)
