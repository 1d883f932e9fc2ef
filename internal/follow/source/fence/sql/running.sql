-- The end of the log, the transactions that hold their locks, a snapshot from before both, and the relations
-- of the database $2 that are locked as by the end of a refresh, which refreshes.go explains.
--
-- A transaction lets go of the lock on its own ID last, after it has become visible and has told every session
-- which cached facts it changed. The position is read before the locks. Listing those stops all sessions from
-- taking any, so if the log is past $1 the lists are null. ending.go says when the snapshot is enough.
WITH locks AS MATERIALIZED (
  SELECT transactionid, database, relation, mode FROM pg_lock_status() WHERE granted AND mode <> 'AccessShareLock'
)
SELECT written - '0/0',
  CASE WHEN written - '0/0' <= $1::numeric
    THEN ARRAY(SELECT transactionid FROM locks WHERE transactionid IS NOT NULL AND mode = 'ExclusiveLock') END,
  pg_current_snapshot(),
  CASE WHEN written - '0/0' <= $1 THEN ARRAY(
    SELECT relation FROM locks WHERE CASE WHEN database = $2::oid AND relation IS NOT NULL AND mode IN ('ExclusiveLock', 'AccessExclusiveLock')
      THEN relation IN (SELECT relation FROM locks WHERE database = $2 AND mode IN ('RowExclusiveLock', 'ShareLock')) END) END
FROM pg_current_wal_lsn() written
