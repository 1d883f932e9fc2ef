-- The tables that may have changed since this session last asked, by a probe like those of probes.sql.
-- A partitioned table has no file, so it always counts.
SELECT ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relpersistence = 'p' AND CASE relkind
  WHEN 'r' THEN SCANS{pg_class_tblspc_relfilenode_index: pg_filenode_relation(reltablespace, relfilenode)} > 0
  ELSE relkind = 'p' END)
