# A hot row, or a new tenant, holds up others

**Open.** Found by a reading of the journal, in [inboxes](../inboxes.md) and [harmless migrations](../harmless-migrations.md).

**Measured again,** once each. Behind 300 commits to a row that 6,000 users watch, another user of a node of two cores waited 0.3 s. Beside 4,000 tables, a new tenant held up an unrelated table for 1.7 s, and for 1.3 s if its names were new.

**Cause of the first.** A shard routes commits in order, so a burst's letters are all made before the bystander's. That is at most 64 for each watcher, whose inbox is then full.

**No fix was built.** Routing in turns does not help, since a bystander can only go on to a position that all routing has reached. Inboxes could be handed back sooner,
but their owners then each probe the log, which moves the cost to every busy node. Both are questions of speed.

**Test.** `engine`'s `TestABystanderDoesNotWaitForAHotRowsRouting` gives each commit's routing a millisecond of a simulated clock, and is expected to fail. The new tenant has no test.
