-- The partitions whose parents' keys start with a column that nodes compare as the database does: each one's OID, the
-- name of that column, and its bound. Printing that for no table takes no lock.
SELECT c.oid, attname::text, pg_get_expr(c.relpartbound, 0)
FROM pg_partitioned_table
JOIN pg_attribute ON attrelid = partrelid AND attnum = partattrs[0]
JOIN pg_inherits ON inhparent = partrelid
JOIN pg_class c ON c.oid = inhrelid
WHERE partstrat IN ('r', 'l') AND partclass[0] < 16384 AND c.relpartbound IS NOT NULL AND (
  atttypid = ANY ('{21,23,20,1700,16,2950,1082,1114,1184}') -- integers, numeric, bool, uuid, date and timestamps, whatever their names
  OR partstrat = 'l' AND atttypid = ANY ('{25,1043}') -- text and varchar
    AND NOT EXISTS (SELECT FROM pg_collation WHERE oid IN (attcollation, partcollation[0]) AND NOT collisdeterministic)
    AND (SELECT opcintype FROM pg_opclass WHERE oid = partclass[0]) = 'text'::regtype)
