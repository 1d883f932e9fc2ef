# Where a deep application's time goes

Topic: Latency and load

`helpdesk` was written after the design of Chatwoot, with policies up to six tables deep, accounts of 10 to 250 agents, and 3% of the users changing screens each second.

## At full size

One audited run of 45 s at 85b8a624, on PostgreSQL 18: 25,000 users, 86,224 subscriptions and 4,000 transactions/s, on three nodes of 4 cores, with default flags.
The p50 was 2.8 ms, the p99 26 ms and first results' p99 90 ms, on **6.85 cores, where the target is 6**. None of 179,818 results was wrong, and nothing was reset or refused.
[Seven applications](seven-applications.md) has later runs.

| part of one node's CPU | |
|---|--:|
| opening windows, of which rivals in contests are 5 | 20% |
| applying commits to windows | 16% |
| writing to sockets | 11% |
| the collector's marking | 11% |
| applying the log to the tables | 9% |
| routing | 5% |
| the rest, which we did not split | 28% |

So windows are about a third, and halving them would only just meet the target. Cells, sources, traces and their routes were the most of the windows' heap.

`forum`, after the design of Discourse, was written last and is kept back: nothing was changed for it. It first ran at its small size, with 500 users at 100 transactions/s,
with a p99 of 3.4 ms and none of 5,875 results wrong.

The rest of this entry is single runs with 2,500 users at 400 transactions/s, on four busy cores that the database and the clients shared.

## As it first ran

The p50 was 3.3 ms and the p99 18 ms, on 0.99 core. First results had a p99 of 41 ms, and windows took 115 KB a user. A third of the full size on one node would need about 3 cores, and the target is 2.

| part of the node's CPU | |
|---|--:|
| applying commits to windows | 23% |
| opening windows, with all contests | 14% |
| writing to sockets, mostly progress for idle ones | 10% |
| the collector's marking | 11% |
| applying the log to the tables | 6% |
| the rest: routing, seating routes, reading the log, Go's scheduler | 36% |

[Overload](fair-shares.md) found the faults. At this load nothing waited for long.

On PostgreSQL 18, after that entry's changes, the same load had a p50 of 5.7 ms and a p99 of 29 ms on 0.80 core, with everything on three cores. None of 66,693 audited results was wrong.

## Opening a window

`BenchmarkWorkload` in `internal/live/window` runs any workload's windows with no sockets, and gives each query's costs.

| | users | a move between screens | rows looked at | a user's bytes | objects |
|---|--:|--:|--:|--:|--:|
| `helpdesk` | 2,500 | 1.5 ms | 1,627 | 116,000 | 707 |
| `issue_board` | 2,000 | 2.0 ms | 1,802 | 138,000 | 865 |
| `school` | 2,000 | 1.6 ms | 2,013 | 175,000 | 1,133 |

We expected contests to be half of that. They were a tenth. The worst of the costly queries look at 1.6 to 1.8 times their winner's rows. The profile is flat, at about 1 µs a row:
allocation has 14%, the store's cursors 19%, routes 7% and ranges 6%. A page of 15 conversations takes 1 to 1.5 ms and keeps about 100 cells. To fetch each of those rows once would take about 0.1 ms, by estimate.
So the way to that limit is fewer cells, and not quicker ones.

These are counts for `helpdesk` with 2,000 users, as each change was added. Times on those cores varied by a third between runs, so they show nothing here.

| | rows for a move | allocations for a move | rows for a commit | a user's bytes | objects |
|---|--:|--:|--:|--:|--:|
| before | 1,551 | 1,901 | 115 | 105,000 | 658 |
| [vouchers](vouchers.md) | 1,365 | 1,701 | 101 | 83,000 | 521 |
| the range of a one-value probe in one allocation | 1,382 | 1,298 | 102 | 83,000 | 505 |
| [short lists](vouchers.md) | 886 | 982 | 98 | 75,000 | 475 |

The other five workloads' rows and bytes moved by 6% or less. Their allocations for a sign-in fell by 9 to 18%.

| idea that is not built | what it would save |
|---|---|
| Skip a policy's test of a parent where the scan's own filter tests that parent too | One cell of two for each parent, where the child is read first. The filter's cells count towards the user's limits, so hidden rows must not make them. |
| `EXISTS` over a few rows as a leaf, in place of a limit over a source | That is the usual policy on colleagues' profiles. |
