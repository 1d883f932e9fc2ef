-- For the columns of the table $1 after the first $2: their part of its digest in versions.sql, and whether any column
-- of the table may have had a name that none has now. counters.go explains GRAVES.
SELECT coalesce(bit_xor(hashint8extended(int8in(xidout(xmin)), (attrelid::int8 << 16) + attnum)), 0),
  count(*) > 0 AND (bool_or(attisdropped) OR
    GRAVES{pg_attribute_relid_attnam_index: SELECT count(*) FROM (SELECT FROM pg_attribute WHERE attrelid = $1 AND attname >= '' ORDER BY attname OFFSET 0) named} <> (
      SELECT sum(GRAVES{pg_attribute_relid_attnam_index: SELECT count(*) FROM pg_attribute WHERE attrelid = $1 AND attname = a.attname})
      FROM (SELECT attname FROM pg_attribute WHERE attrelid = $1 AND attnum > -100 ORDER BY attnum OFFSET 0) a))
FROM pg_attribute WHERE attrelid = $1::oid AND attnum > $2::int2
