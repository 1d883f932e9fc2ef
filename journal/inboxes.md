# Routing fills inboxes, and one pool drains them

Topic: Latency and load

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
- Visits are ranked by how many users their commit reaches. A later narrow commit promotes its user above the wide one's others.
- Workers and runners take their cores from one count. A worker that must pause or wait keeps its user, and gives its core to a successor.

It deleted `lane`, `rear`, `crew`, `arrivals`, `absent`, `solitary`, `window.Router`, `window.Lane`, `Set.Attach` and `Set.Join`, the bound of 8,192 routes,
and the bounds of four shards and four rear lanes. It is no shorter: the pool and the inbox are as long as those.

## What it assumes

We broke each of these on purpose, but for the fifth, and its first test failed.

| Assumption | Test |
|---|---|
| A letter for a route that has gone, or whose memory is in use again, is void | `TestAnInboxHasExactlyItsChangesHoweverFarTheRouterIsAhead` |
| A target with seated and loose routes gets the repeats of a change in a row | the same |
| A full inbox loses no change | the same, and `TestAUserWhoseInboxOverflowsLosesNoStep` |
| Routes and alarms are seated only at exactly the shard's position | `TestLaterCommitsOvertakeAWideOneAndReachItsUsersAfterwards` |
| A shard wakes everyone at a migration, and a user at their timer | `TestAUserWhoIsBehindGetsMigrationsAndRequestsInOrder`, and the one above |
| The log keeps what a user lacks from the moment that they are woken | `TestTheLogKeepsWhatAUserWhoIsBehindLacks` |

Two tests had lost something in their move from lanes. The hot row's backlog came as one batch, and nothing checked that `Lag` counts a wait for the pool.
`TestWatchersWhoWaitForThePoolCountInTheLagAndTheirStepsShareWrites` has both again. Steps now share a write only while the pool is busy.
`TestASlowDiskHoldsUpOnlyItsReaderWhoLosesNoStep` fills an inbox during a cold read, and then adds a bulk update, a timer and a migration. It passed at once.

## Results

`BenchmarkDelivery` has 12,000 users in one process, on two cores of a busy machine. The figures are ms from `Advance` to the last flush, as means of 15,
in three alternating runs. They include the later changes below.

| | lanes | inboxes |
|---|---|---|
| 200 narrow commits | 20, 19, 18 | 11, 10, 12 |
| 200 that each move a route | 14, 13, 15 | 16, 17, 16 |
| a commit for 4,000 users | 118, 103, 102 | 91, 109, 95 |
| the same beside four users' costly starts | 172, 146, 162 | 124, 114, 137 |
| one that moves five routes of each | 410, 358, 451 | 451, 478, 528 |
| 20 commits at once to a row that 4,000 watch | 383, 368, 355 | 142, 101, 151 |
| a bystander's commit behind those 20 | 10, 10, 9 | 58, 37, 68 |
| 500 users open and close a query | 64, 62, 61 | 24, 23, 27 |

**Inboxes lose twice.** Moving a route costs about a fifth more, probably since it is added twice. And a burst's letters are all made before a bystander's,
where a rear lane routed for itself. In a profile, a third of that routing walks the routes, and a third grows the lists of letters.

On PostgreSQL 18, `slice` with `history=2` ran once with each, for 43 s at 12,000 tx/s on one node of 4 cores. **That pair shows no gain.** The host withheld 6 CPU-seconds
from the first and 11 from the second. Only the second was audited, and none of its 125,765 results was wrong. A run at 20,000 tx/s was not valid on 16 cores.

| | lanes | inboxes |
|---|---|---|
| p50, p99, ms | 3.9, 41 | 4.4, 48 |
| the engine has the 40,000-row update, ms | 26 | 33 |
| its last delivery; other users | 91; 37 | 121; 55 |
| engine cores | 1.47 | 1.54 |

Three alternating audited runs then had the whole `slice` on a machine of their own, for 65 s with a node of 4 cores. They compare de2f94b5 with 606cfcf8,
which differ only in inboxes, before the later changes below. All were valid, with nothing wrong or reset.

| | lanes | inboxes |
|---|---|---|
| p99, ms | 108, 86, 64 | 135, 170, 75 |
| the update's last delivery | 177, 204, 212 | 516, 574, 334 |
| other users | 151, 230, 229 | 240, 344, 131 |
| engine cores | 1.96, 2.08, 1.92 | 2.10, 2.22, 2.08 |
| CPU-seconds withheld | 7, 46, 4 | 267, 113, 5 |

**So by themselves inboxes lost on the main job, in every pair.** Only the third had the same host for both. There they helped the bystanders, but took 8% more cores,
and half as long again for the last delivery. Lanes have not been run beside the later changes.

We kept inboxes for the other rows here, for large nodes, and since a wait for the disk now moves no route.

Next is the same on the stand-in, at 20,000 tx/s, with one node of 4 cores and the 40,000-row update every 5 s. So the p99 is the update's own.
These are two alternating runs of 23 s each, unaudited, on 16 cores of a machine whose others were busy.

| | lanes | inboxes |
|---|---|---|
| p50, ms | 2.6, 2.9 | 2.6, 2.4 |
| the update's last delivery, worst of four | 96, 214 | 96, 260 |
| the longest wait of other users | 83, 74 | 38, 70 |
| first result, p99 | 25, 46 | 15, 21 |
| engine cores | 1.72, 1.77 | 1.78, 1.72 |

With ten variants of each query there are 300,000 subscriptions. This is one node of 8 cores at 15,000 tx/s, in one unaudited run of 23 s each, with one update.
The host withheld 7 CPU-seconds from the first and 34 from the second. Runs so short say nothing of the collector.

| | lanes | inboxes |
|---|---|---|
| p50, p99, ms | 4.5, 70 | 6.2, 42 |
| the update's last delivery; other users | 343; 123 | 318; 72 |
| first result and resume, p99 | 117, 26 | 88, 140 |
| engine cores | 3.84 | 3.99 |

We had expected seated routes to save half a core there, and **they saved nothing that shows**. Routing is 4% of that node's time, and its windows are over half.

### What came after those runs

- **A rank for promoted users.** At first they went among the narrow commits' users, but each such visit includes the wide commit. Three ways took turns within one run
  at `slice`, with six updates each. Timed inside the node, the median of the bystanders' longest waits was 29 ms without the rank, 28 with it, and 24 with no promotion at all.
  That is within the noise. Promotion stays because, by arithmetic, a 300 ms update would otherwise make a further 0.2% of deliveries late.
  Two further ways, a core kept from wide visits and a yield every 250 µs, were spoiled by a fault in the experiment.
- **Runners get a fifth of the time** while the pool is busy. They had one turn in eight, which is fewer than 1,500 short requests a second need. We did not measure the gain.
- **A full inbox's routes are evicted** by the router, so watchers who are behind stop costing it anything. `scale-hot-row-stalls-everyone` did not show a gain:
  its bystander waits 0.3 s either way, and waited 0.1 s with lanes. A write carries over 170 steps, against 17.
- **A runner grows its stack at once.** Growing it by steps was 2% of the 8-core node's time. We did not measure again.

### The targets for the 40,000-row update are missed

These are typical figures from that run, inside the node, on 4 cores.

| | ms after the commit | floor |
|---|---|---|
| the engine has it | 13 to 17 | not the scheduler's |
| routed | 6 later | about 3, with a shard for each core, which costs each ordinary commit more |
| the bystanders' longest wait; target 25 | 20 to 29 | the two above |
| the last delivery; target 70 | 81 at best, and mostly 90 to 130 | 20 + 170 / 2.3 = 94 |

Its 4,200 visits take 40 µs each, or 170 core-ms, and ordinary commits leave 2.3 of the 4 cores. So no order of visits reaches 70 ms.
That takes a visit of 27 µs, or cheaper ordinary commits. A socket write alone is 11 µs. A collection makes both figures two to four times as long.

## Limits

- Removing or seating a route takes its shard's lock, and so waits while that shard routes a large commit.
- One user's requests and commits still go in order, so a costly start holds up that user's other queries.
- A letter takes 40 bytes, and one commit's are not bounded.

## Large nodes

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

A wide commit that moves routes gained almost nothing from further cores. Shards queued its visits one after another, so all workers were among one shard's users at a time,
and waited for that shard's lock. Now each shard has a line in that rank, and the lines take turns. These are ms in `BenchmarkDelivery`, as means of 10, in alternating runs.

| cores | moving routes, before | with lines | moving none, before | with lines |
|---|---|---|---|---|
| 4 | 180, 201 | 126, 126 | 41, 40 | 37, 46 |
| 8 | 138 | 61 | 19 | 19 |
| 13 | 160, 136, 157 | 42, 37, 44 | 14, 13, 14 | 15, 12, 15 |

We have not run that on 16 cores, or at `slice`.

### The targets for the 40,000-row update are missed

These are typical figures from that run, inside the node, on 4 cores.

| | ms after the commit | floor |
|---|---|---|
| the engine has it | 13 to 17 | not the scheduler's |
| routed | 6 later | about 3, with a shard for each core, which costs each ordinary commit more |
| the bystanders' longest wait; target 25 | 20 to 29 | the two above |
| the last delivery; target 70 | 81 at best, and mostly 90 to 130 | 20 + 170 / 2.3 = 94 |

Its 4,200 visits take 40 µs each, or 170 core-ms, and ordinary commits leave 2.3 of the 4 cores. So no order of visits reaches 70 ms.
That takes a visit of 27 µs, or cheaper ordinary commits. A socket write alone is 11 µs. A collection makes both figures two to four times as long.

## Shards, the pool and runners, as built

*From [the manual](../docs/internals/architecture.md), as it stood at commit fe19db2b.*

Each user has a position of their own. Their routes sit in one of the *shards*, of which there is one for every two cores. A shard probes each commit, and leaves
what it finds in the users' *inboxes*. One *pool* of workers drains those: a visit applies all that a user has waiting, and writes it to each socket at once, without blocking.
A worker computes visits for 100 µs before it makes their writes.

The fewer users a commit reaches, the sooner they are visited. So a *wide* commit or a hot row holds up only its own users, and one of those goes ahead of the
rest when a narrow commit reaches them too. Users whose last visit took long come last. Those who wait get at least a fifth of the pool's time.

A shard may be ahead of a user who needs a new route. So that user probes the log with it, and seats it in the shard once they have caught up. One whose inbox is full, at 64 commits or more,
does the same for all routes. Routes that are costly to match, as with a hundred different filters on one table, are never seated.

On Linux an idle connection has no goroutine: one starts when a request arrives. The frequent socket calls
bypass Go's scheduler, whose monitor thread would otherwise take a tenth of a node's CPU.

Whatever could hold up others is done by a *runner* of that user's own, which gives up its core while it waits:

| Work | Priority |
|---|---|
| a commit that costs one user more than about a millisecond, or has to wait; a migration that touches one of their queries | first |
| a resume | second |
| a new subscription | third |
| any of these after 2 ms of work, or 25 ms for a resume | last, in slices of 2 ms |

Each of the last three priorities goes first at one turn in eight, so none starves. While many wait at the last, that has five in eight. Tenants take turns, and at the last priority so do queries. A user who has had over a quarter of a core, by 100 ms, has
the last priority for all work. Every other turn of that priority goes to the catch-up that is nearest to the present. A late user shares less work, so
with equal turns many could stay late for good. Work that takes memory also [waits for room](../docs/reference/sql.md#when-a-node-is-full), the oldest first.

Of a step over 128 KiB the gateway keeps only references to the rows, and encodes them as fast as the client reads.

Runners use at most three quarters of the cores, and a fifth while the pool needs them all. Resumes and new subscriptions get [fewer while the node is late](../docs/operations/running.md#storms). A catch-up finds the user's changes in the log by key, so a minute offline
costs little more than the steps that were missed. Commits of thousands of rows are read through instead.

The log in memory keeps `--history` by the primary's clock. Within a further quarter of `--max-windows-mib`, and at least 64 MiB, it also keeps what reached the node
in that time, and all that a connected client still lacks. Nothing waits for a slow client: past that bound it gets the reset `expired`, and the node logs a warning.

A node keeps nothing about a client that has gone. On a resume it builds the windows at the client's
