# `CREATE INDEX CONCURRENTLY` waits for a copy

**Found by** a tester of the operator's tools, and [left open](index-waits-for-copy.md) for its cost.

**Cause.** The statement waits for every older snapshot. A read gave way only to an exclusive lock on its own table.

**Fix.** A read gives way to whoever waits for its lock or its snapshot. So does the first copy's exported snapshot, whose remaining tables are left to the stream. That snapshot also ends before the indexes are built.

**Cost.** The read starts again, and [the third in a row lets the build wait](refix-concurrent-index-starves-copy.md).

**What remains.** That third build waits, as `TestAThirdIndexInARowDoesNotWaitForACopy` shows. Sparing both it and the table's readers takes a copy that can go on at a new snapshot, which was not built.
Reading by ranges of pages would miss a row that an update moves into a range already read. The log cannot supply that row, since it leaves out a large value that did not change.
Over a Unix socket, a node that is paused while it is sent a large part of the catalogs still keeps its snapshot.

**Test.** `TestACopyGivesWayToAnIndexThatIsBuiltConcurrently`. It replaces the expected failure in `TestALongFirstCopyKeepsItsSnapshot`, which held a snapshot without any copy.

**Weighed again, and not built.** A read could always give way and start again after a pause in the builds. But the table is then stale for all of a `reindexdb --concurrently`, which is the bug that the limit of two mended.
