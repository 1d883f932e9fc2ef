# A table's copy never ended while a job refilled another

**How it showed.** A job ran `TRUNCATE` and 5,000 inserts in one transaction every 10 s. A migration rewrote another table, whose copy took over a minute. After 300 s it had started 9 times, and its readers were still stale. Found by a tester (a model) of the core.

**Cause.** A copy belongs to one stream. Such a transaction makes the node open a stream of whole commits, and a minute later the node opened another to have transactions sent early again. So no stream lived long enough.

**Fix.** A stream of whole commits lasts until no table is being copied, other than one whose copy keeps failing.

**Cost.** Large transactions arrive only at their commits for that long. The first switch still starts a copy again, once.

**Test.** `TestAStreamIsNotReopenedDuringACopy` in `internal/follow/source`.
