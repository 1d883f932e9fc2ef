# Vacuums kept a large table from being copied

**Partly fixed. Found by** the author of [the lock that keeps new expressions out](copy-runs-late-expression.md), as its cost.

**Cause.** The ranges of a less trusted owner's table are queries, and so need the lock that `VACUUM` and `ANALYZE` take. They waited for a manual vacuum, or one against wraparound, however long it ran.
The last read scans all pages and gives way to each `ANALYZE`, so frequent ones kept it from ever ending.

**Fix.** One plain `COPY` plans nothing and needs no such lock. The reader turns to that once reads have been losing the lock for 30 s, and for as long again as the whole table would take at 64 MiB a second.

**Weighed.** Turning at once would throw away hours of ranges for a short `ANALYZE`. Taking the lock for each slice alone would let a vacuum in while the read keeps its snapshot, and then wait for that vacuum.
The same turn could spare autovacuum its cancellations. But it comes every minute to a table that was just loaded, so no very large one would ever be copied in ranges.

**Cost.** Such a copy starts again, keeps one snapshot throughout, and has its rows wait on the reader's disk, as for a table without a key.

**What remains.** A generated column always takes a query. Rewrites and exclusive locks end any kind of read, since the application goes first.

**Test.** `TestALargeTableIsCopiedWholeIfAVacuumKeepsItsRangesOut`.
