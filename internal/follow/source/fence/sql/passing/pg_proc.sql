SELECT 'name', name FROM (SELECT DISTINCT proname AS name FROM pg_proc OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname = name} <> 0 THEN
  DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc WHERE proname = name} <> (
    SELECT sum(DEAD_ROWS{pg_proc_proname_args_nsp_index: SELECT count(*) FROM pg_proc
      WHERE proname = p.proname AND proargtypes = p.proargtypes AND pronamespace = p.pronamespace})
    FROM pg_proc p WHERE proname = name) END
