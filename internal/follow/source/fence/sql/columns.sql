-- The columns of the tables in $1, in the order of the fields of columnRow in inventory.go. A version is the row's part of its table's digest in versions.sql.
SELECT attrelid, attname::text, attisdropped, atthasdef, atthasmissing,
  ctid, (SELECT pg_relation_filenode('pg_attribute')), hashint8extended(int8in(xidout(xmin)), (attrelid::int8 << 16) + attnum)
FROM pg_attribute WHERE attrelid = ANY ($1::oid[]) AND attnum > 0 ORDER BY attrelid, attnum
