-- Another object of the same name may have hidden one for a while. Dead rows that lie where a present
-- object is are its old versions.
SELECT 'name', name FROM (
  SELECT relname AS name, range_agg(int8range(relnamespace::int8, relnamespace::int8 + 1)) AS own
  FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v') AND relpersistence <> 't' GROUP BY 1 OFFSET 0) n
WHERE CASE WHEN DEAD_ROWS{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class WHERE relname = name} <> 0 THEN EXISTS (
  SELECT FROM unnest((SELECT ids FROM lasting) - own) other WHERE DEAD_ROWS{pg_class_relname_nsp_index: SELECT count(*) FROM pg_class
    WHERE relname = name AND relnamespace BETWEEN lower(other)::oid AND (upper(other) - 1)::oid} <> (
      SELECT count(*) FROM (SELECT place, split_part(place, ' ', 2) AS schema FROM unnest($3::text[]) place) buried
      WHERE CASE WHEN array_position(ARRAY[place], concat('relation ', schema, ' ', name) COLLATE "C") = 1 THEN other @> int8in(textout(schema)) END)) END
