# What a visit costs

Topic: Latency and load

**Problem.** At `slice`, the 40,000-row update is 98% of the tail, and it is [bound by CPU](inboxes.md#the-targets-for-the-40000-row-update-are-missed).
We expected a few large costs in windows, letters and routes. **The profile is flat but for the socket write, and no gain in the p99 is shown.**

**Method.** `perf` with timestamps, on one node of 4 cores: `slice` with `history=2` on the stand-in, at 20,000 tx/s, with the update every 3 s.
Two runs of 49db0646 alternated with two of a build with all the changes below but the letters'. Each took 20 s, unaudited.
Another benchmark shared the nine cores, so none was valid: the median delay was over 30 ms. Only their CPU time says anything.

## Where the time goes

These are core-ms in the first run. An update is the mean of three that met no collection, over 230 ms, with the ordinary commits of that time.
The floors are estimates, from 11 µs for a write, 2 for a window's delivery, and 4 for a commit's tables.

| | an update | an ordinary second | its floor |
|---|---|---|---|
| flushing, nearly all the kernel's `send` | 143 | 525 | 360 |
| windows | 123 | 248 | 75 |
| the rest of a visit, such as letters and the log | 49 | 142 | 40 |
| encoding | 19 | 36 | 36 |
| routing | 26 | 83 | 40 |
| tables | 68 | 303 | 80 |
| reading and decoding | 18 | 114 | 40 |
| requests and resumes | 38 | 160 | 50 |
| touching huge pages | 39 | 49 | 0 |
| the rest | 47 | 164 | 60 |
| **all** | **570** | **1,824** | **780** |

Allocating letters' lists takes 2 ms a second, and Go's scheduler 41. Seating routes is at most 9. So none of those can give the 0.3 core that the target needs.

## Why some updates are slower

- **The heap grows.** In 4 of the 12 old updates, touching huge pages took 75 to 147 core-ms, and in the others under 2.
  The update's own allocations set that off, so it takes a core just when all are needed. One whole run paid 2.2 s for it and the other 0.2, probably by what the host had backed.
  A young node's heap is always growing, so this may be why a run's first update is the slowest. These runs cannot confirm that: one first update was slow with neither cause.
  Other page faults were at most 4 ms, and windows cost no more in a first update than in later ones.
- **A collection starts in it.** It then adds 210 to 370 core-ms. In the first run, that was the slowest update.

## Each change by itself

**None of these is in the product yet.** The kept ones are commits 9cf92f1c to c50fed98, which were taken out again until they are tested whole and show a gain in the p99.

Windows were timed in one process, on `BenchmarkShare`'s users with the cache flushed: `Advance` for each user of an update, as medians of ten, the variants taking turns.
The base is 13.8 µs, and the middle half of its runs span 13.4 to 17.0. The other figures are from the four runs, old against new.

| kept | gain |
|---|---|
| A join reads ahead for its groups | 12.9 µs |
| A limit reads ahead for its rows | 13.2 µs |
| A recent copy is compared only if its original had the same address | 13.5 µs, within the noise |
| Those three together | 12.4 µs. In the node, joins took 1,355 and 1,277 ms a run, against 1,193 and 1,192. |
| The forecast groups all forms at once, and its list doubles | 276 and 255 ms a run on the goroutine that applies commits. Now 220 and 250 are shared out, while it waits. From applied to advanced, the update took 4.8 and 10.2 ms, against 2.9 and 2.6. |
| `Lag` counts before it tells users apart | 239 and 238 ms a run, against 170 and 116 |
| No lookup of range types for each cell | 187 and 197 ms a run, against 17 and 20 |
| **All** | 2.09 and 2.03 cores, against 2.07 and 2.04: nothing that shows |

The forms of a forecast share only the changes, which they read. `TestEveryStepOfForeseenCommits` runs that under the race detector.

| dropped | why |
|---|---|
| Routing asks for the next commits' rows | 2,118 and 2,058 ms a run, against 2,078 and 2,084 |
| A segment asks for all its rows before it is indexed | 556 and 568, against 543 and 605 |
| Letters' lists grow fourfold | In `BenchmarkDelivery`, a hot row's bystander waited 21, 26 and 26 ms, against 18, 21 and 26. A wide commit's waited 10, 10 and 11, against 11, 12 and 12. |
| A large commit's unsaved keys are listed on every core | 82 and 85 ms a run on the goroutine that applies, against 78 and 86 |

## What to try

1. **Touch huge pages only on a spare core,** while half of the reserve is left. The new runs had that, and their updates still paid up to 101 and 66 core-ms.
   Their node was starved throughout. It needs a quiet machine, and is not in the product.
2. **Start no collection while a large transaction is open,** if memory allows.
3. **Shorten what all bystanders wait for.** From the commit's arrival to the first visit is about 24 ms, mostly on one core: 6 to join and net the parts,
   4 to write versions, 5 for indexes and unsaved keys, 2 for the forecast, and 6 to route on two shards.
4. **Fewer writes.** They are 29% of an ordinary second.
