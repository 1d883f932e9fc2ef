# `after` missed a commit under `synchronous_commit = off`

**Found by** a review of 5b3f869, by models.

**How it showed.** A subscription with `after` set to `pg_current_wal_lsn()` got a row whose revocation had just committed, in 44 of 140 rounds.

**Cause.** That function gives how far the log is written, and such a commit is still in memory.

**Fix.** Every subscription waits for a heartbeat that began after its request, and that commits later in the log ([the same fix](promises-6.md)). After it, 0 of 30 on PostgreSQL 18.

`waitFor` and `WaitFor` took the position as given, and so could still miss the write. They now [wait for such a heartbeat too](wait-after-failover.md).

**Cost.** As there. Earlier releases of the libraries ask no node about a position that they have reached, so they need `pg_current_wal_insert_lsn()`.

**Tests.** `engine`'s `TestAWholeResultWaitsForAHeartbeatThatFollowsItsRequest`, and `e2e/host`'s `TestWaitForAfterAnAsynchronousCommit`.
