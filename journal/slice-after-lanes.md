# The main job after lanes, early heartbeats and the image

Topic: Latency and load

**Question.** Lanes, the forecast, the fence's pace, huge pages and the image were each measured apart, mostly on the stand-in. What do they give together on PostgreSQL,
and what did the fixes of wrong answers before them cost?

**Method.** `slice` on PostgreSQL 18, one node, 65 s, audited, on a 32-core virtual machine that ran nothing else. Each build alternated with ea833c5 three times.
No run had a wrong result or a reset. "Withheld" is the CPU-seconds for which the machine waited for its host, over the whole run with its seeding and audit.

| build | p99, ms | withheld | ea833c5's p99 beside it | withheld |
|---|---|---|---|---|
| dfe8a741: the fixes alone | 121, 141, 147 | 391, 26, 8 | 344, 144, 115 | 74, 61, 88 |
| f95e084e: all of the above | 2,716, 50, 114 | 151, 6, 529 | 264, 152, 105 | 108, 97, 11 |

[The page on performance](../docs/performance.md#on-postgresql-18) has the second row's other figures.

**What it shows.**

- The fixes' cost is inside the noise: 2.18 to 2.39 cores against 2.28 to 2.30.
- The large transaction is quicker in every run: 92 to 184 ms against 210 to 419, and 67 to 162 ms for other users against 232 to 370.
- **A gain in the p99 is not established.** The median, 114 ms, is inside the old build's range. Only the two runs on a quiet host compare well: 50 ms against 105.
- The stand-in's 19.7 ms, in [forecast](forecast.md), did not carry over. Nor did the first result's 10 ms, measured at under half of this rate: here it is 28 ms at best.

**The stall.** One run of f95e084e stood still for about 4 s, with 57,486 stale marks and 56 refusals. Its large transactions took at most 184 ms, so it was none of them.
Only the summary was kept, so these are guesses:

| guess | for | against |
|---|---|---|
| The host stalled the machine or its disk | The load's own timers were 15 ms late at p99. ea833c5's run just before also had stale marks, and missed its rate. | The run with the most withheld had no stall. |
| The image's writes or merges delayed the log's syncs | They are new and unpaced, and share the disk with PostgreSQL. | Two runs had none. |
| Huge pages: the kernel compacted memory, or the node neared its limit | They are new, and that run's peak was 0.4 GiB higher. | The backlog alone could explain the peak. |

## Looking for the stall

Twelve more audited runs kept each second's figures. None had a wrong result, a reset or a refusal.

| build | node's cores | length | p99, ms | withheld |
|---|---|---|---|---|
| 720cfd48 | all 32 | 105 s | 65, 49, 72 | 110, 4, 38 |
| 053f1ffc, its parent, alternating with it | 4 | 105 s | 205, 66, 75 | 63, 63, 2 |
| 720cfd48 | 4 | 65 s | 205, 137, 17,760 | 590, 107, 1,442 |
| 40992ea2, with inboxes and the census, alternating with it | 4 | 65 s | 188, 42, 424 | 581, 1, 352 |

The first and third runs of the third row were invalid, since the load's own timers were late.

- **A stall came back only where the host withheld most.** The worst run lost 6 cores on average, and even its ordinary seconds had a p99 of 300 ms or more.
  After the third large transaction, users were up to 25 s late, while the node got 2.5 to 3 cores. So the host starts it. Whether the node then makes it worse is not shown here.
- **Huge pages were not seen to stall.** The kernel counted no stall for compaction in the first six runs, the only ones in which that was read.
- **Nor was the image.** In those six, a process beside the load timed a sync every 10 ms. In the 16 worst seconds of each run it took over 50 ms twice,
  both in the last second, when a thread that only slept stood still too. Neither was switched off, so neither is ruled out for the first stall.
- **The large transaction still decides the p99.** Its seconds hold over 90% of the slowest hundredth in each of the first six runs.
- **`bench` gives a node all cores unless told otherwise,** which flatters that transaction: its second had a p99 of 65 to 81 ms on 32 cores, and 106 to 188 on 4, in the two quietest runs.

## PostgreSQL stands still at each new segment

Half of the ordinary seconds had a p99 near 20 ms, and the writers' own transactions were as slow in just those. The guess was that a backend fills each new
16 MB segment of the log with zeros while others wait to commit. A commit's timestamp is taken before that wait, so it counts as our delay.
The last six runs watched for the temporary file of a new segment. In the one on a quiet host, as medians:

| seconds | how many | their p99, ms | their slowest transaction, ms |
|---|---|---|---|
| with a new segment, whose file was seen for 8 ms | 37 | 17.4 | 16.3 |
| without | 29 | 9.7 | 7.5 |

The other five agree in direction. A server that has passed a few checkpoints reuses old segments and should not pay this, but the benchmark's is new.
The method stays as it is, so that figures compare with earlier ones. It leaves little room: commits were already 10.7 ms old at p99 when PostgreSQL sent them.
