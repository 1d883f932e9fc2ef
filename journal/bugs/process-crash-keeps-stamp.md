# The crash of one server process could hide a migration

**Found** by a tester, from reading. It was not shown on running nodes.

**Cause.** A stamp from beyond the stream is [not trusted on another run of the server](outside-reused-transaction-id-hides-migration.md), which may have lost it and given out its transaction IDs again.
A run was known by its start and its timeline. But when one process crashes, as for want of memory, the server recovers and keeps both.

**Fix.** A run is also known by when its statistics were reset, as each recovery does.

**Cost.** After `pg_stat_reset_shared`, the next reader describes everything once, and can repeat a recent migration's reset.

**Test.** `TestTheCrashOfOneProcessCanLoseTheLogToo` kills a process, and gives the stamp the version that a reused ID would.
