-- What starts each line of the two files that decide searches. No question finds a word that has been added to one, so nodes
-- ask about these. Each is NULL unless the setup's login may read that file. Aurora refuses functions as not supported.
CREATE OR REPLACE FUNCTION fanlight.listed_words(OUT stop_words text[], OUT accented text[])
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  folder text;
  first_word CONSTANT text := E'^[ \\t]*([^ \\t\\r\\n]+)';
BEGIN
  PERFORM fanlight.check_caller();
  folder := (SELECT concat(setting, '/tsearch_data/') FROM pg_config() WHERE name = 'SHAREDIR');
  stop_words := ARRAY(SELECT (regexp_matches(pg_read_file(concat(folder, 'english.stop')), first_word, 'gn'))[1]);
  accented := ARRAY(SELECT (regexp_matches(pg_read_file(concat(folder, 'unaccent.rules')), first_word, 'gn'))[1]
    FROM pg_extension WHERE extname = 'unaccent');
EXCEPTION WHEN insufficient_privilege OR feature_not_supported OR undefined_file OR data_exception THEN
END $$;

-- When a file of the server's configuration was last written, to the second. It is NULL unless the setup's login may see that.
CREATE OR REPLACE FUNCTION fanlight.configured_at() RETURNS timestamptz
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM fanlight.check_caller();
  RETURN (SELECT max(greatest(modification, change)) FROM (
    SELECT sourcefile FROM pg_file_settings UNION SELECT current_setting('config_file') UNION SELECT 'postgresql.auto.conf') files (name),
    pg_stat_file(name, true));
EXCEPTION WHEN insufficient_privilege OR feature_not_supported THEN
  RETURN NULL;
END $$;
