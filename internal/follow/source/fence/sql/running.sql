-- The end of the log, the transactions that are running, and an ID from which all may be, or zero.
--
-- A transaction lets go of the lock on its own ID last, after it has become visible and has told every session
-- which cached facts it changed. The position is read before the locks. Listing those stops all sessions from
-- taking any, so if the log is past $1 a snapshot is asked instead. ending.go says when that is enough.
SELECT written - '0/0',
  CASE WHEN written - '0/0' > $1::numeric THEN ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::xid)
    ELSE ARRAY(SELECT transactionid FROM pg_lock_status() WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock') END,
  CASE WHEN written - '0/0' > $1::numeric THEN pg_snapshot_xmax(pg_current_snapshot())::xid ELSE '0' END
FROM pg_current_wal_lsn() written
