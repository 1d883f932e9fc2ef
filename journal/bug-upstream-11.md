# `after` missed a commit under `synchronous_commit = off`

**Found by** a review of 5b3f869, by models.

**How it showed.** A subscription with `after` set to `pg_current_wal_lsn()` got a row whose revocation had just committed, in 44 of 140 rounds.

**Cause.** That function gives how far the log is written, and such a commit is still in memory.

**Fix.** Every subscription waits for a heartbeat that began after its request, and that commits later in the log ([the same fix](bug-promises-6.md)). After it, 0 of 30 on PostgreSQL 18.

**Cost.** As there.

**What remains.** `await` takes the position as given. So the docs, the examples, both libraries' comments and the demo use `pg_current_wal_insert_lsn()`, which is right under either setting. A program that follows the earlier docs can still miss its write under that setting. `e2e/host`'s `TestWaitForAfterAnAsynchronousCommit` shows it, and is expected to fail.

No wait for a position can mend that. Take two runs that are the same until a client has reached the position P. In one, a transaction then commits in memory, and in the other nothing happens. `pg_current_wal_lsn()` gives P in both, and PostgreSQL has sent nothing of the commit, since it sends only what is flushed. A wait for P must end at once in the second run, also while offline, and neither the client nor a node has anything to tell the first run by. Nor does the catalog show whether a transaction has said `SET LOCAL synchronous_commit`. Only a call that ignores the position and waits for a new heartbeat could tell them apart, and the released libraries ask no node about a position that they have reached.

**Test.** `engine`'s `TestAWholeResultWaitsForAHeartbeatThatFollowsItsRequest`.
