# A dropped table and then a large transaction ended all nodes

**Found** by a tester of large tables. Each stopped with "the log has been trimmed past that position".

**Cause.** The purge forced a checkpoint at the base, and looked for its mark in log that was gone.

**Fix.** A checkpoint never aims before the base, and there it takes the mark from its own note.

**Cost.** None.

**Test.** `TestAPurgeMayFallDueAfterTheLogWasTrimmedToTheCheckpoint`.
