# Deleted rows stayed on the nodes' disks with no bound

**Found** by a reading of the journal. A large table's stayed until a merge happened to reach them.

**Cause.** Only writes moved the log and the checkpoint on.

**Fix.** An hour after its start and then daily, a node purges its log up to the head, and merges all of its image. It does that eight files at a time, so that saves get their turns.

**Cost.** Up to a rewrite of the image a day, which was not timed. A peer that is away at the cut needs a checkpoint.

**Test.** `TestADeletedRowOfALargeTableIsErased`, `TestAReplicaIsVerifiedAndErasedDaily`. No real node was run for an hour.
