-- Each relation's part of the digests that versions.sql describes. counters.go fills in which are chosen.
WITH all_relations AS NOT MATERIALIZED (
  SELECT oid, xmin, relname, relkind, relnamespace FROM pg_class
  WHERE oid >= 16384 AND relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace
    -- No query can name the setup's own.
    AND (relnamespace IS DISTINCT FROM to_regnamespace('fanlight') OR oid IN (SELECT inhrelid FROM pg_inherits))
), relations AS MATERIALIZED (
  SELECT * FROM all_relations WHERE CHOSEN
), shares (kind, name, relation, id, version) AS (
  SELECT CASE WHEN relkind IN ('r', 'p', 'v', 'm', 'f') THEN 'relation' WHEN relkind = 'c' THEN 'name' ELSE 'other' END,
    relname, oid, oid::int8, xmin FROM relations
  UNION ALL SELECT CASE relkind WHEN 'c' THEN 'name' ELSE 'relation' END, relname, r.oid, (r.oid::int8 << 16) + attnum, a.xmin
    FROM relations r JOIN pg_attribute a ON attrelid = r.oid WHERE attrelid >= 16384 AND attnum > 0 AND relkind IN ('r', 'p', 'v', 'm', 'c')
  -- A policy's command never changes, and no query is under one for writes.
  UNION ALL SELECT CASE WHEN polcmd IN ('r', '*') THEN 'relation' ELSE 'detail' END, relname, r.oid, p.oid::int8, p.xmin
    FROM relations r JOIN pg_policy p ON polrelid = r.oid
  UNION ALL SELECT 'relation', relname, r.oid, w.oid::int8, w.xmin FROM relations r JOIN pg_rewrite w ON ev_class = r.oid WHERE ev_type = '1'
  UNION ALL SELECT 'relation', r.relname, r.oid, child.oid::int8, i.xmin FROM relations r JOIN pg_inherits i ON inhparent = r.oid
    JOIN all_relations child ON child.oid = inhrelid WHERE r.relkind <> 'I'
  UNION ALL SELECT 'detail', relname, r.oid, indexrelid::int8, i.xmin FROM relations r JOIN pg_index i ON indrelid = r.oid
  UNION ALL SELECT 'detail', r.relname, r.oid, -x.oid::int8, x.xmin FROM relations r JOIN pg_index ON indrelid = r.oid JOIN all_relations x ON x.oid = indexrelid
  UNION ALL SELECT 'detail', relname, r.oid, c.oid::int8, c.xmin FROM relations r JOIN pg_constraint c ON conrelid = r.oid WHERE contype = 'n'
  UNION ALL SELECT 'detail', relname, r.oid, s.oid::int8, s.xmin FROM relations r JOIN pg_statistic_ext s ON stxrelid = r.oid
  -- A schema that had another name for a while may have put all that is in it on a search path.
  UNION ALL SELECT CASE relkind WHEN 'c' THEN 'name' ELSE 'relation' END, relname, r.oid, -r.oid::int8, n.xmin
    FROM relations r JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'c') AND nspname <> 'fanlight' AND NOT starts_with(nspname, 'pg_')
)
SELECT kind, name::text, relation, bit_xor(hashint8extended(int8in(xidout(version)), id)) FROM shares GROUP BY kind, name, relation
