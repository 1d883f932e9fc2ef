-- Nodes notice a change to the list of settings by its comment, so one that a restore has lost is put back. A note stays.
SELECT fanlight.run(format('COMMENT ON SCHEMA fanlight IS %L', description)) FROM fanlight.setting_claims
WHERE description IS NOT NULL AND obj_description('fanlight'::regnamespace, 'pg_namespace') IS NULL;

-- The copy catches up with a list that only the comment has.
SELECT FROM fanlight.setting_claims, fanlight.set_option('settings', array_remove(ARRAY[description], NULL));
