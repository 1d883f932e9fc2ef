-- The dead rows that the table $1 has under the names of columns: those under each name in $2, and then all. One that comes
-- in between can therefore hide no other. counters.go explains DEAD_ROWS.
SELECT ARRAY(SELECT DEAD_ROWS{pg_attribute_relid_attnam_index: SELECT count(*) FROM pg_attribute WHERE attrelid = $1 AND attname = name}
    FROM unnest($2::name[]) name),
  DEAD_ROWS{pg_attribute_relid_attnam_index: SELECT count(*) FROM (SELECT FROM pg_attribute WHERE attrelid = $1::oid AND attname >= '' ORDER BY attname OFFSET 0) named}
