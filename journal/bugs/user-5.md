# A table that was left out stayed on every disk

**Showed.** After `setup --leave-out`, a quiet cluster kept the table's rows on disk, and sent them to a new node.

**Cause.** Checkpoints were due, and the log was trimmed, only by size.

**Fix.** When a migration takes a table's rows away, the log starts a new segment. Once `--history` has passed that, a checkpoint is written and the log before it is deleted. The checkpoint's header has that position, so a crash in between changes nothing.

**Cost.** One more checkpoint for such a migration, and at most one for each `--history`. A peer that was down since before it takes a checkpoint in place of the log.

**What failed.** Waiting for the store's horizon, which the engine's log holds back by up to 51 s more on a quiet database.

**Test.** `TestTheRowsOfADroppedTableLeaveTheDisk`.
