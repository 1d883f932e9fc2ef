# Comparing with Zero and with polling

Topic: Testing and measuring

The figures are in [the docs](../docs/internals/peers.md). This is how the method came about.

## Timing a system that names no commits

`bench` takes a commit's time from the message that delivers it. Neither peer sends one, and both skip states.

| option | outcome |
|---|---|
| Read a timestamp column | Only `team_map` has one. A row that leaves a result carries none. Not built |
| Time a probe row | It measures one cheap query, and checks nothing. Not built |
| Map Zero's versions and polling's snapshots to the log | Two mechanisms, and one reaches into Zero's protocol. Not built |
| **Match results by value with Fanlight's stream of them** | One judge for all three, which also checks each result |

Fanlight goes through the same harness rather than `bench`, so that it has the same users, judge and lack of churn.

## Counting the database

Pinning all of PostgreSQL beside the system would mostly measure the writes. So only the system's own sessions are moved to
its cores. My first version looked for the wrong role, and left Fanlight's log sender unpinned. Its `db=0.00` gave that away.
Those runs were discarded, and a trial now fails if it finds no session. The sender costs Fanlight a whole core at the peak.

## Tuning polling

I expected to search for the best interval. But at capacity the cores are full, so running the batches back to back is the
best for every bound. `totals` took 390 µs a subscriber, and the other queries 4 to 48. Covering indexes brought it to 110 µs
after a vacuum, and about 170 under writes. With 7,200 subscriptions on a busy machine, batches of 100, 25 and 10 on 5 to 8
connections gave a p99 of 75 to 93 ms, which is within the noise.

## Finding a rate for Zero

At 1,000 tx/s with three workers and its replica on disk, 46 subscriptions had a p50 of 24 to 33 ms on one machine and 1.9 s
on another. Its replication alone took about 1.5 of the 4 cores. So the light load has 500 tx/s, with the bulk transaction
shrunk in proportion, and the replica is in memory. There, 46, 115 and 230 subscriptions had a p99 of 42, 855 and 691 ms with
three workers, and 36, 509 and 662 ms with two. Three workers gave 4.1 s for 460.

That load favours Fanlight over polling, whose cost hardly depends on the writes. The peak is the fairer test of those two.

## The bulk transaction

While PostgreSQL sent a large transaction only at its commit, Fanlight held nothing at 100 ms at the peak: 4,800 subscriptions
had a p99 of 538 ms. Producing 40,000 rows' messages took PostgreSQL 65 ms, but receiving 48,000 took 180 to 270. I suspected the
pacing of BBR, and Reno was no better. [Streaming and letting the messages pile up](reading-the-log.md) brought it to about 100 ms.

## The runs for 0.3.0

*These runs were of commit 1015f4a9, which never landed.*

The method is as above. Fanlight is e2affe79, and alternated with the peers. Its first two rows are of 5be71398, on a quieter host that withheld at most 1 CPU-second a run.
No watched client ended with a wrong result.

| load | system | subscriptions | p99 of each run, ms | cores |
|---|---|---|---|---|
| peak | Fanlight | 14,400 | 74, 37, 14 | 1.8 to 2.3 |
| | | 24,000 | 52, 34, 47 | 2.3 to 2.5 |
| | | 33,600 | 781¹, 102, 138 | 3.2 to 3.4 |
| | | 45,600 | 198¹, 152, 236 | 3.3 to 3.4 |
| | | 72,000 | 22,455¹, 542, 1,150 | 3.8 to 3.9 |
| | polling | 2,400 | 293, 77, 59 | 3.2 to 3.8 |
| | | 3,120 | 124, 90, 78 | 3.6 to 3.7 |
| light | Fanlight | 240,000 | 214¹, 50, 43 | 3.7 to 3.8 |
| | polling | 6,240 | 109, 77, 89 | 3.5 to 3.7 |
| | Zero | 115 | 874, 790, 150 | 3.4 to 3.5 |

¹ The host withheld 220 CPU-seconds in this series of four minutes. Its two largest runs had 13 and 144 troubles, which began with lost connections.

At 33,600 this is worse than 4179e33, which had 85 to 100 ms on 2.7 cores. The two were not run side by side, so we do not know how much of that is the host.
