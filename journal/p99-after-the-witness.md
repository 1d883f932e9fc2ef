# The p99 after the witness

Topic: Latency and load

**The question.** A prototype of [the witness](the-witness.md) gave 37 to 90 ms, against 147 to 179. Does the real one hold that, and what is next?

**The runs.** [The manual](../docs/performance.md#on-postgresql-18) has them: 27 to 37 ms at ef0ca33a, against 131 to 362 for 0.3.0. That commit also has the cheaper windows of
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

**Not run.** Runs of 5 minutes, which have more collections and may be worse. A follower, TLS, and a database at a distance.
