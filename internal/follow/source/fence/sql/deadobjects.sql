-- Whether anything that a query could name has a dead row, outside the temporary schemas. counters.go explains the words in capitals.
WITH UNTEMPORARY
SELECT EXISTS (SELECT FROM untemporary WHERE
    DEAD_ROWS{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class WHERE relname >= '' AND relnamespace BETWEEN low AND high} <> 0
    OR DEAD_ROWS{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type WHERE typname >= '' AND typnamespace BETWEEN low AND high} <> 0)
  OR DEAD_ROWS{pg_proc_oid_index: SELECT count(*) FROM pg_proc WHERE oid >= 16384} <> 0
  OR DEAD_ROWS{pg_operator_oid_index: SELECT count(*) FROM pg_operator WHERE oid >= 16384} <> 0
  OR DEAD_ROWS{pg_collation_oid_index: SELECT count(*) FROM pg_collation WHERE oid >= 16384} <> 0
  OR DEAD_ROWS{pg_namespace_nspname_index: SELECT count(*) FROM pg_namespace WHERE nspname < 'pg_'} <> 0
  OR DEAD_ROWS{pg_namespace_nspname_index: SELECT count(*) FROM pg_namespace WHERE nspname >= 'pg`'} <> 0
