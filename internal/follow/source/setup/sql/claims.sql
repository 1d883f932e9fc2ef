-- Nodes notice a change to the list of settings by its comment, so one that a restore has lost is put back.
SELECT fanlight.run(format('COMMENT ON SCHEMA fanlight IS %L', description)) FROM fanlight.setting_claims
WHERE description IS DISTINCT FROM obj_description('fanlight'::regnamespace, 'pg_namespace');

-- include keep-claims
