# `after` missed a commit under `synchronous_commit = off`

**How it showed.** A subscription with `after` set to `pg_current_wal_lsn()` got a row whose revocation had just committed, in 44 of 140 rounds.

**Cause.** That function gives how far the log is written, and such a commit is still in memory.

**Fix.** Every subscription waits for a heartbeat that began after its request, and that commits later in the log ([the same fix](bug-promises-6.md)). After it, 0 of 30 on PostgreSQL 18.

**Cost.** As there.

**What remains.** `await` takes the position as given. Under that setting it needs `pg_current_wal_insert_lsn()`, as the protocol's page says. `e2e/host`'s `TestWaitForAfterAnAsynchronousCommit` shows it, and is expected to fail.

No node can mend that. The function may give the same position before and after such a commit, and both libraries end a wait for a position that they have reached without asking the node. They would have to wait for a heartbeat after each call. Every write would then take 100 to 200 ms longer to confirm, under the default setting too, and a wait for a reached position would hang while offline. That has not been tried.

**Test.** `engine`'s `TestAWholeResultWaitsForAHeartbeatThatFollowsItsRequest`.
