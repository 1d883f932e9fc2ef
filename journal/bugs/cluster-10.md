# The file of a huge transaction stayed open

**Showed.** An idle reader held a deleted spool for minutes, after a transaction that compressed to 10 MB.

**Cause.** The replica keeps the last 16 MiB of batches in memory, by their compressed size, and that batch referred to the spool.

**Fix.** A batch with a spool leaves that tail 50 syncs, or about 5 s, after it was written. The collector then closes the file.

**Test.** `TestASmallBatchLetsGoOfItsSpool`.
