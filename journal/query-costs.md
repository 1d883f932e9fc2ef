# What each query costs

Topic: Latency and load

## The problem

An operator whose node is busy needs to know which query to fix. A profile names Go functions, and all queries
run the same ones. At the peak a node applies a commit to some 40,000 users a second, in a few microseconds
each, so the accounting has tens of nanoseconds to spend.

## Options

| Option | Why not |
|---|---|
| Read the clock around each window's work | Timing every share costs 75 ns and two allocations before the first window, and two clock reads and a lock for each. |
| Count the rows that a window examines | It needs no clock, but one row under a regular expression costs a thousand others. Gathering the counts means walking windows that the shards own, or an atomic add on a line that all shards share. |
| Split a share's time among the results that changed | The costliest query is often one whose result does not change. `TestWorkIsChargedToTheQueryThatCausedIt` has such a query. |
| Time one share in 256 | At the demo's 20 transactions/s, a query would show nothing for minutes. |
| **Time about 256 shares a second** | Chosen. The rate follows the load by powers of two. |

First results are always timed, since they take far longer than two clock reads.

## Measured

`go test ./internal/live/engine -bench Accounting`, three runs on a busy 32-core machine, with a set that has no work:

| | ns a share |
|---|---|
| no accounting | 13.8 to 14.8 |
| sampled | 20.3 to 21.3, with no allocation |
| every share timed | 88 to 93 |

Under Tallyhouse at size `small`, the sampled deliveries of all queries added up to 11,256 a second, and the exact
counter gave 11,323. That is one reading, and the two cover different spans: a minute and 10 seconds.

## What it gets wrong

- The time is wall time, so a thread that the kernel puts aside is charged for the wait. Waiting for a turn or an index is left out.
- A rare, costly commit is missed or counted many times over. The mean is right, and a single minute may not be.
- Queries are named by their tokens with literals taken out, not by their plans. That keeps values off the dashboard,
  and merges queries that differ in a literal whose cost differs much.

## Literals, `EXECUTE`, long helpers and your own types

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

One run of `bench-features` with 400,000 rows and 40 users, on PostgreSQL 18. The database, the node and the clients shared two cores. All figures are milliseconds, and the first row is for comparison.

| feature | cold | first | update | bulk | resume | primary |
|---|--:|--:|--:|--:|--:|--:|
| 100 rows | 6.0 | 5.9 | 1.9 | 14.7 | 1.1 | 0.4 |
| 100 rows, by a literal | 5.7 | 6.2 | 2.2 | 16.4 | 1.3 | 0.4 |
| RANGE with an offset | 7.6 | 5.7 | 2.2 | 16.2 | 1.9 | 0.5 |
| policy: EXECUTE | 6.8 | 5.4 | 2.2 | 14.9 | 1.2 | 15,547 |
| policy: long helper | 636 | 6.3 | 2.1 | 15.3 | 1.4 | 0.8 |
| own type, top 20 by a field | 46.8 | 46.4 | 2.5 | 16.0 | 42.8 | 14.4 |
| own aggregate | 7.3 | 5.8 | 2.4 | 18.2 | 1.6 | 0.6 |
| addresses in a network | 22.3 | 5.5 | 2.3 | 16.9 | 1.4 | 12.9 |

Two gaps are open. A text under a long helper takes half a second to plan, at 20,000 rows too, since it is [planned compactly](compact-plans.md) only once the usual way has used up its budget.
And an order by a composite value's field grows with the group: its first result took 7.0 ms at 20,000 rows.
