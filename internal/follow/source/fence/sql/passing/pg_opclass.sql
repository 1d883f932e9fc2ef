SELECT 'order', 'ANY_ORDER' FROM unnest(ARRAY[ORDERING]::oid[]) method
WHERE DEAD_ROWS{pg_opclass_am_name_nsp_index: SELECT count(*) FROM pg_opclass WHERE opcmethod = method} <> 0
