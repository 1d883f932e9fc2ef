-- What ALTER DATABASE and ALTER ROLE ALL have set for every session here. The database's own prevail.
CREATE OR REPLACE VIEW fanlight.settings AS
SELECT setdatabase, xmin AS version, setconfig FROM pg_db_role_setting
WHERE setrole = 0 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()));
