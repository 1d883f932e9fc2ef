SELECT 'name', typname FROM pg_type t WHERE t.oid >= 10000 AND CASE WHEN typtype = 'd' THEN
  DEAD_ROWS{pg_constraint_contypid_index pg_constraint_conrelid_contypid_conname_index: SELECT count(*) FROM pg_constraint WHERE contypid = t.oid} <> 0 END
