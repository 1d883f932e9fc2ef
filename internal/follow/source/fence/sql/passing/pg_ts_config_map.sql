SELECT 'name', cfgname FROM (SELECT oid, cfgname FROM pg_ts_config WHERE cfgname IN ('simple', 'english') OFFSET 0) c
WHERE DEAD_ROWS{pg_ts_config_map_index: SELECT count(*) FROM pg_ts_config_map WHERE mapcfg = c.oid} <> 0
