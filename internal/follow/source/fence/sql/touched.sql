-- The tables that may have changed since this session last asked, by a probe like those of probes.sql,
-- and then the partitioned tables, which have no file to ask about.
SELECT array_agg(oid) FILTER (WHERE CASE relkind WHEN 'r' THEN
    SCANS{pg_class_tblspc_relfilenode_index: pg_filenode_relation(reltablespace, relfilenode)} > 0 END),
  array_agg(oid) FILTER (WHERE relkind = 'p')
FROM pg_class WHERE oid >= 16384 AND relpersistence = 'p'
