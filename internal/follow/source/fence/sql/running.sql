-- A transaction lets go of the lock on its own ID last, after it has become visible and has told
-- every session which cached facts it changed. The position is read first.
SELECT pg_current_wal_lsn() - '0/0', ARRAY(
  SELECT transactionid FROM pg_lock_status() WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock')
