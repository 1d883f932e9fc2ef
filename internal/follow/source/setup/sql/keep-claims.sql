-- A dump may leave out comments, so an option has a copy of the list of settings.
SELECT FROM fanlight.set_option('settings', array_remove(ARRAY[obj_description('fanlight'::regnamespace, 'pg_namespace')], NULL));
