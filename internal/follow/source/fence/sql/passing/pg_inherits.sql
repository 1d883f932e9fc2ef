SELECT 'relation', relname::text FROM pg_class c WHERE c.oid = ANY ($1)
  AND DEAD_ROWS{pg_inherits_parent_index: SELECT count(*) FROM pg_inherits WHERE inhparent = c.oid} <> 0
