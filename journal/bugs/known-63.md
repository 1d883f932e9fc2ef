# Empty partitions that were made in quick succession reset their parent's readers

**Found** with [partitions](../partitions.md).

**Cause.** The next partition's link is not yet committed at the look, and so looked like one that came and went. It was spared only if [a single migration had committed](record-open-grant-resets.md) since the last round.

**Fix.** [The physical log](../the-trail.md) shows that no commit has deleted a link of that parent. Without that log the reset stays.

**Weighed.** Waiting for the link's writer would hold up everyone's commits. A lock on an OID that cannot be seen is no proof of a new table, since a session can hold one on a table that was just dropped.

**Test.** `TestTheLogTellsWhatCameAndWentFromWhatOnlyLooksSo`, with a partition that is made, written and dropped as the twin.
