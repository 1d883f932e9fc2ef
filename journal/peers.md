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

## Every run, the method and the set-ups

*From [the manual](../docs/internals/peers.md), as it stood at commit fe19db2b.*

### Every run

The machines were 32-core AMD EPYC virtual machines that ran nothing else. Polling's time differed by up to half between
them. No watched client in this table ended with a wrong result, and none was disconnected or reset.

| load | system | subscriptions | p99 of each run, ms | p50, ms | cores | of them in PostgreSQL |
|---|---|---|---|---|---|---|
| peak | Fanlight | 4,800; 14,400; 24,000 | 116¹; 134¹; 294¹ | 2 to 3 | 2.0 to 2.5 | 1.0 |
| | | 33,600 | 85¹, 97, 100 | 3 to 4 | 2.7 | 0.9 |
| | | 45,600 | 108, 149, 505¹ | 3 to 6 | 3.0 | 0.9 |
| | polling | 2,400 | 74, 78, 82 | 26 to 29 | 3.7 | 3.3 |
| | | 3,120 | 125, 140, 197 | 39 to 63 | 3.8 | 3.3 |
| | | 33,600 | 653, 725, 740 | 301 to 349 | 3.9 | 2.8 |
| | | 36,000 | 949, 1,016, 1,130 | 431 to 527 | 3.9 | 2.7 |
| | | 43,200 | 1,341 | 643 | 3.9 | 2.7 |
| light | Fanlight | 240,000 | 37, 46, 56 | 3 to 4 | 3.4 | 0.1 |
| | polling | 4,800 | 72, 78, 80 | 32 to 33 | 3.7 | 3.3 |
| | | 6,240 | 94, 96, 106 | 37 to 46 | 3.8 | 3.4 |
| | | 45,600 | 467, 530, 547 | 226 to 254 | 3.9 | 3.4 |
| | | 72,000 | 749², 1,020², 1,028² | 343 to 478 | 4.0 | 3.3 |
| | | 86,400 | 1,094², 1,184², 1,423² | 480 to 601 | 4.0 | 3.3 |
| | Zero | 46 | 36, 42², 192², 284² | 20 to 24 | 3.3 | 0.4 |
| | | 115 | 509 | 20 | 3.2 | 0.3 |
| | | 230 | 662, 2,095², 2,300² | 52 to 970 | 3.5 | 0.4 |

¹ The machine's host withheld 128 CPU-seconds during this series of five minutes.
² Polling and Zero ran at the same time, each with its own PostgreSQL and its own cores.

Zero's runs have only 23 to 855 samples, so their p99 is close to their maximum. The others have at least 5,000. At 20,000
tx/s on the light load's tables, on a busier machine, Zero fell 35 s behind with 23 subscriptions and had not caught up at the end.

### Method

- The tables and the writes are fixed, and the number of signed-in users varies. They are drawn in whole teams with a
  fresh seed, and each has a connection of its own, without TLS. They sign in before the writes start, and there is no churn.
- A run has 5 s of warm-up and then 20 s of measurement, with one bulk transaction. Zero's last runs have 40 s and two.
- The system's processes, its sessions and its log sender are pinned to the 4 cores. The writer's sessions and the clients have others.
- PostgreSQL runs without `fsync`, the servers' files are in memory, and the tables are vacuumed before each run.
- Up to 2,000 users are watched. A sample is one commit and one watched subscription whose result it changed. Its delay
  ends when the client first holds that commit's result or a later one's, so a system may skip states.
- Fanlight tells which commit made which result. For a peer, a node on other cores does so. Every result that a watched
  client holds must be one of those, in order, and the last must be PostgreSQL's own answer under its row policies. So
  Fanlight's results are checked here only at the end, and by the peers' agreement. [The benchmark](../docs/internals/bench.md) audits every step.
- A process here could open 20,000 files. So beyond 19,000 users, several nodes or polling servers share the 4 cores.
  Each such node applies the whole log.

### The set-ups

| | Fanlight | polling | Zero |
|---|---|---|---|
| queries | the SQL | the SQL | rewritten in ZQL |
| who may see what | the database's policies | the policies, rewritten into each statement | the policies, cut down by hand for each query |
| extra indexes | none | three covering ones | two |
| a client gets | every commit, at one position for all its queries | each query's whole result at a poll | the newest state of all its queries |
| cannot express | | | aggregates, a choice of columns, exact `numeric` |

**Polling** is `peers/polling`, written for this comparison. It is not Hasura, which was not measured. One prepared statement
answers 25 or 100 subscribers, with their parameters and session variables as arrays. Rows come in binary, and only a result
whose hash has changed is decoded and sent. Six connections run the batches back to back, which gives the shortest
interval that the cores allow: about twice the p50. Up to 0.11% of its results at the full rate matched no commit's, and none at
the light one. The likely cause is a snapshot that sees two commits in another order than the log has them. They are
counted as not delivered, and not as wrong.

**Zero** is one `zero-cache` with two sync workers, its own clients, and its two stores in another database of the same
server. Membership is a scalar subquery, as its documentation offers for speed. The `totals` query, one subscription in 24,
is left out and not counted. Its query endpoint runs on other cores.
