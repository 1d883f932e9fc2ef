SELECT 'name', name FROM unnest('{simple,english}'::name[]) name
WHERE DEAD_ROWS{pg_ts_config_cfgname_index: SELECT count(*) FROM pg_ts_config WHERE cfgname = name} <> 0
