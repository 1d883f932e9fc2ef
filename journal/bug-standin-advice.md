# The stand-in's advice for a damaged log destroyed commits

**How it showed.** A tester (a model) of the operator's tools found it. With one damaged byte before the last checkpoint, the stand-in told its operator to truncate the log. That erased the later commits, and the database still did not open. Other damage got no advice.

**Cause.** The log's tail was judged before the checkpoint was read.

**Fix.** The checkpoint is read first. A cut is offered only where the log then reaches it, after a copy of the directory. All damage says to restore a backup.

**Cost.** None.

**Test.** `TestDamageToSyncedRecordsIsRefused/before_a_checkpoint`.
