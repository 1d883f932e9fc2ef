-- Those of the tables in $1 that have never had a row. TRUNCATE gives a table another file, and a VACUUM that empties
-- the file leaves a map of its free space. So the size is asked for first.
SELECT id FROM unnest($1::oid[]) id
WHERE CASE WHEN pg_relation_size(id) = 0 THEN pg_relation_size(id, 'fsm') = 0 AND pg_relation_filenode(id) = id END
