-- The schemas and the functions that are not built in, in the order of the fields of namedRow in named.go.
SELECT oid, nspname::text, true, nspowner::int8, int8in(xidout(xmin)),
  ctid, (SELECT pg_relation_filenode('pg_namespace')), hashint8extended(int8in(xidout(xmin)), oid::int8)
FROM pg_namespace WHERE nspname <> 'fanlight' AND NOT starts_with(nspname, 'pg_')
UNION ALL
SELECT oid, proname::text, false, hashtextextended(concat(prosqlbody, proargdefaults), pronamespace::int8), 0,
  ctid, (SELECT pg_relation_filenode('pg_proc')), hashint8extended(int8in(xidout(xmin)), oid::int8)
FROM pg_proc WHERE oid >= 16384 AND pronamespace <> (SELECT to_regnamespace('fanlight'))
