# A parallel dump under another name can fail behind the reader

**Found by** the author of [the first fix](bug-parallel-dump.md), as its cost.

**Cause.** In its first 100 ms, a dump was known only by the name `pg_dump`.

**Fix.** It is also known by its lock on `pg_extension`, which it reads before it locks any table. Sparing every transaction with a snapshot was considered, but each running query has one, so no busy table would be published.

**What remains.** A restore through `psql` that stalls for 2 s just before its grants can still meet the nodes' own, if both then come in the same millisecond.

**Test.** `TestNothingQueuesBehindADump`.
