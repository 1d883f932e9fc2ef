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

-- Whether psql may be restoring one of some schemas, which had published tables, from a script that will publish them again.
-- That has dropped them all, and each of its statements until then has the schema's name, or is one of two settings.
CREATE OR REPLACE FUNCTION fanlight.restoring_schema(schemas text[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
BEGIN
  PERFORM fanlight.check_caller();
  RETURN EXISTS (
    SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'psql' AND pg_has_role(usesysid, fanlight.publisher(), 'MEMBER')
      AND (state = 'active' OR state_change > now() - interval '5 s') AND CASE
      WHEN query ~ '^ALTER PUBLICATION fanlight(_by_index)? ADD TABLE ONLY ' THEN true
      WHEN query ~ '^((CREATE|ALTER|COPY|COMMENT ON) |SELECT pg_catalog[.]|SET default_table)' THEN EXISTS (
        SELECT FROM (
          SELECT concat(nspname) FROM fanlight.chores() JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace
          INTERSECT SELECT unnest(schemas) EXCEPT SELECT unnest(fanlight.published_schemas())) emptied (name)
        WHERE strpos(query, concat(quote_ident(name), '.')) > 0 OR starts_with(query, 'SET ')) END);
END $$;

CREATE OR REPLACE FUNCTION fanlight.published_schemas() RETURNS text[] LANGUAGE plpgsql STABLE SET jit = off SET enable_nestloop = off AS $$
BEGIN
  RETURN ARRAY(SELECT concat(nspname) FROM pg_namespace WHERE oid IN (SELECT relnamespace FROM pg_class WHERE oid IN (SELECT id FROM fanlight.members)));
END $$;
