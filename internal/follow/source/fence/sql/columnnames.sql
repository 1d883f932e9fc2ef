-- The dead rows that the table $1 has under the names of columns: all of them, those under each name in $2, and all again, since
-- more may have come meanwhile. Then those of each of its first $3 columns. counters.go explains DEAD_ROWS.
SELECT DEAD_ROWS{pg_attribute_relid_attnam_index: SELECT count(*) FROM (SELECT FROM pg_attribute WHERE attrelid = $1::oid AND attname >= '' ORDER BY attname OFFSET 0) named},
  ARRAY(SELECT DEAD_ROWS{pg_attribute_relid_attnam_index: SELECT count(*) FROM pg_attribute WHERE attrelid = $1 AND attname = name}
    FROM unnest($2::name[]) name),
  DEAD_ROWS{pg_attribute_relid_attnam_index: SELECT count(*) FROM (SELECT FROM pg_attribute WHERE attrelid = $1 AND attname >= '' ORDER BY attname OFFSET 0) named},
  ARRAY(SELECT DEAD_ROWS{pg_attribute_relid_attnum_index pg_attribute_relid_attnam_index: SELECT count(*) FROM pg_attribute WHERE attrelid = $1 AND attnum = number}
    FROM generate_series(1, $3::int) number)
