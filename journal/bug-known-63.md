# Empty partitions that are made in quick succession reset their parent's readers (open)

**Found** with [partitions](partitions.md).

**Cause.** The next partition's link is not yet committed at the look, and so looks like one that came and went.

**Why it is open.** No fix was built. Waiting for its writer would hold up everyone's commits.

**Test.** `TestOtherHarmlessChangesDisturbNobody` is expected to fail.
