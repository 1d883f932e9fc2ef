SELECT 'name', name FROM (SELECT DISTINCT collname AS name FROM pg_collation OFFSET 0) n
WHERE DEAD_ROWS{pg_collation_name_enc_nsp_index: SELECT count(*) FROM pg_collation WHERE collname = name} <> 0
UNION ALL SELECT 'missing', name FROM (SOUGHT{pg_collation_name_enc_nsp_index: pg_collation.collname: TABLE words}) dead
WHERE (SELECT count(*) FROM pg_collation WHERE collname = name) = 0
