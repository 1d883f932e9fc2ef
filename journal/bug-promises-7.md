# A refresh of unread claims reset a connection that had resumed with a stale result

**How it showed.** After a resume during a table's copy, a refresh that changed only `fva` reset the live subscription and ended the stale one.

**Cause.** The node did not know which plan had given the stale rows, so it took them to read every claim.

**Fix.** A stale cursor carries a digest of how that plan takes its arguments from the claims. If the resuming node's plan has the same, a refresh is judged by it. Otherwise only that subscription ends, with a time to retry. Judging by the present plan alone could keep a lost tenant's rows.

**Cost.** A stale cursor is 8 bytes longer. A node of an older release answers one with the reset `mismatch`.

**Test.** `engine`'s `TestARefreshOfAnUnreadClaimAfterAResumeWithAStaleResult`; `gateway`'s `TestAStaleCursorCarriesItsBinding`.

**Open.** A cursor that is not stale has no digest. If the resuming node doubts that position, as another reader of the log may, the result turns stale there, and a refresh of unread claims ends it with 55006 and a time to retry. `TestARefreshOfAnUnreadClaimAfterAResumeIntoADoubt` is expected to fail. A run under faults met such an end once; that it had this cause was not shown. No fix was tried.
