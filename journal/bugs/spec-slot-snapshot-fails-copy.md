# A slot's snapshot failed the first copy

**Found by** a tester who read PostgreSQL's source. After a rollback and beside a long transaction, the first copy failed with `invalid input syntax for type pg_snapshot: "778:777:"`. Its next slot then waited for that transaction.

**Cause.** A slot's snapshot can end before its oldest transaction. PostgreSQL prints that, and refuses to read it back, which the wait for commits that queries do not yet see has it do.

**Fix.** The end is raised to the oldest transaction, which leaves what the snapshot sees as it is. Skipping the wait on an error would let a copy hold commits that a failover can lose.
No other text of a slot's snapshot is read: later copies take snapshots of their own.

**Test.** `TestASlotsSnapshotMayEndBeforeItsOldestTransaction`.
