-- The tables that may have changed since this session last asked, by a probe like those of probes.sql,
-- or with $1 all tables. Then the partitioned tables, which have no file to ask about. Before
-- version 18 an unlogged one can have logged partitions.
SELECT array_agg(oid) FILTER (WHERE CASE relkind WHEN 'r' THEN
    SCANS{pg_class_tblspc_relfilenode_index: pg_filenode_relation(reltablespace, relfilenode)} > CASE WHEN $1 THEN -1 ELSE 0 END END),
  array_agg(oid) FILTER (WHERE relkind = 'p')
FROM pg_class WHERE oid >= 16384 AND (relpersistence = 'p' OR relkind = 'p' AND relpersistence = 'u')
