-- No query can have used a cast from or to a type that came and went with it.
SELECT 'cast', coalesce((SELECT typname FROM pg_type WHERE oid = t.typelem AND typarray = t.oid), typname) FROM (
  SELECT oid FROM pg_type s WHERE (SELECT DEAD_ROWS{pg_cast_oid_index: SELECT count(*) FROM pg_cast WHERE oid >= 16384} <> 0)
    AND DEAD_ROWS{pg_cast_source_target_index: SELECT count(*) FROM pg_cast WHERE castsource = s.oid} <> 0 OFFSET 0) source,
  LATERAL (SELECT greatest(source.oid, oid) AS newer FROM pg_type target
    WHERE DEAD_ROWS{pg_cast_source_target_index: SELECT count(*) FROM pg_cast WHERE castsource = source.oid AND casttarget = target.oid} <> 0 OFFSET 0) pair
JOIN pg_type t ON t.oid = newer
