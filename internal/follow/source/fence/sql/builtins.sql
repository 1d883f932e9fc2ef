-- The built-in objects whose rows have been replaced since initdb first wrote them, or with $1 all.
SELECT oid, name::text, schema = 'pg_catalog'::regnamespace FROM (
  SELECT oid, xmin, proname, pronamespace FROM pg_proc
  UNION ALL SELECT oid, xmin, typname, typnamespace FROM pg_type
  UNION ALL SELECT oid, xmin, oprname, oprnamespace FROM pg_operator
  UNION ALL SELECT oid, xmin, collname, collnamespace FROM pg_collation) objects (oid, version, name, schema)
WHERE oid < 10000 AND ($1 OR version <> '1'::xid)
