# The first copy showed a commit that waited for its standby

**How it showed.** With the synchronous standby away, a subscriber got a row that the primary did not show.

**Cause.** An exported snapshot is built from the log, so it sees whatever has a commit record.

**Fix.** The copy waits until no transaction is left that its snapshot sees and a new one does not.

**Cost.** Two queries, and the wait for the standby.

**Test.** `TestAFirstCopyShowsNoCommitThatWaitsForItsStandby`.
