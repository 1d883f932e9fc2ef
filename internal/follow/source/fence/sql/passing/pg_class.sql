-- Another object of the same name may have hidden one for a while, or a body may have found one. Dead rows that lie where a
-- present object is are its old versions.
SELECT kind, name FROM (
  SELECT 'name' AS kind, relname AS name, range_agg(int8range(relnamespace::int8, relnamespace::int8 + 1)) AS own
  FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't' GROUP BY relname
  UNION ALL SELECT 'missingrelation', name, own FROM (SOUGHT{pg_class_relname_nsp_index: pg_class.relname: TABLE words}) dead,
    LATERAL (SELECT coalesce(range_agg(int8range(relnamespace::int8, relnamespace::int8 + 1)), '{}') AS own FROM pg_class WHERE relname = name
      HAVING bool_or(oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't') IS NOT TRUE) present
  WHERE EXISTS (SELECT FROM untemporary
    WHERE DEAD_ROWS{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class WHERE relname >= '' AND relnamespace BETWEEN low AND high} <> 0) OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class WHERE relname = name} <> 0 THEN EXISTS (
  SELECT FROM unnest((SELECT ids FROM lasting) - own) other WHERE DEAD_ROWS{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class
    WHERE relname = name AND relnamespace BETWEEN lower(other)::oid AND (upper(other) - 1)::oid} <> (
      SELECT count(*) FROM dropped WHERE relname = name AND other @> schema)) END
