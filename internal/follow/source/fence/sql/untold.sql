-- Whether a transaction that the snapshot sees still has the lock on its ID. That of an open savepoint only seems visible.
SELECT EXISTS (
  SELECT FROM pg_lock_status(), pg_current_snapshot() seen, int8in(xid8out(pg_snapshot_xmax(seen))) next,
    LATERAL (SELECT (next - int8in(xidout(transactionid))) & 4294967295 AS age) a
  WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND CASE WHEN age BETWEEN 1 AND 2147483647 THEN
    pg_visible_in_snapshot(xid8in(int8out(next - age)), seen) AND pg_xact_status(xid8in(int8out(next - age))) = 'committed' END)
