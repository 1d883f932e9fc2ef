-- Some of the names under which the table $1 has dead rows of columns. It spells them out a letter at a time, in ASCII and up to 256 in all.
WITH RECURSIVE starts (name) AS (
  SELECT ''::name
  UNION ALL SELECT low FROM (SELECT * FROM starts WHERE length(name::text) < 63 OFFSET 0) shorter,
    LATERAL (SELECT concat(name, chr(code))::name, concat(name, chr(code + 1))::name FROM generate_series(32, 126) code OFFSET 0) longer (low, high)
  WHERE DEAD_ROWS{pg_attribute_relid_attnam_index: SELECT count(*) FROM (
    SELECT FROM pg_attribute WHERE attrelid = $1::oid AND attname >= low AND attname < high ORDER BY attname OFFSET 0) named} > 0)
SELECT ARRAY(SELECT name::text FROM (SELECT name FROM starts LIMIT 256) found
  WHERE DEAD_ROWS{pg_attribute_relid_attnam_index: SELECT count(*) FROM pg_attribute WHERE attrelid = $1 AND attname = name} > 0)
