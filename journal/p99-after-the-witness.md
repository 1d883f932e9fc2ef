# The p99 after the witness

Topic: Latency and load

**The question.** A prototype of [the witness](the-witness.md) gave 37 to 90 ms, against 147 to 179. Does the real one hold that, and what is next?

**The runs.** Three of 65 s at ef0ca33a, not audited, alternating with 0.3.0, by [the manual's method](../docs/performance.md#on-postgresql-18):

| | target | run 1 | run 2 | run 3 | 0.3.0's three runs |
|---|---|---|---|---|---|
| p50, ms | 3 | 3.7 | 3.9 | 3.8 | 9.7, 5.9, 6.8 |
| **p99, ms** | **20** | **37** | **35** | **27** | **362, 131, 189** |
| p99.9, ms | 70 | 163 | 159 | 174 | 793, 242, 376 |
| the 40,000-row transaction's last delivery, worst of 3, ms | 70 | 200 | 238 | 195 | 1,051, 262, 410 |
| users that it does not touch, meanwhile, ms | 25 | 63 | 61 | 61 | 462, 185, 313 |
| first result, p99, ms | 15 | 29 | 27 | 19 | 226, 104, 144 |
| resume, p99, ms | 30 | 22 | 22 | 17 | 113, 34, 41 |
| engine cores | 1.5 | 2.44 | 2.46 | 2.50 | 2.55, 2.15, 2.29 |
| memory, GiB | 5 | 4.3 | 4.3 | 4.3 | 4.8, 4.6, 4.7 |
| CPU-seconds that the host withheld | | 2 | 12 | 2 | 42, 1, 13 |

That commit also has the cheaper windows of
[other applications](other-applications.md), so these runs do not tell the two apart. The stages do suggest it. These are the large commit's ages in ms, one for each run:

| | sent | past the fence | applied and routed |
|---|---|---|---|
| 0.3.0 | 7, 14, 9 | 158, 54, 87 | 205, 86, 132 |
| ef0ca33a | 12, 18, 10 | 18, 25, 15 | 32, 40, 31 |

The host withheld 42 CPU-seconds from 0.3.0's first run, which is spoiled. It withheld 12 and 13 from two others, just over the 10 that we trust.

**What is left of the 31 to 40 ms.** The sender has 10 to 18, reading and the fence 5 to 8, and applying 14 to 15. Every commit behind it waits as long.
So 20 ms needs both a shorter apply and less from the sender. Neither alone will do.

**What it cost.** The node takes 2.44 to 2.50 cores, against 2.15 and 2.29 in 0.3.0's two quiet runs. We guess that smaller batches are the cause, since commits no longer pile up in the fence. That was not measured.
The update's last delivery, at about 200 ms, gained far less than the p99.

**A later build measured worse.** 49b081f1 adds [the shorter apply](staged-commit.md), [postponed collections](collector.md) and the fixes to the witness. The manual has its three audited runs: 37, 64 and 55 ms.
Applying fell from 14 or 15 ms to 8 or 9, the median by 0.4 ms, and the cores by 0.14. But the p99 did not follow. The host withheld 27 CPU-seconds from the second run, and in the third the sender was 30 ms late.
Three updates in a run are too few to tell luck from a regression. [Longer runs](slowest-per-cent.md) showed that it was luck.

**Not run.** A follower, TLS, and a database at a distance.
