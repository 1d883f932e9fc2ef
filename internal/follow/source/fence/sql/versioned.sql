-- Each row of the catalogs that is not spared, with the kind and bare name of what it bears on, and any relation. A row's xmin changes
-- with every update, also one that restores it. VACUUM, ANALYZE and CREATE INDEX write to pg_class in place.
WITH relations AS MATERIALIZED (
  SELECT oid, xmin, relname, relkind, relnamespace FROM pg_class r WHERE NOT UNNAMED{r}
), readable AS MATERIALIZED (
  SELECT relname FROM relations WHERE relkind IN ('r', 'p', 'v', 'm', 'f')
), temporary AS MATERIALIZED (
  SELECT oid FROM pg_namespace WHERE starts_with(nspname, 'pg_temp')
), rows (kind, name, relation, id, version) AS (
  EACH{versions}
)
