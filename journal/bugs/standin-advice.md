# The stand-in's advice for a damaged log destroyed commits

**How it showed.** A tester (a model) of the operator's tools found it. With one damaged byte before the last checkpoint, the stand-in told its operator to truncate the log. That erased the later commits, and the database still did not open. Other damage got no advice.

**Cause.** The log's tail was judged before the checkpoint was read.

**Fix.** The checkpoint is read first. If the log is damaged before it, the records after it are copied to a new file, and the older files are set aside. A cut is offered only where the log then reaches the checkpoint, after a copy of the directory. All other damage says to restore a backup.

**Cost.** Nodes that were behind the checkpoint copy the tables again. Damage to the 24 bytes that start the checkpoint's own record hides where the later ones begin, and is still refused.

**Test.** `TestDamageBeforeACheckpointLosesNoCommit` and `TestDamageToSyncedRecordsIsRefused/at_a_checkpoint`.
