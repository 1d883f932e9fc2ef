# `after` missed a commit under `synchronous_commit = off`

**How it showed.** A subscription with `after` set to `pg_current_wal_lsn()` got a row whose revocation had just committed, in 44 of 140 rounds.

**Cause.** That function gives how far the log is written, and such a commit is still in memory.

**Fix.** Every subscription waits for a heartbeat that began after its request, and that commits later in the log ([the same fix](bug-promises-6.md)). After it, 0 of 30 on PostgreSQL 18.

**Cost.** As there.

**What remains.** `await` takes the position as given. Under that setting it needs `pg_current_wal_insert_lsn()`, as the protocol's page says.

**Test.** `engine`'s `TestAWholeResultWaitsForAHeartbeatThatFollowsItsRequest`.
