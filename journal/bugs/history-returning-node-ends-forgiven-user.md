# A node that had missed an undo refused a good token for good

**How it showed.** A tester (a model) found it in a record of clients under faults. A node that was down for `--undo` answered `28000` until it heard a peer. The client gave up, and erased its saved rows.

**Cause.** The token was judged by the list on disk, however old that was.

**Fix.** A node gives `28000` only within 2 s of having covered the lease's list, or those of most of its roster. Otherwise it gives a time to retry. See [the design](../revocations-in-the-lease.md).

**Test.** `TestANodeThatMissedAnUndoIsNotSureOfItsList` and `TestANodeInDoubtRefusesNobodyForGood`.
