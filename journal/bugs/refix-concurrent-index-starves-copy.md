# Concurrent index builds keep a table from being copied

**Found by** a tester of the day's fixes. A rewritten table was still stale after 41 s.

**Cause.** Since [reads give way to such builds](known-5.md), a series of them undid every attempt. I had taken that for a rare cost, but `reindexdb --concurrently` is such a series.

**Fix.** After two reads of a table have given way, the next keeps its snapshot.

**Cost.** A third build in a row waits for that read.

**Test.** `TestConcurrentIndexesDoNotKeepATableFromBeingRead`.
