# A stale mark earned a whole result from before a revocation

**How it showed.** A user who had lost access put a zero byte before an old cursor, and got the whole result at a past position of her choice.

**Cause.** A resume that said it was stale skipped the hash, and was reset at the position that it named.

**Fix.** Unless the node itself doubts that position, such a subscription stays parked through the replay, and is reset at the proved present. Signing the mark would not have been enough, since a mark that was once given could be kept for ever. It stays unsigned, as it now earns no more than a new subscription does.

**Cost.** A stale result that resumes on a node whose reader doubted other commits gets one reset at the present, in place of a reset and the steps since.

**Test.** `engine`'s `TestAClaimToBeStaleEarnsNoResultFromThePast`.
