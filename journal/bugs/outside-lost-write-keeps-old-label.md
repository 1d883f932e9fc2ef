# A row kept its old label after a failover

**Found** by a tester. It passed a policy that names the new label.

**Cause.** A copy was spared because no row had the label in the primary's present. The write that made it so was lost.

**Fix.** As in [reused-transaction-id](outside-reused-transaction-id-hides-migration.md): tables that were judged by a part of the log which the stream had not reached are copied on another server.

**Test.** `TestACopyIsSparedOnlyIfTheStreamReachedWhatSparedIt`.
