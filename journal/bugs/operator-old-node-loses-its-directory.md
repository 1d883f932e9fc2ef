# An upgraded peer's checkpoint destroyed an old node's own

**Found** by a tester of the operator's tools. A node of 0.2.0 that fell behind amid an upgrade could not start again.

**Cause.** It stores a checkpoint before it looks at the format, and peers sent theirs to anyone.

**Fix.** A request names the newest format that its node reads. Earlier releases name none, and are refused.

**Cost.** None.

**Test.** `TestAnEarlierReleaseIsSentNoCheckpoint`.
