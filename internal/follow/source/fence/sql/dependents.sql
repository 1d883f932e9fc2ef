-- All whose descriptions may change with the objects named in $1 and the relations in $2, whether or not they show their
-- names. A row has a name that others may mention, or else a relation's OID.
-- A printed expression has the columns of a function's result and the labels inside a constant, and
-- one that was printed during a rename has a name that has gone.
WITH RECURSIVE links (whole, part) AS MATERIALIZED (
  SELECT oid, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END FROM pg_type WHERE oid >= 16384 AND (typelem >= 16384 OR typbasetype >= 16384)
  UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE atttypid >= 16384 AND reltype <> 0
  UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range WHERE rngsubtype >= 16384
), holders (id) AS (
  SELECT oid FROM pg_type WHERE (typname = ANY ($1::name[]) OR typrelid = ANY ($2::oid[])) AND oid >= 16384
  UNION SELECT whole FROM holders JOIN links ON part = id
), types AS MATERIALIZED (
  SELECT array_agg(id) AS ids FROM holders
), objects (class, id, name) AS MATERIALIZED (
  SELECT tableoid, oid, CASE WHEN typrelid <> ALL ($2) THEN typname END FROM pg_type, types WHERE oid = ANY (ids)
  UNION ALL SELECT tableoid, oid, relname FROM pg_class WHERE relname = ANY ($1)
  UNION ALL SELECT tableoid, oid, NULL FROM pg_class WHERE oid = ANY ($2)
  UNION ALL SELECT tableoid, oid, proname FROM pg_proc, types WHERE oid >= 16384 AND (proname = ANY ($1) OR prorettype = ANY (ids) OR arrayoverlap(proallargtypes, ids))
  UNION ALL SELECT tableoid, oid, oprname FROM pg_operator, types WHERE oid >= 16384 AND (oprname = ANY ($1) OR oprresult = ANY (ids))
  UNION ALL SELECT tableoid, oid, collname FROM pg_collation WHERE collname = ANY ($1)
), users (class, id) AS MATERIALIZED (
  SELECT DISTINCT classid, objid FROM objects JOIN pg_depend ON refclassid = class AND refobjid = id WHERE deptype = 'n'
)
SELECT 0::oid, name::text FROM objects WHERE name IS NOT NULL
UNION SELECT 0, proname FROM users JOIN pg_proc p ON (p.tableoid, p.oid) = (class, id)
UNION SELECT 0, typname FROM users JOIN pg_constraint c ON (c.tableoid, c.oid) = (class, id) JOIN pg_type t ON t.oid = contypid
-- The rest is described again, but changes no other description.
UNION SELECT id, '' FROM (
  SELECT polrelid FROM users JOIN pg_policy p ON (p.tableoid, p.oid) = (class, id)
  UNION SELECT ev_class FROM users JOIN pg_rewrite w ON (w.tableoid, w.oid) = (class, id)
  UNION SELECT adrelid FROM users JOIN pg_attrdef d ON (d.tableoid, d.oid) = (class, id)
  UNION SELECT coalesce(indrelid, id) FROM users LEFT JOIN pg_index ON indexrelid = id WHERE class = 'pg_class'::regclass
  -- Whether the log carries a generated column depends on the rights of those who own these expressions' functions.
  UNION SELECT attrelid FROM pg_attribute WHERE attgenerated = 's' AND attrelid IN (
    SELECT indrelid FROM pg_index WHERE indexprs IS NOT NULL OR indpred IS NOT NULL UNION ALL SELECT stxrelid FROM pg_statistic_ext)
) tables (id)
