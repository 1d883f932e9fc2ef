# A few large transactions cut the history of a node with memory to spare

**Found** by a tester of the core, with the recorder and `--max-tables-mib 1`. Resumes after 15 and 51 s got `expired`, and nodes logged that they kept 7 s.

**Cause.** [Our own fix](refix-rewrites-multiply-disk.md) counts each rewrite for half of the history's bound, to limit the old copies on disk. A commit of over 64 MiB that changed most of a table
was rewritten by choice, though it fitted in memory. The 32,144 MiB in the warning, which looked like a wrong count, was that bound.

**Fix.** Such a commit is applied in memory if a rewrite would take the history past three quarters of its bound, and the commit would not.

**Cost.** Its rows stay in memory for the history's length. Two rewrites that cannot be avoided still shorten the history, which is [known-19](cluster-4.md).

**Test.** `TestLargeCommitsThatFitInMemoryLeaveTheHistoryWhole`. `TestRewritesInARowLeaveFewCopiesOnDisk` now has a smaller bound, so that each of its commits still rewrites.

**The tester's run, repeated once,** had no unexcused reset. It still failed: after all five nodes were killed, 11 clients needed 57 s to be current. Everything shared three cores,
so that may be [slow recovery](slow-recovery.md), but the rows that now pass through memory may add to it. With three nodes, the same seed held every promise.
