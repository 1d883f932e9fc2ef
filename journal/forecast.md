# Grouping a large transaction for routing while it is open

Topic: Latency and load

## Problem

Routing the 40,000-row update took each shard 13 ms, nearly all of it in reading and hashing rows. [Rear lanes](lanes.md) cannot hide that: until a commit is routed,
nobody knows whom it leaves alone. But PostgreSQL streams such a transaction for hundreds of milliseconds before it commits, and `Store.Stage` already guesses each change.

## Options

| | Outcome |
|---|---|
| Route the guesses to users | Not built. Routes move with each commit meanwhile. |
| Group by hash, and accept a guess whose old row, unchanged columns and length fit | The prototype: 13 ms fell to 2.5. Unsound, since another transaction's guess can fit and have another new row. |
| Prove that a guess came from the commit's own part | Not built. It ties the store's bookkeeping to routing, and the store makes some guesses again at the commit. |
| **Group by hash, and accept a guess that equals the change** | Chosen. A group is a function of the change's bytes alone, so where the guess came from does not matter. |

The old row's address finds the guess, or for an insert a hash of the new row. That is only a hint. Changes without an equal guess are added to the groups at the commit. Probing them apart would give a route
two stretches, or cost rows times routes. Groups are kept in order of rank as they grow, and stay with the commit in the log, so rear lanes, resumes and summaries use them too.
A probe goes through the fewer of its own hashes and the commit's.

## What it assumes

- Rows do not change while a guess holds them.
- A form's groups have all of the table's changes. A shape with any form that was not grouped is probed row by row.

`TestAForeseenCommitReachesExactlyItsRoutesWhateverWasGuessed` and `TestEveryStepOfForeseenCommits` both failed when the check compared only old rows. The second also failed when unforeseen changes were left out.

## Results

`BenchmarkRoutingABulkUpdate` has 40,000 rows, and three shards in turn. With the check, it takes 1.4 ms against 4.3, in one run. Its rows are in the cache and it has one shape of route, so it flatters the old way.
On PostgreSQL 18, a reader and a follower each foresaw five of six updates of 40,000 rows, which followed a rollback of the same rows. [The lanes' entry](lanes.md#results) has the runs at `slice`.

## Limits

In each of these cases the commit is routed row by row, as before.

- Changes of key are not foreseen. Nor are routes on derived columns: a user writes their formulas, and the log's writer would run them.
  A table needs 256 changes, at least half of them foreseen, and only its 16 commonest forms are grouped.
- A large commit uses up the guesses of all open transactions on its table, [unless they are far larger](staged-commit.md). After a rollback the store makes no second guess at the same rows, until as many ops have been committed in parts, or 10 s have passed.

What sieves kept of a group stayed in the log with its commit, uncounted. Now the group has only a weak pointer to it, so a collection frees it, and at worst
has it computed again. An allowance that is counted in advance would have ended the sharing for whoever came after it was used up.

Writing staged rows into slabs before the commit, which may save 5 of `Apply`'s 8 ms, [came later](path-of-a-commit.md).

## Partitioned tables

The count of foreseen commits stayed at 0 on them, over 214 large ones. Routes name the whole table, but the store told only of its partitions' changes. It now lists a guess again for each ancestor, as a commit does.
A commit also listed the ancestors' changes by turns, while groups need a table's changes together. `TestTheChangesOfAPartitionedTableAreForeseenAndTogether` checks both. The gain was not timed on them.

A partition whose columns are in another order has its rows made anew, so the old row's address finds no guess. Those are matched only while they come in the order of the guesses.

## A forecast that never ended

The first full run of the suite failed `TestEveryStepOfForeseenCommits`: one of its eight commits was foreseen. No step was wrong. On many cores it failed 150 of 150 times.

- **In the product,** a forecast that had found no route kept no guess, so no commit could end it. It kept its empty count of forms for as long as large transactions
  came under 10 s apart. Now it ends at the next commit. With that alone, 2 to 7 of the eight were foreseen.
- **In the test,** each client sent five awaits in a row. One that overlaps another is a request, which takes the user's routes off the shard, and so out of the next count.
  Each client now sends one. The test's bound is unchanged.

The first guess, that routes in rear lanes were not counted, was wrong: all lanes share one index.

## Trying to break it

*From commit 1015f4a9, which never landed. Only the first test is in the tree.*

A model that had written neither the forecast nor [drafting ahead](drafting-ahead.md) found no wrong answer in them. The random writer's entries nearly always insert, so the older random tests seldom used a guess. Two new ones do:

- `TestGuessesAmidEvictionsMigrationsAndRestarts` compares each commit with that of a store which never guesses. It fails without the check of the view, of the gaps, of the count, of a claimed slot or of `Prefetch`'s header.
- `TestInterleavedLargeTransactions` keeps three open on PostgreSQL, amid savepoints, new keys, TOASTed values, odd dates and numbers, migrations, kills and ended senders. It compares every step of 300 users.
  Seven seeds ran 62 rounds, one of them on version 15 and one with the race detector. In two that were counted, the nodes took 247 tables whole, picked 14, netted 112 and used 64 forecasts.
  A round takes about 10 s, so it runs only with `-interleaved-rounds`.

Reading found one leak, which has no test. If a dial could not make its timer, it closed the socket that `WrapQuiet` had replaced, and left the new one open.

## Routing wide and large commits, as built

*From [the manual](../docs/internals/architecture.md), as it stood at commit fe19db2b.*

Where many routes have equal values, a wide commit's changes go into one sorted list, and each route gets a stretch of
it. So routing takes time and memory for rows plus routes. A source with a limit reads its few rows again if it is
offered far more changes than that takes.

While a large transaction is open, the node guesses its changes, and groups them by hash for each shape of route. At the commit a guess counts only if it
equals the real change, and the other changes are added. Routing then looks up hashes, and reads no row.
A guessed update's version is written at once, at a position that no reader has, so the commit only stamps it.
