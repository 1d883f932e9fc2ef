# A parallel dump under another name can fail behind the reader

**Found by** the author of [the first fix](parallel-dump.md), as its cost.

**Cause.** In its first 100 ms, a dump was known only by the name `pg_dump`.

**Fix.** It is also known by its lock on `pg_extension`, which it reads before it locks any table. Sparing every transaction with a snapshot was considered, but each running query has one, so no busy table would be published.

**A restore that stalls.** Nodes took 2 s without progress for its end, and their grants could then meet its own. They cannot see another role's statements, but the setup's login can.
So a definer's function now leaves the grants to a session whose last statement was one of a dump's last, for 30 s. It also rolls back if anybody waits for it.
That costs up to 30 s of stale results if a session stays connected after a restore without privileges.

**What remains.** A stall of over 30 s that ends between that last look and the commit. No limit would keep results stale behind any idle `psql`: one that has finished a dump without privileges looks just like one that has stalled before them.
The moment itself cannot be closed. A `GRANT` on a schema or a function takes no lock that an owner could hold against it, and fails if the row that it has read is replaced. The same holds for [a publication's options](repair-fails-edit.md).

**Tests.** `TestNothingQueuesBehindADump`, `TestANodeLeavesTheGrantsToARestoreThatHasStalled`. `TestAGrantInTheMomentOfTheNodesOwn` is expected to fail.
