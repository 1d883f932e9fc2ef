SELECT 'name', name FROM (
  SELECT typname AS name, range_agg(int8range(typnamespace::int8, typnamespace::int8 + 1)) AS own
  FROM pg_type WHERE oid > 0 AND typrelid = 0 AND typarray <> 0 GROUP BY 1 OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type WHERE typname = name} <> 0 THEN EXISTS (
  SELECT FROM unnest((SELECT ids FROM lasting) - own) other WHERE DEAD_ROWS{pg_type_typname_nsp_index: SELECT count(*) FROM pg_type
    WHERE typname = name AND typnamespace BETWEEN lower(other)::oid AND (upper(other) - 1)::oid} <> 0) END
