-- What may have changed since this session last asked. It locks none of the application's tables.
-- counters.go explains the words in capitals.
WITH EACH{count}
SELECT current_setting('track_counts') = 'on',
  ARRAY[EACH{dropped}], ARRAY[EACH{dead}], array_replace(ARRAY[EACH{countedDigest}], NULL, 0),
  concat_ws(' ', EACH{digest}, (SELECT bit_xor(hash) FROM (EACH{hashes}) rows (hash))),
  pg_conf_load_time(), pg_snapshot_xmin(pg_current_snapshot())::xid, pg_current_wal_insert_lsn() - '0/0'
