# A refresh of unread claims reset a connection that had resumed with a stale result

**Found by** a review of 5b3f869, by models.

**How it showed.** After a resume during a table's copy, a refresh that changed only `fva` reset the live subscription and ended the stale one.

**Cause.** The node did not know which plan had given the stale rows, so it took them to read every claim.

**Fix.** Every cursor carries a digest of how that plan takes its arguments from the claims, since a live result too can turn stale at a resume, where another reader of the log doubts its position. A migration that changes the digest renews the cursor. If the resuming node's plan has the same, a refresh is judged by it. Otherwise only that subscription ends, with a time to retry. Judging by the present plan alone could keep a lost tenant's rows.

**Cost.** A cursor is 8 bytes longer.

**Test.** `engine`'s `TestARefreshOfAnUnreadClaimAfterAResumeWithAStaleResult`, `TestARefreshOfAnUnreadClaimAfterAResumeIntoADoubt` and `TestAMigrationToAnotherClaimRenewsTheBinding`; `gateway`'s `TestACursorCarriesItsBinding`.
