-- Where a row is, its version shows all that happened.
SELECT 'settings', rolname FROM (SELECT oid, rolname FROM pg_roles UNION ALL SELECT 0, '') r,
  unnest(ARRAY[0, (SELECT oid FROM pg_database WHERE datname = current_database())]) database
WHERE DEAD_ROWS{pg_db_role_setting_databaseid_rol_index: SELECT count(*) FROM pg_db_role_setting WHERE setrole = r.oid AND setdatabase = database}
    <> cardinality(array_positions($3, concat('setting ', r.oid, ' ', database)))
  AND (SELECT count(*) FROM pg_db_role_setting WHERE setrole = r.oid AND setdatabase = database) = 0
