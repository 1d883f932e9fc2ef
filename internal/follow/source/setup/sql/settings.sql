-- What ALTER DATABASE and ALTER ROLE ALL have set for every session here. The database's own prevail.
CREATE OR REPLACE VIEW fanlight.settings AS
SELECT setdatabase, xmin AS version, setconfig FROM pg_db_role_setting
WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()));

-- A custom setting often holds a secret, so only an empty value is given.
CREATE OR REPLACE VIEW fanlight.described_settings AS
SELECT DISTINCT ON (name) name, CASE WHEN name = 'search_path' OR option_value = ''
  THEN jsonb_build_object('value', option_value) ELSE '{"withheld": true}' END AS description
FROM fanlight.settings, pg_options_to_table(setconfig), lower(option_name) name
WHERE name = 'search_path' OR strpos(name, '.') > 0
ORDER BY name, setdatabase DESC;
