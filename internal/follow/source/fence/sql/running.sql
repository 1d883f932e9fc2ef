-- The end of the log, the transactions that hold their locks, and a snapshot from before both.
--
-- A transaction lets go of the lock on its own ID last, after it has become visible and has told every session
-- which cached facts it changed. The position is read before the locks. Listing those stops all sessions from
-- taking any, so if the log is past $1 the list is null. ending.go says when the snapshot is enough.
SELECT written - '0/0',
  CASE WHEN written - '0/0' <= $1::numeric
    THEN ARRAY(SELECT transactionid FROM pg_lock_status() WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock') END,
  pg_current_snapshot()
FROM pg_current_wal_lsn() written
