# The burst after a wide commit waits for PostgreSQL

Topic: Latency and load

**The question.** The p99 at `slice` had been measured only with [the packages' collector](marking-in-turns.md). What sets it under `go build`, and what would give it a margin?

**The collector does not set it: the 40,000-row update and the burst of commits after it do. In that burst, the longest wait is for PostgreSQL to make commits visible.**
Eight other ways to schedule the node showed no gain, so none is in the tree. **The p99 has no more margin than it had.**

Apart from [the last three](#the-release), all runs are unaudited and single, by [the manual's method](../docs/performance.md#on-postgresql-18). The tracing and the variants are in history, as `_trace` in commit c5ec9e1a.

## Who is late

One run of 125 s at d8a877a4 had a p99 of 29 ms, with 2 CPU-seconds withheld. `perf` ran for its last 42 s. Of its slowest 1%, 99% were in the six seconds that had an update.

| the update at | 20 s | 40 | 60 | 80 | 100 | 120 |
|---|--:|--:|--:|--:|--:|--:|
| the longest transaction of that second, ms | 927 | 840 | 797 | 447 | 414 | 411 |
| deliveries in the slowest 1%, thousands | 13.4 | 11.2 | 10.4 | 4.1 | 4.5 | 4.9 |
| its last delivery, ms | 165 | 261 | 192 | 103 | 117 | 103 |

An update has 5,400 deliveries of its own, and 1% allows 7,700 for each. The first three each change a third of the regions for the first time since a checkpoint, and take twice as long.
We take it that all 512 writers then end up waiting for their locks, and catch up afterwards. Over 300 s that makes about 100,000 late deliveries, where 116,000 are allowed.
So **the margin is 0.4 s of deliveries in five minutes,** and one stall of the host uses it up.

**Wrong guess:** that Go's collector would fill the tail. It marked for 0.44 to 0.55 s every 35 s, and the worst second without an update had 311 of the 49,160 slowest deliveries.
A cycle does harm when it meets an update. With one every 2.5 s it cannot be [put off](collector.md) for long enough, and the deliveries that were late in a cycle waited 317 ms for their visit, on average.

## Where a burst waits

The next run had the update every 2.5 s, and every other one held its locks for 0.3 s more. The host withheld 20 CPU-seconds. These are medians in ms, of the updates that were followed by 27,000 commits a second or more.

| commits made after the update | sent | past the fence | applied | at the client | commits a second | the node's cores |
|---|--:|--:|--:|--:|--:|--:|
| 20 to 40 ms | 3 | 12 | 16 | 23 | 20,000 | 3.0 |
| 40 to 70 | 3 | 15 | 21 | 30 | 32,000 | 3.6 |
| 70 to 100 | 3 | 16 | 24 | 31 | 38,000 | 3.6 |
| 100 to 150 | 2 | 15 | 21 | 28 | 43,000 | 3.7 |
| 250 to 400 | 1 | 2 | 3 | 4 | 23,000 | 2.8 |

**Wrong guess:** that they wait for their visits, behind the update's users. Two fifths of the delay are in the fence. It then passes commits in lumps, which probably makes the two later waits longer.

A commit passes only once [a glance](the-gate.md) sees it, and they pass in order. In a third run, about half of a burst's glances did not see the oldest commit that waited, and most glances took 2 to 7 ms.
That host withheld 1,134 CPU-seconds, so the run shows only the mechanism. A backend makes its commit visible when it next gets a core after the flush, and in a burst hundreds want 16 cores.
This may also be [the fence's 12 ms at the peak](where-the-time-goes.md#what-stands-in-the-way), whose database had 43 processes queued.

## What gained nothing

The variants took turns, update by update. These are hundreds of other deliveries that took over 20 ms, in the 400 ms after each of 10 or 11 updates of the second run.

| order of visits | mean | range |
|---|--:|--:|
| as it is | 71 | 0 to 229 |
| The update's users whom a later commit reaches go newest first, and lose their place after 5 ms | 82 | 1 to 246 |
| That, with a quarter of the ordinary visits' time in place of as much | 86 | 6 to 283 |
| The first, and ordinary visits lose their place after 7 ms | 80 | 7 to 268 |
| The second, and workers yield three times as often | 55 | 1 to 216 |

The last looked best, so the third run tried yields by themselves: three and eight times as often, and three workers with and without yields. No way differed by more than its own updates did, and that host was too busy to show a small gain.

## Less garbage

A reader made 37 MB a second, and a sixth of that was the record of each decoded commit. That is now used again once the fence has passed its entry. In `BenchmarkDecoder`, a commit of two rows allocates 864 bytes where it took 1,280.
Its time did not change: 1.5 to 1.9 µs against 1.6 to 1.7. We expect no gain in the p99 at `slice`, and a follower gains nothing.

[An earlier design](less-garbage.md#small-commits-are-used-again) also used the messages' memory again. We left that out, because a parser that kept a part of one would then give a wrong value.

## Not built

| what | gain, by these figures | why not |
|---|---|---|
| Pass a commit before it is visible | 12 of a burst's 30 ms, and 0.3 ms of the median | A table's copy relies on its snapshot seeing every commit that has passed. Clients would also get a commit before a synchronous standby has it. |
| Apply it and compute its steps meanwhile, and hold only the writes | Up to the 15 ms after the fence | Followers would need the commit, and later word that it is visible. That changes the log between nodes. |
| Route a large commit on every core | 2 of its 3.8 ms | That is about 170 deliveries an update. |
| Let a refresh's commit pass without a look | [The 45 to 80 ms](looks-in-stages.md#the-workload) for which it holds others | The log lacks the old row of `pg_class`, so the witness cannot tell a refresh from a rename or a grant. |

The update's own visits are still [flat in a profile](visits.md): a third is the socket's write, a quarter the windows, and no function of ours has 4% by itself.

## Stale marks

One earlier run had 1,308 beside a p99.9 of 99 ms, and we did not find their cause. The two runs here with frequent updates had some, but their deliveries were over a second late.
The count also covers the wait after the measurement, in which all users ask for the last commit at once. So each line of `bench`'s progress now has its own count, which will say when they came.

## The release

Three audited runs of 300 s at 15c1ca02, from `go build`, had a p99 of 13.7, 13.1 and 79 ms, and no stale mark. [The manual](../docs/performance.md#on-postgresql-18) has their figures.
The host withheld 2, 4 and 1,986 CPU-seconds. In the third, the p99 was 20 ms once commits were decoded and 47 past the fence, which fits the wait for visibility.

Commit 851fd25f, as packaged, had 16.6, 26.2 and 13.7 ms on another day, with 2, 4 and 17 withheld. The two did not alternate, so we claim no gain over it.
