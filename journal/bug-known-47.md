# A long transfer of a checkpoint started again without end

**Found** by a reading of the journal. 

**Cause.** The log that had to follow it was trimmed meanwhile.

**Fix.** While a peer takes a checkpoint and then that log, the log may grow to half of its bound and the checkpoint's size. A link that brings the checkpoint more slowly than so much is written could never catch up.

**Cost.** That much disk, within the two checkpoints that a node is to have room for.

**Test.** `TestTheLogOutlastsSendingACheckpointThatIsLargerThanIt`.

**Left.** A transfer whose connection breaks still starts from its first file.
