-- A dead row does not tell its name. No role can have this one, so its doubt concerns only those who ask which roles exist.
SELECT 'role', 'pg_fanlight_passing' WHERE DEAD_ROWS{pg_authid_oid_index: SELECT count(*) FROM pg_roles WHERE oid >= 16384} <> 0
