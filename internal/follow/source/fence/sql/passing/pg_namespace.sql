-- On a search path, a schema counts only by what is in it. That has a dead row or a version of its own.
SELECT 'missing', name FROM (SOUGHT{pg_namespace_nspname_index: pg_namespace.nspname: TABLE words}) dead
WHERE (SELECT count(*) FROM pg_namespace WHERE nspname = name) = 0
