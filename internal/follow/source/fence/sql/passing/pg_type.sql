-- A type can also hide a relation's row type, and turn a call with one argument into a cast.
SELECT kind, name FROM (
  SELECT 'name' AS kind, typname AS name, range_agg(int8range(typnamespace::int8, typnamespace::int8 + 1)) AS own
  FROM pg_type WHERE oid > 0 AND typrelid = 0 AND typarray <> 0 GROUP BY typname
  UNION ALL SELECT 'missing', name, own FROM (SOUGHT{pg_type_typname_nsp_index: pg_type.typname: TABLE words
      UNION ALL SELECT relname FROM pg_class WHERE oid > 0 AND reltype <> 0 AND relpersistence <> 't'
      UNION ALL SELECT proname FROM pg_proc WHERE oid > 0 AND 1 BETWEEN pronargs - pronargdefaults AND pronargs}) dead,
    LATERAL (SELECT coalesce(range_agg(int8range(typnamespace::int8, typnamespace::int8 + 1)), '{}') AS own FROM pg_type WHERE typname = name
      HAVING bool_or(typrelid = 0 AND typarray <> 0) IS NOT TRUE) present
  WHERE EXISTS (SELECT FROM untemporary
    WHERE DEAD_ROWS{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type WHERE typname >= '' AND typnamespace BETWEEN low AND high} <> 0) OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type WHERE typname = name} <> 0 THEN EXISTS (
  SELECT FROM unnest((SELECT ids FROM lasting) - own) other WHERE DEAD_ROWS{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type
    WHERE typname = name AND typnamespace BETWEEN lower(other)::oid AND (upper(other) - 1)::oid} <> (
      SELECT count(*) FROM dropped WHERE relname = name AND other @> schema)) END
