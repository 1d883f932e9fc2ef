# Routing fills inboxes, and one pool drains them

## Problem

Five kinds of goroutine drove a user: a shard's front lane, its rear lanes, their crews, stragglers and runners. A probe wrote into the user's windows, so it could
not run while that user worked. Hence every request moved all of a user's routes off the shard and back, and waited for the shard's batch to do so.
A node had at most four shards, and so four cores for ordinary commits. A [rear lane](lanes.md) kept all the users of a wide commit waiting for the last of them,
also for their later commits, and took twice as long while others started costly queries.

## Options

| | Outcome |
|---|---|
| Keep lanes | Lost. The numbers are below, and the code is at 720cfd48. |
| Each user has an index, and the shared one only wakes them | Not built: every route twice, and a wide commit probed once for each user. |
| Route in `Advance`, so that a shard is never behind the log | Not built: an overload of routing would hold up the tables. |
| Partition the index by key | Not built: the users of one wide commit move routes with the same keys, and would share a lock. |
| **Inboxes, with new routes in an index of the user's own until it has caught up** | Chosen. |

We had turned inboxes down before, because a commit may change a user's routes while the shard is already further on. But only the *new* routes need the log.

- A probe reads routes and no target. It leaves *letters*, each with its route's serial. Removing a route clears that, which voids its letters.
- A new route is *loose*. A replay merges the letters with what the loose routes find in the log. They are seated when user and shard are at one commit.
- The same mechanism serves a resume, costly routes, which stay loose, and a full inbox, whose routes all turn loose.
- A user with no letters *rests* wherever the shard is, and is not touched. Timers, awaits and progress marks are alarms in the shard's roster.
- Visits are ranked by how many users their commit reaches. A later narrow commit promotes its user, so it is not late for a wide one's sake.
- Workers and runners take their cores from one count. A worker that must pause or wait keeps its user, and gives its core to a successor.

It deleted `lane`, `rear`, `crew`, `arrivals`, `absent`, `solitary`, `window.Router`, `window.Lane`, `Set.Attach` and `Set.Join`, the bound of 8,192 routes,
and the bounds of four shards and four rear lanes. It is no shorter: the pool and the inbox are as long as those.

## What it assumes

| Assumption | Test that fails without it |
|---|---|
| A letter for a route that has gone, or whose memory is in use again, is void | `TestAnInboxHasExactlyItsChangesHoweverFarTheRouterIsAhead` |
| A target with seated and loose routes gets the repeats of a change in a row | the same |
| A full inbox loses no change | the same, and `TestAUserWhoseInboxOverflowsLosesNoStep` |
| Routes and alarms are seated only at exactly the shard's position | `TestLaterCommitsOvertakeAWideOneAndReachItsUsersAfterwards` |
| A shard wakes everyone at a migration, and a user at their timer | `TestAUserWhoIsBehindGetsMigrationsAndRequestsInOrder`, and the one above |
| The log keeps what a user lacks from the moment that they are woken | `TestTheLogKeepsWhatAUserWhoIsBehindLacks` |

## Results

`BenchmarkDelivery` has 12,000 users in one process, on two cores. The figures are ms from `Advance` to the last flush, as means of 20, in one run each.

| | lanes | inboxes |
|---|---|---|
| 200 narrow commits | 9.8 | 7.0 |
| a commit for 4,000 users | 64 | 61 |
| the same beside four users' costly starts | 113 | 64 |
| 20 commits to a row that 4,000 watch | 259 | 57 |
| 500 users open and close a query | 47 | 20 |
