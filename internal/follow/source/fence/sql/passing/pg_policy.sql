SELECT 'relation', relname::text FROM pg_class c WHERE c.oid = ANY ($1::oid[])
  AND DEAD_ROWS{pg_policy_polrelid_polname_index: SELECT count(*) FROM pg_policy WHERE polrelid = c.oid} <> 0
