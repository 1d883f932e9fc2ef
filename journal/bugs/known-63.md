# Empty partitions that are made in quick succession reset their parent's readers (open)

**Found** with [partitions](../partitions.md).

**Cause.** The next partition's link is not yet committed at the look, and so looks like one that came and went.

**Why it is open.** It is spared only if [a single migration has committed](record-open-grant-resets.md) since the last round. Waiting for its writer would hold up everyone's commits.
A lock on an OID that cannot be seen is no proof of a new table either, since a session can hold one on a table that was just dropped.

**Test.** `TestOtherHarmlessChangesDisturbNobody` is expected to fail.
