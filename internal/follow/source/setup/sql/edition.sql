-- The edition of the schema. It is 0 for that of release 0.2.0 or earlier, and NULL if there is no schema.
SELECT max(coalesce(int4in(textout(substring(prosrc FROM '-- Edition ([0-9]+)'))), 0)) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
WHERE nspname = 'fanlight' AND proname = 'mark_restart_point'
