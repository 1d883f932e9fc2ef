-- The sessions that are at something which no transaction does between its commit record and its end, as far as the setup's
-- login may see them. Nodes need not wait to learn whether those are migrations.
CREATE OR REPLACE FUNCTION fanlight.working_sessions() RETURNS SETOF int
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY
    SELECT pid FROM pg_stat_get_activity(NULL)
    WHERE backend_type = 'client backend' AND state IN ('idle in transaction', 'idle in transaction (aborted)')
      OR wait_event IN ('ClientRead', 'PgSleep', 'VacuumDelay', 'DataFileRead', 'DataFileWrite', 'DataFileExtend',
        'BufFileRead', 'BufFileWrite', 'BuffileRead', 'BuffileWrite', 'ExecuteGather', 'ParallelFinish', 'ParallelCreateIndexScan')
    UNION ALL SELECT pid FROM pg_stat_get_progress_info('COPY')
    UNION ALL SELECT pid FROM pg_stat_get_progress_info('ANALYZE')
    UNION ALL SELECT pid FROM pg_stat_get_progress_info('CLUSTER');
END $$;

-- Whether a session may be waiting for a synchronous standby. A prepared transaction has none, and the setup's login may not see all.
CREATE OR REPLACE FUNCTION fanlight.may_await_standby(session int) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(
    (SELECT wait_event IS NOT DISTINCT FROM 'SyncRep' FROM pg_stat_get_activity(session) WHERE pid = session AND state IS NOT NULL),
    current_setting('synchronous_standby_names') <> '');
END $$;

-- Whether a session may be past its commit record for another reason: it is active without a snapshot, which statements and deferred triggers have.
-- Any session may be committing a prepared transaction.
CREATE OR REPLACE FUNCTION fanlight.may_be_committing(session int) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_stat_get_activity(session) WHERE state = 'active' AND CASE
    WHEN datid <> (SELECT oid FROM pg_database WHERE datname = current_database()) THEN false
    WHEN session IS NULL THEN query ~* '^[[:space:]]*commit[[:space:]]+prepared'
    ELSE backend_xmin IS NULL END);
END $$;
