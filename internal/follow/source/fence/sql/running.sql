-- The end of the log, and after that the transactions that hold their locks and the next ID. The snapshot is from before all.
--
-- A transaction lets go of the lock on its own ID last, after it has become visible and has told every session
-- which cached facts it changed.
SELECT written - '0/0', ARRAY(SELECT transactionid FROM pg_lock_status() WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'),
  age('3'::xid), pg_current_snapshot()
FROM pg_current_wal_lsn() written
