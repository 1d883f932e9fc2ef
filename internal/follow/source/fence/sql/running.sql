-- The end of the log, and after that the transactions that hold their locks, those of them that wait for another lock, and the next ID.
-- The snapshot is from before all.
--
-- A transaction lets go of the lock on its own ID last, after it has become visible and has told every session
-- which cached facts it changed. None waits for a lock after its commit record.
WITH locks AS MATERIALIZED (SELECT transactionid, pid, granted FROM pg_lock_status() WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' OR NOT granted)
SELECT written - '0/0', ARRAY(SELECT transactionid FROM locks WHERE granted),
  ARRAY(SELECT transactionid FROM locks WHERE granted AND (pid IN (SELECT pid FROM locks WHERE NOT granted)) IS TRUE),
  age('3'::xid), pg_current_snapshot()
FROM pg_current_wal_lsn() written
