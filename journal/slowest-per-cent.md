# Where the slowest per cent comes from

Topic: Latency and load

**The question.** Runs of 65 s at `slice` gave a p99 of 37, 64 and 55 ms, and [an earlier build](p99-after-the-witness.md) 37, 35 and 27. Had we made it worse, and which deliveries are late?

**No: over 205 s the earlier build had 67 ms, and the later 43.** The earlier one's short runs look like luck. In the long one its host withheld more, and a collection met the 40,000-row update, whose last delivery then took 856 ms.
With this entry's changes the p99 was **28 ms** over 145 s. Two thirds of the slowest per cent are the update's own deliveries, and most of the rest waited in PostgreSQL's sender.

Each figure is one unaudited run, and all were made before [transcribing the log](transcribing-the-log.md), which goes after that rest.

## The method

A build with tracing records when one commit in seven passes each stage, every visit, when the collector marks and when tables are saved. The clients' samples are joined to that. It is in history, as `_trace` in commit a2d14f56.
Runs are by [the manual's method](../docs/performance.md#on-postgresql-18): PostgreSQL 18, 20,000 tx/s, and one node on 4 cores of its own. Each had a fresh machine or followed another on it, and hosts differ.

## Who is late

These are deliveries in 10,000, over 20 ms and over 35. The p99 allows 100.

| | ef0ca33a | 3dfb2642 | with this entry's changes | where those of 3dfb2642 waited, mean ms |
|---|---|---|---|---|
| the update's own | 66, 65 | 68, 67 | 67, 63 | 16 in the sender, 9 applying, and 71 for their visit |
| commits of the 600 ms before it | 49, 17 | 85, 29 | 36, 13 | 23 in the sender, 6 held back, 2 in the node |
| those of the 400 ms after it, for its users | 29, 20 | 12, 6 | 7, 2 | 16 until read, 8 applying, 17 for their visit |
| the same for other users | 61, 41 | 13, 6 | 7, 2 | 10 until read, 10 applying, 13 for their visit |
| during a collection | 40, 27 | 12, 0 | 0, 0 | 17 for their visit |
| while tables are saved, a tenth of the time | 0, 0 | 1, 0 | 0, 0 | |
| at other times | 49, 14 | 108, 31 | 6, 2 | a little at every stage |
| **p50, p99, p99.9, ms** | 3.8, **67**, 303 | 3.6, **43**, 145 | 3.1, **28**, 124 | |
| cores; CPU-seconds that the host withheld | 2.54; 99 | 2.42; 44 | 2.31; 1 | |

**The third run had a far quieter host, so not all of its gain is ours.** It also had two changes to the pool that were [later dropped](#a-collection-on-a-node-with-less-cpu). The second row is the sender's luck. The clients added at most 1 ms to any row.
Nine tenths of 3dfb2642's other times are one spell of 1.5 s with up to twice the usual deliveries. We take that for the writers catching up after a stall of the database, and did not show it.

## Where the time goes

These are ms after the commit, in the third run. The floors are estimates.

| | typical | slowest 1% | the update, median of 7 | the update's floor | how that was counted |
|---|---|---|---|---|---|
| sent | 1.3 | 10 | 12 | 1 | the flush |
| read | 1.9 | 14 | 16 | 1.5 | half of the reader's pause |
| past the fence | 2.2 | 15 | 17 | 2 | one glance |
| applied | 2.5 | 17 | 20 | 2.5 | 40,000 stamps on four cores |
| first delivery | | | 24 | 4.5 | routing on four cores |
| half of its deliveries | | | 87 | 25 | |
| at the client; the update's last | 3.1 | 28 | 128 | 45 | 4,200 visits of 25 µs, on the 2.5 cores that a node of 1.5 would leave |

From the fence to the engine, the update took 3.1 ms, against 10.0 at 3dfb2642 and 13.4 at ef0ca33a. That is [linking versions early](staged-commit.md), with passing commits on sooner.

| cores that are | ordinarily | 20 to 40 ms after the update | 40 to 70 | 70 to 100 |
|---|---|---|---|---|
| applying | 0.30 | 0.55 | 0.49 | 0.32 |
| routing | 0.10 | 0.33 | 0.16 | 0.12 |
| on visits for ordinary commits | 0.89 | 0.75 | 0.96 | 0.89 |
| on the update's users whom a later commit has reached | 0 | 1.11 | 1.15 | 0.42 |
| on its other users, and progress marks | 0.14 | 0.06 | 0.75 | 1.60 |
| the whole process, with reading, requests and Go's scheduler | 2.3 | 3.0 | 3.6 | 3.7 |

So the last deliveries are last because the node computes. The update's visits take about 185 core-ms, and ordinary commits leave 1.5 cores for them. A bystander of 40 to 70 ms after the update waits 7 ms at the median, and a later one 4.

## A collection on a node with less CPU

One run of 270 s forced a cycle every 3 s, in several ways by turns, while another process took a part of each of the node's cores. These are the p99 of each 3 s, in ms. The host withheld 41 CPU-seconds.

| | nothing taken | 14% taken | 30% taken |
|---|---|---|---|
| no cycle | 10 to 17 | 12 to 27 | 15 to 29, and once 1,146 behind an earlier backlog |
| a cycle, as Go has it | 26 to 150 | 196 to 1,426 | 567 to 1,896 |
| with no idle mark workers | 22 to 111 | 328 to 883 | 613 to 1,991 |
| a worker steps aside while one that it woke has yet to run | 26 to 115 | 454 to 776 | 317 to 1,276 |
| that, and it works for as long as its last yield took | 16 to 818 | 530 to 1,390 | 997 to 1,941 |
| all three | 16 to 69 | 374 to 738 | 469 to 2,577 |

**The node bears the loss of a third of its CPU, but not a collection with even a seventh gone.** Marking lasted 0.4 to 1.9 s, and in one cycle that we looked at, a visit took a third longer.
Reading and applying go first, so the whole shortage falls on visits. [Cheaper marking](cheaper-marking.md) goes on from here.

We had expected the fourth row to help. By Go's source, a goroutine that is woken queues behind its waker, and idle mark workers steal none. **No variant differs by more than its own cycles do, so none is kept.**

One cause was ours. At `peak`, 49 MB of changes were alive that the log had long packed, with about 2.4 million pointers into slabs. A summary's queue pointed into allocations that a thousand commits share,
and an idle summary keeps its queue for a minute. It now keeps copies. We found that by reading. Marking then took 0.34 to 0.49 s against 0.70 to 0.84, but on a quieter host.
A late user's letters keep such allocations too: a dump of an overloaded node had 3.0 of its 10.9 million pointers there. That is not changed.

## Smaller things

- **Due progress marks** were found by reading a line of memory for each scope, a hundred times a second. A dense list of lower bounds now takes 0.5% of the node's profile, against 1.5%.
- **A scope's states** have names, and the tests' build checks their invariants at each transition. That changed no behaviour.
- **The gateway's three queues of output** were left. One holds steps until a flush, one is above TLS and one below, so at least two would remain. Neither of the last two is used on an ordinary delivery.

## What stands in the way

- **The last delivery, at 102 to 189 ms against 70, and so the p99.9.** In a profile, a third or more of a wide visit is the socket's write, and no other part is over a tenth. Reaching 70 takes both a visit of about 25 µs, where it has 44, and a node of 1.5 cores.
  Only computing windows while the transaction is open would avoid that work.
- **The cores.** The node writes 36,000 times a second, which alone takes about 0.45. A quarter of those writes are progress marks, which the protocol promises.
  About 0.9 core is outside applying, routing and visits, at 1,600 batches a second. On the stand-in, with 230 batches, it was 0.55.
- **Large commits that edit an index** hold everyone up for [50 to 120 ms](staged-commit.md#not-done-commits-that-edit-an-index). `slice` has none.
- **First results** had a p99 of 18 ms, against 31 at 3dfb2642. They still wait for a heartbeat that takes the commits' way, and nothing was changed for them.
