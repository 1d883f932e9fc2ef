-- What may have been added and removed again, which leaves no version behind. It does leave a dead row,
-- which the slot preserves, even through VACUUM FULL, until it is confirmed past it.
--
-- $1 lists the tables to search, and $2 the other catalogs. $3 has the place of each dead row that buried.go
-- has counted, and $4 the words of sought.go. Each row has the catalog that the dead row is in, and the kind and name
-- of what it bears on. counters.go explains the words in capitals.

-- The OIDs that a schema may have had, unless it is temporary: those hide nothing from other sessions. A session's
-- first temporary table comes with a schema that cannot be seen yet, so unseen ones count only if another has a dead row.
WITH lasting AS MATERIALIZED (
  SELECT CASE WHEN DEAD_ROWS{pg_namespace_nspname_index: SELECT count(*) FROM pg_namespace WHERE nspname < 'pg_'}
      + DEAD_ROWS{pg_namespace_nspname_index: SELECT count(*) FROM pg_namespace WHERE nspname >= 'pg`'} = 0 THEN present
    ELSE int8multirange(int8range(1, 1::int8 << 32)) - coalesce(temporary, '{}') END AS ids
  FROM (SELECT range_agg(id) FILTER (WHERE NOT starts_with(nspname, 'pg_temp')) AS present, range_agg(id) FILTER (WHERE starts_with(nspname, 'pg_temp')) AS temporary
    FROM pg_namespace, int8range(oid::int8, oid::int8 + 1) id WHERE oid > 0) schemas
-- Most looks are for temporary tables and ANALYZE. If no dead row lies in other schemas, no missing name need be tried.
), UNTEMPORARY, dropped (schema, relname) AS MATERIALIZED (
  SELECT int8in(textout(id)), substr(place, length(concat('relation ', id, ' ')) + 1)::name
  FROM unnest($3::text[]) place, split_part(place, ' ', 2) id WHERE starts_with(place, 'relation ')
), words AS (SELECT unnest($4::text[])::name)
EACH{passing}
