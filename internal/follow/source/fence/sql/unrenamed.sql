-- Those of the schemas in $1 that have had only one name since the last look. A new name leaves a dead row, and so does a drop.
SELECT ARRAY(SELECT id FROM unnest($1::oid[]) id
  WHERE DEAD_ROWS{pg_namespace_oid_index: SELECT count(*) FROM pg_namespace WHERE oid = id} + (SELECT count(*) FROM pg_namespace WHERE oid = id) = 1)
