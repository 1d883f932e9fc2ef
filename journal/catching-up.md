# Why a late node caught up slowly

Topic: Latency and load

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

## Problem

At [`peak`](peak-on-many-machines.md), a collection made the slower machines 2 to 6 s late. They took 5 to 9 s to catch up, on about 2.3 of their 4 cores,
and the latest commits all arrived at about one moment.

**We guessed that cores stood idle. They mostly did not.** In two of three traces all four of Go's processors were busy for 86% of the time or more, and the machine gave
the process two cores. Six profiles of late nodes, 34 CPU-seconds in all, showed work that lateness itself makes:

| | share of the CPU |
|---|---|
| Pings and awaits. A client that hears nothing, or is about to turn stale, sends them: up to 12,500 in a second. | 15% |
| Replay, apart from the windows. A visit went through each segment of the log that its user lacked, which is 40 for each second. | 14% |
| `Lag`, which told all late users apart twenty times a second | 2% |
| The collection itself: marking, write barriers and sweeping | 16% |

We then logged the queues of a late node on one machine. For over 2 s after the tables had caught up, 50 to 86 runners waited at the last priority.
A visit that outlasts 2 ms becomes such a runner, and a long backlog or a thread that loses its core is enough for that. Those users get an eighth of the turns
in a fifth of the time until the pool falls idle. But the pool can always use more time, for smaller writes.

## What we changed

- **A user whose routes are all seated skips to its next letter.** That assumes that no commit on the way reshapes or is due for a timer, and that the log still has them all.
  `TestAnInboxHasExactlyItsChangesHoweverFarTheRouterIsAhead` failed when we skipped a migration, a timer or a loose route. The last condition has a test of its own.
- **A request leaves its socket's alarm where it is,** and sets none of Go's timers. An await takes no lock for a proof that is too old.
- **`Lag` looks at a sample** of 512 to 1,023 users, drawn by their hash, so one user's many connections still count once.
- **A visit also ends between two segments,** and a worker whose slice is gone has 0.25 ms more for its commit. In that run's log, at most one runner then waited at the last priority.
  The price is that a costly commit keeps its worker until a later pause.

## Results

Skipping by itself: `BenchmarkDelivery`'s backlog of 40,000 commits took 441, 468 and 443 ms before, and 313, 257 and 252 after, in alternating runs on two cores.

The rest ran `slice` with `history=3` and TLS on the stand-in, at 20,000 tx/s. The node had `GOMAXPROCS=4` on two cores, of which another process took a quarter, and needed 1.25.
Twice in each run we forced a collection and stopped the node for 1.2 s. Each row is three unaudited runs, mostly by turns, on a machine whose other cores were busy.

| six stalls each | the worst second's p99, s | seconds with a p99 over 1 s |
|---|---|---|
| 884e2c55 | 4.7, 4.7, 4.5, 5.0, 3.4, 6.0 | 6, 6, 6, 10 or more, 4, 8 |
| skipping, alarms, `Lag`, and [the collector's changes](collector.md#what-is-marked-now) | 3.5, 5.2, 3.3, 3.7, 3.1, 3.9 | 4, 7, 3, 4, 3, 5 |
| and late users stay in the pool | 3.1, 3.1, 3.7, 4.1, 4.1, 3.3 | 3, 3, 4, 5, 4, 4 |
| and runners get half of the time once live work has waited 100 ms | 3.0, 4.1, 3.3, 3.7, 2.9, 3.7 | 3, 4, 3, 4, 3, 4 |

The last is within the noise, so we took it back. The third is no clear gain either, and stays for the queue that it emptied. The alarms and `Lag` were not measured by themselves,
and the await's lock not at all. A further run of what stayed was audited, and none of its 126,101 results was wrong. None of this has run on many machines.

## What is left

- The pings remain, at a read and a write each. A stale client could ping less often while its node says to stay.
- In three of six traces the goroutine that applies the log was hardly ever idle. It waited a fifth to a third of the time in Go's queue, which has no priorities.
- A node sheds a tenth of its users each second from 2.5 s of lag, even while it gains on the log.
- A user with a loose route, or a full inbox, still searches each segment. That was 4% of the profiles.
