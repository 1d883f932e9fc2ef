-- Those of the transactions in $1 whose sessions are at something that comes before a commit record. None waits for a lock after that,
-- or has the lock of a subtransaction.
WITH locks AS MATERIALIZED (SELECT locktype, transactionid, mode, granted, pid FROM pg_lock_status())
SELECT ARRAY(SELECT transactionid FROM locks WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND transactionid = ANY ($1::xid[])
  AND pid IN (SELECT pid FROM locks WHERE NOT granted
    UNION ALL SELECT pid FROM locks WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' GROUP BY pid HAVING count(*) > 1
    UNION ALL SELECT fanlight.working_sessions()))
