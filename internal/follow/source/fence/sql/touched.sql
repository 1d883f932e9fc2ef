-- The tables that may have changed since this session last asked, by the probe that probes.sql explains.
-- A partitioned table has no file, so it always counts.
SELECT ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relpersistence = 'p' AND CASE relkind
  WHEN 'r' THEN
    pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass) + 0 * num_nulls(pg_filenode_relation(reltablespace, relfilenode))
      < pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass)
  ELSE relkind = 'p' END)
