SELECT CASE WHEN (SELECT count(*) FROM pg_collation WHERE collname = name) = 0 THEN 'missing' ELSE 'name' END, name
FROM (SOUGHT{pg_collation_name_enc_nsp_index: pg_collation.collname: TABLE words UNION ALL SELECT collname FROM pg_collation}) dead
WHERE (SELECT DEAD_ROWS{pg_collation_name_enc_nsp_index: SELECT count(*) FROM pg_collation WHERE collname >= ''} <> 0)
