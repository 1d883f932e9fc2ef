# One wrong bit erased the commits after it

**How it showed.** With a bit flipped in the 11th of 1,000 commits, the stand-in started with 10 rows and cut off the rest.

**Cause.** Any bad record in the last segment was taken for a torn tail.

**Fix.** The first record of each write says that all before it were synced, and the slots file says how far the log reaches. If either shows that the bad record was synced, the stand-in refuses to start and changes nothing. A tail that it does cut is logged, and kept in `cut-tail`.

**Cost.** The last segment is read twice at a start, and the slots file is written twice a second while the log grows. A copy of a running stand-in's directory may be refused.

**Not done.** Damage to the very last write before a crash cannot be told from a torn write. A log from an earlier release has only its slots as evidence.

**Test.** `TestDamageToSyncedRecordsIsRefused` in `internal/lab/primary/storage`.
