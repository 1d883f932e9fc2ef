# Where a deep application's time goes

Topic: Latency and load

`helpdesk` was written after the design of Chatwoot, with policies up to six tables deep, accounts of 10 to 250 agents, and 3% of the users changing screens each second.
**It has not run at its full size** of 25,000 users on three nodes. These are single runs with 2,500 users at 400 transactions/s, on four busy cores that the stand-in and the clients shared.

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

| idea | state |
|---|---|
| The range of a one-value probe in one allocation | A fifth fewer allocations, and about 4% of the time, which is within the noise of two pairs of runs. Not in the tree: it lacks a test against the general path. |
| Drop a child's policy where the query has just joined its visible parent | Not built. It would save two cells of the six or seven for each row here. It decides what is visible, so it needs its own generated test. |
| Consult a gate only after the policy has rejected a few rows | Not built. One cell for each row, where the gate and the policy differ. |
| `EXISTS` over a few rows as a leaf, in place of a limit over a source | Not built. That is the usual policy on colleagues' profiles. |
