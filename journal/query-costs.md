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
