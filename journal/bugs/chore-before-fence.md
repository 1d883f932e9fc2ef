# A node crashed as it opened a stream of whole commits

**How it showed.** A node panicked on a nil fence in one run of `TestRowsStayRightThroughBurstsOfMigrations`, on PostgreSQL 15. A model met it while testing another fix. No release has it.

**Cause.** The chore that ends such a stream reads the fence's catalog, and was started before the fence was made.

**Fix.** It starts after the fence, at no cost.

**Test.** `TestAStreamOfWholeCommitsHasItsFenceBeforeItsChore`. It needs the race detector, which reports the read whichever goroutine comes first.
