-- The functions that take a base type named in $1, and the operators whose OIDs are not in $2. Each row has a name,
-- those OIDs, and their part of the name's digest in versions.sql.
WITH types AS MATERIALIZED (
  SELECT array_agg(oid) AS ids FROM pg_type WHERE typname = ANY ($1::name[]) AND oid >= 16384 AND typtype = 'b' AND typarray <> 0
), routines (name, id, version, schema) AS (
  SELECT proname, oid, xmin, pronamespace FROM pg_proc, types WHERE oid >= 16384 AND arrayoverlap(proargtypes::oid[], ids)
  UNION ALL SELECT oprname, oid, xmin, oprnamespace FROM pg_operator WHERE oid >= 16384 AND NOT oid::int8 <@ $2::int8multirange)
SELECT name::text, array_agg(id), bit_xor(hashint8extended(int8in(xidout(version)), id::int8)
  # CASE WHEN starts_with(nspname, 'pg_') THEN 0 ELSE hashint8extended(int8in(xidout(n.xmin)), -id::int8) END)
FROM routines JOIN pg_namespace n ON n.oid = schema GROUP BY name
