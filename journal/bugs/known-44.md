# Nothing bounded the sum of a node's memory

**Found** by a reading of the journal: a node of 4 GiB had reached 4.6. Once the testers' checks passed, a mixed load still killed a node of 1 GiB in each of its first six runs.

That load ran on PostgreSQL 18, with one node under `ulimit -d` of 1 GiB and four shared cores. It had about 3.3 GiB in four tables: wide rows, narrow ones, no key, and eight partitions.
Its steps were bulk loads, a new default, backfills and purges in one transaction and in many, a new key, a truncation, two kills and 60 sorts at once. After each, three queries were compared with PostgreSQL.

| Cause | Fix | Test |
|---|---|---|
| Index builds, slices and queries had fixed bounds of 256 MiB to 2 GiB. | They follow the node's memory, of which 384 MiB are set aside first. | `TestTheDefaultLimitsFitInTheNodesMemory` |
| The reader's log kept its parts unpacked until they were applied. | It keeps 16 MiB of them so. | `TestALogThatTheTablesLagBehindStaysPacked` |
| A checkpoint had to be at the end of a batch, which can have a million rows. | It may be at any commit. | `TestACheckpointAmidABatchIsFollowedByTheRestOfIt` |
| Trees and pools never gave memory back. | They do once most of it is free. | `TestATreeThatHasShrunkGivesItsMemoryBack`, `TestATableThatHasShrunkGivesItsMemoryBack` |
| An open transaction's rows were fetched and copied without a bound in bytes. | Both have one. | `TestAnOpenTransactionBringsLittleIntoMemory` |
| Freeing was spread over later commits. | It is prompt while memory is short. | the load |
| Go had a limit only once a table was partial, and glibc kept an arena for each thread. | The limit holds from the start, and there are two arenas. | the load |

Two runs then came to their ends, and a third died as one list of evictions grew. Evictions now go in pieces, and more of a `ulimit` is set aside.
The one full run after that took 481 s, with a peak of 755 MiB. Every answer was right, and 46 of the 60 sorts were told to retry.

**Cost.** Nodes below 8 GiB have lower defaults for queries, and all keep 128 MiB less of their tables in memory. The changes were not measured apart.

**Wrong guess.** Counting narrow rows for more was expected to shrink their saves. The batch's end decided that.

## One account

Those bounds still added up to about twice what a node of 1 GiB has, and replaced rows, the log and connections were in no count.

**Fix.** Each bound is now only a ceiling on what `memory.Node` has left. After each collection, the live heap that nobody has told of is counted as `other`. Each use keeps its order of refusals, by payer.
Large new work must leave room for replaced rows, since no commit can be refused.

**Rejected.** With one bound for all, slow readers could have shut out small queries. So small and live work may take that room and half of the margin too, and each use always has an eighth of its ceiling.
Dropping the ceilings would have let one use take all that is free, and windows that do not grow are never taken back.

**Cost.** A node whose heap is full refuses with `53000`, where it collected without a break or died. Such a node collects at least every 5 s. The tables give nothing back to clients. The run at 4 GiB was not repeated.

**The mixed load,** written anew, ran for 954 s on PostgreSQL 18, before the half of the margin was added. The node had `ulimit -d` of 1 GiB and three shared cores. Five tables began with 2.9 GiB of text and ended with 3.6.
Its 38 steps were loads, backfills, purges, defaults, changes of type, truncations, clashes, four kills and 30 queries at once. The peak was 646 MiB, and the account's 467. All 395 answers equalled PostgreSQL's.
During steps, 191 queries were told that the node was behind, two that it had no memory, and four lost their connection. Another 15 got `54000`. When the six kinds of query were tried alone, only a sort by an
expression over wide rows without a key got that.

**Test.** `TestAUseMayHoldWhatTheOthersLeave`, `TestMemoryThatNobodyToldOfCountsUntilItIsFreed`, `TestWhatTheRestOfTheNodeHoldsRefusesLargeUsersAndNoSmallOne`, `TestWhatTheRestOfTheNodeHoldsLeavesLessForOutput`.
