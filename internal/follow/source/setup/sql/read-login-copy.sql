-- For each login, the text of a JSON object with the record of each database that it has prepared. The server stores it as a quoted name.
SELECT setrole, replace(btrim(substr(setting, 13), '"'), '""', '"') FROM pg_db_role_setting, unnest(setconfig) setting
WHERE setdatabase = (SELECT oid FROM pg_database WHERE datname = 'template0') AND starts_with(setting, 'search_path=')
