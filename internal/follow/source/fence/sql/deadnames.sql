-- Some names under which the tables in $1 have dead rows of columns. A dead row cannot be read, but those in a range of
-- names can be counted, so a name is spelt out letter by letter. That finds those in printable ASCII. counters.go explains DEAD_ROWS.
WITH RECURSIVE beginnings (id, letters) AS (
  SELECT unnest($1::oid[]), ''::text COLLATE "C"
  UNION ALL SELECT id, letters || chr(letter) FROM beginnings, generate_series(32, 126) letter
  WHERE DEAD_ROWS{pg_attribute_relid_attnam_index: SELECT count(*) FROM (SELECT FROM pg_attribute
    WHERE attrelid = id AND attname >= (letters || chr(letter))::name AND attname < (letters || chr(letter + 1))::name ORDER BY attname OFFSET 0) named} > 0)
SELECT letters FROM (SELECT * FROM beginnings LIMIT 400) bounded
WHERE DEAD_ROWS{pg_attribute_relid_attnam_index: SELECT count(*) FROM pg_attribute WHERE attrelid = id AND attname = letters::name} > 0
