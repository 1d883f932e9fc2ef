# A load in small transactions ended the node

**Found** by a tester of large tables. 1.1 GiB in transactions of 500 rows killed a node of 1 GiB.

**Cause.** A row leaves memory only after two saves, and the applier never waited for those. New rows counted too little. Eviction and the log's lists of slabs went by `--history`, even when memory had cut that to seconds.

**Fix.** `brake` has the applier wait for one unpaced round of saving, or for a bounded time while a reader holds old rows. It never waits for memory, which only commits free. A row that a commit brings in counts four times, and the paces follow the history that is kept.

**Cost.** During a load, results are late and clients can resume for less time. The tester's run peaked at 419 MiB.

**Test.** `TestALoadInManyCommitsStaysWithinMemoryIfItHeedsTheStrain`, `TestTheBrakeWaitsForOneRoundOrABoundedTime`, `TestALogThatIsCutShortLetsGoOfItsRows`.

**What failed.** That passed the tester's check, and a mixed load still killed the node. [The sum of a node's memory](known-44.md) has the further causes.

The brake also waited 14 s after each commit of 30 MiB, for the engine's own pin: a commit in slices told only of its last (`TestACommitInSlicesTellsTheBytesOfAll`).
