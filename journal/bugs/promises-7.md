# A refresh of unread claims reset a connection that had resumed with a stale result

**Found by** a review of 5b3f869, by models.

**How it showed.** After a resume during a table's copy, a refresh that changed only `fva` reset the live subscription and ended the stale one.

**Cause.** The node did not know which plan had given the stale rows, so it took them to read every claim.

**Fix.** Every cursor carries a digest of how that plan takes its arguments from the claims, since a live result too can turn stale at a resume, where another reader of the log doubts its position. A migration that changes the digest renews the cursor. If the resuming node's plan has the same, a refresh is judged by it. Judging by the present plan alone could keep a lost tenant's rows.

A checker of the promises (written by models) then saw such a result end after a new policy or a `GRANT`, where the resuming node has another plan or none. So a cursor also has a hash of the name of each claim that the plan reads.
Without the plan, the result ends only if one of those claims has changed, with a time to retry. A plan that takes the claims whole, or more than 61 of them, counts as reading all.

**Cost.** A cursor is 9 bytes longer, and 4 more for each claim that is read.

**Test.** `engine`'s `TestARefreshOfAnUnreadClaimAfterAResumeWithAStaleResult`, `TestARefreshOfAnUnreadClaimAfterAResumeIntoADoubt`, `TestAStaleResultKeepsItsBindingUnderAnotherPlan`, `TestABindingNamesTheClaimsThatAreRead` and `TestAMigrationToAnotherClaimRenewsTheBinding`; `gateway`'s `TestACursorCarriesItsBinding`.
