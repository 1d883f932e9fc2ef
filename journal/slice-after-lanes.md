# The main job after lanes, early heartbeats and the image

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

Next: repeat with the node's log kept, for 5 minutes, and switch off the image's flush and huge pages in turn. That comes before more work on speed.
