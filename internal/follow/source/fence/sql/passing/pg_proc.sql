-- Dead rows that lie where a present function is are its old versions. Without a function, a call may be a cast, or a field of its argument.
SELECT CASE WHEN (SELECT count(*) FROM pg_proc WHERE proname = name) = 0 THEN 'missing' ELSE 'name' END, name
FROM (SOUGHT{pg_proc_proname_args_nsp_index: pg_proc.proname: TABLE words
    UNION ALL SELECT proname FROM pg_proc
    UNION ALL SELECT typname FROM pg_type WHERE oid > 0 AND typrelid = 0
    UNION ALL SELECT attname FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0}) dead
WHERE (SELECT DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname >= ''} <> 0)
  AND DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname = name} IS DISTINCT FROM (
    SELECT sum(DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc
      WHERE proname = p.proname AND proargtypes = p.proargtypes AND pronamespace = p.pronamespace})
    FROM pg_proc p WHERE proname = name)
