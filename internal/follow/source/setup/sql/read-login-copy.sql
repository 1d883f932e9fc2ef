-- The text of a JSON object with the record of each database that this login has prepared. The server stores it as a quoted name.
SELECT replace(btrim(substr(setting, 13), '"'), '""', '"') FROM pg_db_role_setting, unnest(setconfig) setting
WHERE setdatabase = (SELECT oid FROM pg_database WHERE datname = 'template0') AND pg_get_userbyid(setrole) = current_user AND starts_with(setting, 'search_path=')
