-- The part that its links to the children in $2 have in the digest of the table $1 in versions.sql.
SELECT coalesce(bit_xor(hashint8extended(int8in(xidout(xmin)), inhrelid::int8)), 0) FROM pg_inherits WHERE inhparent = $1::oid AND inhrelid = ANY ($2::oid[])
