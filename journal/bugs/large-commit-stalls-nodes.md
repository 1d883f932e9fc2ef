# A commit that goes to the disk makes all nodes stale

**Open. Found by** the check of [patches](../patching-tables.md), whose query got a 503 just after a commit of 2.5 million rows.

**Cause.** Commits are applied in order, and a patch holds the writer's lock while it reads and writes the commit's rows. A node that is 2 s behind is stale, and starts no query.
`POST /query` then fails at once, so that its caller can ask another node. But every node has the same commit in hand.

**Weighed.** A later commit cannot pass it: a result at that position would lack an earlier commit. The rows could be patched while the transaction is still open, as small ones are staged.
That needs the fork to follow every later commit to the table until then, and to vanish at a rollback. It was not built.

**Test.** `store`'s `TestALargeCommitHoldsNoOtherUpWhileItReadsTheDisk` is expected to fail.
