-- What the locks of the transactions in $1 say about rows that they may have added to the catalogs: whether they have any lock
-- that DDL takes, whether they have written a role, the relations that they may have altered, and the enums.
WITH locks AS MATERIALIZED (SELECT * FROM pg_lock_status() WHERE granted), own AS MATERIALIZED (
  SELECT * FROM locks WHERE virtualtransaction IN (
      SELECT virtualtransaction FROM locks WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND transactionid = ANY ($1::xid[]))
    AND locktype IN ('relation', 'object') AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock')
    AND (mode <> 'RowExclusiveLock' OR locktype = 'object' OR relation < 16384)
    AND database IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())))
SELECT EXISTS (SELECT FROM own), EXISTS (SELECT FROM own WHERE relation = 'pg_authid'::regclass),
  ARRAY(SELECT relation FROM own WHERE relation >= 16384),
  ARRAY(SELECT typname::text FROM own JOIN pg_type t ON (t.tableoid, t.oid) = (classid, objid) WHERE typtype = 'e')
