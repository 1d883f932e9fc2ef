-- The tables and views, in the order of the fields of relation in inventory.go.
SELECT c.oid, n.oid, nspname::text, relname::text, relkind IN ('r', 'p'), relkind = 'v', relfilenode,
  c.ctid, pg_relation_filenode('pg_class'), hashint8extended(int8in(xidout(c.xmin)), c.oid::int8),
  relnatts, relchecks, relhastriggers, relhassubclass, reltoastrelid <> 0, c.xmin
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE c.oid >= 16384 AND relpersistence <> 't' AND relkind IN ('r', 'p', 'v', 'm', 'f')
