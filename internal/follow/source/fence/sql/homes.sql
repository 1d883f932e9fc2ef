-- Each schema's part of a name's digest in versions.sql, as far as that is of functions, types, their labels and their constraints.
WITH types AS MATERIALIZED (
  SELECT oid, xmin, typname, typnamespace FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND (typarray <> 0 OR typelem = 0)
), rows (name, schema, id, version, whole) AS (
  SELECT proname, pronamespace, oid, xmin, true FROM pg_proc WHERE oid >= 16384
  UNION ALL SELECT typname, typnamespace, oid, xmin, true FROM types
  UNION ALL SELECT typname, typnamespace, e.oid, e.xmin, false FROM pg_enum e JOIN types t ON t.oid = enumtypid
  UNION ALL SELECT typname, typnamespace, c.oid, c.xmin, false FROM pg_constraint c JOIN types t ON t.oid = contypid)
SELECT name::text, schema, bit_xor(hashint8extended(int8in(xidout(version)), id::int8)
  # CASE WHEN whole THEN hashint8extended(int8in(xidout(n.xmin)), -id::int8) ELSE 0 END)
FROM rows JOIN pg_namespace n ON n.oid = schema WHERE nspname <> 'fanlight' AND NOT starts_with(nspname, 'pg_') GROUP BY name, schema
