# Damage to a node's log before its checkpoint discarded a usable copy

**Found** as a lead, after the same fault in the stand-in, and shown by a test. A node without peers then copied the tables again, under a new history.

**Cause.** Opening the log checked all of it, and took damage in its last file for a torn end. A peer that read such a place had the node discard its copy too.

**Fix.** A node drops the log up to its checkpoint, as the stand-in does, and checks that the rest continues the chain. Its checkpoint may be amid a batch, so it looks for the record before that one.
A running node stops offering that part, and the peer takes a checkpoint.

**Cost.** The last file is read once more at a start. The copy is still lost if the header of the last record before the checkpoint is damaged,
or if a peer that reads from the checkpoint on passes damage in the 64 KiB before it.

**Test.** `TestDamageToTheLogBeforeTheCheckpointCostsNoRow`, `TestAPeerThatMeetsDamageBeforeTheCheckpointFindsTheLogTrimmed`.
