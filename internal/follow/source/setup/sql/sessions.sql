-- The sessions that are at something which no transaction does between its commit record and its end, as far as the setup's
-- login may see them. Nodes need not wait to learn whether those are migrations.
CREATE OR REPLACE FUNCTION fanlight.working_sessions() RETURNS SETOF int
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.check_caller();
  RETURN QUERY
    SELECT pid FROM pg_stat_get_activity(NULL)
    WHERE backend_type = 'client backend' AND state IN ('idle in transaction', 'idle in transaction (aborted)')
      OR wait_event IN ('ClientRead', 'PgSleep', 'VacuumDelay', 'DataFileRead', 'DataFileWrite', 'DataFileExtend',
        'BufFileRead', 'BufFileWrite', 'BuffileRead', 'BuffileWrite', 'ExecuteGather', 'ParallelFinish', 'ParallelCreateIndexScan')
    UNION ALL SELECT pid FROM pg_stat_get_progress_info('COPY')
    UNION ALL SELECT pid FROM pg_stat_get_progress_info('ANALYZE')
    UNION ALL SELECT pid FROM pg_stat_get_progress_info('CLUSTER');
END $$;
