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

-- Those of the waiting tables that psql may be restoring, from a script that will publish them itself. It takes the schemas and tables that have been published.
-- Such a script has dropped all those of its schema, and each of its statements until then has the schema's name, or is one of two settings.
CREATE OR REPLACE FUNCTION fanlight.being_restored(waiting oid[], schemas text[], tables oid[]) RETURNS SETOF oid
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  PERFORM fanlight.check_caller();
  RETURN QUERY WITH statements AS MATERIALIZED (
    SELECT query FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'psql' AND pg_has_role(usesysid, fanlight.publisher(), 'MEMBER')
      AND (state = 'active' OR state_change > now() - interval '5 s') AND query ~ '^((CREATE|ALTER|COPY|INSERT INTO|COMMENT ON) |SELECT pg_catalog[.]|SET default_table)'
  ), replacements AS MATERIALIZED (
    SELECT c.oid, nspname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE c.oid = ANY (waiting) AND concat(nspname) = ANY (schemas) AND n.oid NOT IN (SELECT relnamespace FROM pg_class WHERE oid = ANY (tables)))
  SELECT unnest(waiting) WHERE EXISTS (SELECT FROM statements WHERE query ~ '^ALTER PUBLICATION fanlight(_by_index)? ADD TABLE ONLY ')
  UNION SELECT oid FROM replacements WHERE EXISTS (
    SELECT FROM statements, replacements named WHERE strpos(query, concat(quote_ident(named.nspname), '.')) > 0 OR starts_with(query, 'SET '));
END $$;
