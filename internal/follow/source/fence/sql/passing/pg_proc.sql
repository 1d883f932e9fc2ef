SELECT 'name', name FROM (SELECT DISTINCT proname AS name FROM pg_proc OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname = name} <> 0 THEN
  DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname = name} <> (
    SELECT sum(DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc
      WHERE proname = p.proname AND proargtypes = p.proargtypes AND pronamespace = p.pronamespace})
    FROM pg_proc p WHERE proname = name) END
-- Without a function, a call may be a cast, or a field of its argument.
UNION ALL SELECT 'missing', name FROM (SOUGHT{pg_proc_proname_args_nsp_index: pg_proc.proname: TABLE words
    UNION ALL SELECT typname FROM pg_type WHERE oid > 0 AND typrelid = 0
    UNION ALL SELECT attname FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0}) dead
WHERE (SELECT count(*) FROM pg_proc WHERE proname = name) = 0
