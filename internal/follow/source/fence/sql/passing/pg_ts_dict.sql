-- A query can name no other dictionary.
SELECT 'name', dictname FROM (SELECT DISTINCT dictname FROM pg_ts_dict WHERE dictname = 'unaccent' OFFSET 0) d
WHERE DEAD_ROWS{pg_ts_dict_dictname_index: SELECT count(*) FROM pg_ts_dict WHERE dictname = d.dictname} <> 0
