# Where the time goes at the peak

Topic: Testing and measuring

**The p99 is 497 ms with the packages' collector, and 1,062 with Go's own. The median is 43 to 56. These machines could give about 27 and 12.**
The median node's p99 is now 164 ms, where it was 856. The tail is five nodes that had no core to spare, of which one lost two cores to its host.

These are runs of `peak` at full size: 250,000 users, 600,000 subscriptions, TLS, PostgreSQL 18 and 20 nodes of 4 cores, for 5 minutes each. All held 20,000 transactions/s, and nothing was reset.
**None is valid, since nodes refused requests.** Each is a single run on shared machines, and the first column is from other hosts.

| | before: 3dfb2642 | **3122d6de, [gentle collector](marking-in-turns.md)** | 3122d6de, `go build` |
|---|--:|--:|--:|
| p50; p99; p99.9, ms | 57; 961; 2,900 | 56; **497**; 3,295 | 43; 1,062; 2,370 |
| refusals; stale marks | 738; 543,163 | 1,362; 208,651 | 587; 991,675 |
| audited results, none wrong | 2,159,615 | 2,317,057 | 1,921,747 |
| a node's cores; the largest one's memory, GiB | 1.56; 6.4 | 1.52; 5.7 | 1.56; 6.8 |
| seed | 3663866749 | 1516672132 | 208002563 |

**[A later visit](#the-fifth-visit), with shares that follow spare cores, had a p99 of 1.1 to 1.4 s.** Its hosts were far busier, and its database reached only 13,300 to 16,200 transactions/s. So the runs above are still the last at the full rate.

## The table

Three figures with slashes say when half, 90% and the last of the machines were there. A commit's times are in ms from its timestamp. The last two columns are about the gentle collector.

| phase | limit | before | gentle | `go build` | up to the 90%, machines were | the last were last for |
|---|---|---|---|---|---|---|
| **Start and first copy,** s | 14 | 44 / 46 / 46 | 38 / 42 / 42 | | Waiting for the reader, which is ready at 22, and then loading its checkpoint | No tail |
| **Signing in,** 64 at a time in each worker, s | 8 | 31 to 32 | 26 / 29 / 31 | 24 / 25 / 27 | Not divided | No tail |
| **An ordinary commit, typical** | **12** | **57** | **56** | **43** | See [the shares](#the-shares) | |
| sent by PostgreSQL | 1 | 14.5 | 4.9 | 3.0 | Its two senders run 25 and 41% of the time, and wait for a core 39 and 44%. | |
| read | 5 | 27.4 | 13.2 | 9.6 | Sending | |
| past the fence | 5 | 30.2 | 26.5 | 17.6 | Waiting 12 ms for the fence, where it was 2.3 | |
| applied | 9 | 48 / 53 / 54 | 46 / 54 / 70 | 36 / 41 / 45 | Waiting for hops and for cores. The reader has it at 36. | Cores that the host withheld |
| delivered to the socket | 9 | 54 / 58 / 60 | 52 / 60 / 78 | 44 / 51 / 53 | Computing | The same |
| at the client | 12 | 56 / 64 / 65 | 54 / 65 / 72 | 43 / 50 / 54 | Sending | The same |
| **An ordinary commit, slowest 1%** | **27** | **961** | **497** | **1,062** | | |
| sent; read; past the fence | | 251; 259; 277 | 16; 54; 82 | 14; 116; 254 | Sending, and waiting for the fence | |
| applied | | 332 / 391 / 468 | 126 / 200 / 5,173 | 613 / 648 / 700 | Waiting for hops and for cores | Withheld cores |
| delivered to the socket | | 464 / 849 / 966 | 178 / 2,361 / 6,472 | 1,004 / 1,660 / 1,892 | Computing | A collection on a slow machine, or on the reader |
| at the client | | 856 / 1,486 / 2,767 | 164 / 2,011 / 4,309 | 1,018 / 1,573 / 1,782 | This also counts the replays of users who were sent away. | The same |
| **The 40,000-row commit,** median of 15 | **60** | **696** | **433** | **401** | | |
| sent; read; past the fence | 5 | 195; 212; 213 | 2; 9; 16 | 1; 15; 22 | Sending | |
| applied | 9 | 230 / 236 / 258 | 29 / 39 / 91 | 43 / 53 / 71 | One hop or two, and computing | |
| its last delivery | 60 | 423 / 479 / 696 | 193 / 270 / 433 | 209 / 265 / 401 | Computing and sending 5,300 results a node | A collection or withheld cores, in all five that took over a second |
| **First result,** typical; slowest 1% | 14 | 85; 1,196 | 91; 891 | 70; 1,735 | Waiting: all eight queries have the same median. | Probably the same nodes |
| **Resume,** slowest 1% | 24 | 660 | 340 | 645 | Not divided | Probably the same nodes |

Under `go build` the lease moved twice with no fault, and the reader's stages are those of the last of its three readers. The first move came during the reader's collection.

### How the limits were counted

A program on each machine timed 20 round trips a second, over a connection of its own.

| round trip, ms | idle: median, p99 | loaded: median, p99 |
|---|---|---|
| node and database | 2.0, 7.3 | 8.1, 32.2 |
| node and node | 2.0, 7.4 | 8.4, 34.0 |
| client and node | 2.7, 9.7 | 6.0, 38.3 |

- **A commit** needs the database's flush and three hops: to a reader, a node and a client. We took 1 ms for the flush, from [one machine](path-of-a-commit.md). Half of each loaded trip gives 1 + 4.0 + 4.2 + 3.0 = 12 ms.
  With one hop at its p99 it is about 27. On idle links it would be 4, and our own packets are the load. Bytes are no limit: the busiest machine sent 28 MB/s.
- **The large commit** touches about 4,200 connections of a node. A packet costs 7 µs to write, and 34 µs in the machine's network. On 3.5 cores that is 49 ms, and the hops add 11. It leaves out computing the results.
- **A first result** needs a trip to the node and one to the database. **A resume** needs four to the node.
- **The start** moved 1.2 GB, which takes 8 s at 145 MB/s. The reader computed for 49 core-seconds, which is 14 s on 3.5 cores if followers load meanwhile.
- **Signing in** needs 12,500 handshakes of 0.86 ms and 30,000 queries of 0.23 ms on each node, by the steady state's profiles. About 2.2 cores are free for that.

The costs of a packet, a start and a handshake are from the visit before. Better code would lower the last two.

### The shares

These are cores, as means over the 5 minutes with the gentle collector. *Network* is the tunnel that carries all traffic, with the kernel's threads and the host's agent, which are almost idle without traffic.
*Queued* is the mean number of the program's threads that were ready and had no core. A thread's time can include some that was withheld.

| machines | cores | computing, and writing to sockets | network | waiting for the disk | withheld by the host | idle | queued |
|---|--:|--:|--:|--:|--:|--:|--:|
| 13 plain nodes | 4 | 1.51 | 1.09 | 0.00 | 0.16 | 1.29 | 1.3 |
| the worst node | 4 | 1.42 | 0.93 | 0.02 | 1.19 | 0.66 | 1.6 |
| 5 relays | 4 | 1.51 | 1.10 | 0.00 | 0.23 | 1.23 | 1.3 |
| the reader | 4 | 1.81 | 1.27 | 0.00 | 0.31 | 0.65 | 1.7 |
| the database | 8 | 5.18 | 1.03 | 0.02 | 0.12 | 1.67 | 43 |
| 16 client machines | 8 | 2.07 | 1.73 | 0.00 | 0.74 | 3.81 | 3.0 |

In a plain node's profile, writing to clients takes 19%, applying the log 18%, and replaying commits into windows 25%. The clients' timers were 8 ms late at p99, where they were 2.

## What stands in the way

**1. A few nodes have no core to spare, and keep their whole share.** Five nodes were the worst in the seconds that hold 98% of the deliveries beyond the p99. One has 34%: from second 130 on, its host withheld up to two of its four cores.
Three lost 0.15 to 0.3 cores, and have 47%. The reader has 17%: it needs 0.3 cores more than the others, makes twice their garbage, and serves nearly as many users.
Shares counted connections, and a node shed users only once it was 2 s late. That is also where the refusals come from. [Shares now follow spare cores](shares-by-spare-cores.md).

**2. A collection still tips those nodes over, though not the others.** Nodes turned unready 9 times, and 8 of those were in a cycle. With Go's collector it was 17 of 17.

| a node's second, as medians over the cycles | its cores | idle | withheld | socket writes | p50 at the socket | p99 at the client |
|---|--:|--:|--:|--:|--:|--:|
| gentle: 2 s before | 1.51 | 1.29 | 0.10 | 30,900 | 51 ms | 102 ms |
| gentle: the second of marking | 1.96 | 0.68 | 0.27 | 28,900 | 69 | 131 |
| Go's: 2 s before | 1.52 | 1.20 | 0.10 | 30,900 | 46 | 86 |
| Go's: the first of marking | 2.27 | 0.27 | 0.39 | 16,800 | 94 | 950 |
| Go's: the second | 2.13 | 0.25 | 0.45 | 18,500 | 307 | 655 |

A gentle cycle lasts 3.1 s and comes every 48, and Go's lasts 1.6 s and comes about every 85. The gentle run's median is 13 ms worse, but it is so outside cycles too, and its database was busier. So one run each does not show what the collector costs there.

**3. The fence waits 12 ms,** and 7 in the other run, where it waited 2.3. The logical stream now arrives 14 ms sooner, so by our guess it waits for the witness, whose sender queues for the database's cores. That was not traced.

**4. The large commit's deliveries take 160 ms** on the median node after it is applied. Sending them needs 49.

**5. A packet costs five times its write.** The network takes 1.1 cores of a node, and its queues make a round trip four times as long. From the log to a plain node's tables takes 20 ms, where two hops need 8.
The 230 seconds in which no node was a second late still had a median p99 of 139 ms.

PostgreSQL's sender is no longer in the way: [its window is steered](steering-the-window.md), and `sent` has a p99 of 16 ms, where it had 251. Nor are the disks.

## Faults

These are on one machine, as in `checks/fault-lost-node`: 4,600 users over TLS, and nine or ten nodes on three cores. Each cell has the p99 of the lost nodes' users, and then of everyone else, over two runs. All were audited, with no wrong result and no reset.
The column "before" is d8c232bd on another machine, with 6,200 users on four cores.

| | target | before | now | the cause of a miss |
|---|---|---|---|---|
| a node is killed | 0.3 s; 100 ms | 0.5 s; 57 ms | 0.26 to **0.40 s**; 55 to 81 ms | Not traced. It was 0.20 to 0.23 s in [three runs on faster cores](leaving-a-lost-node.md#both-designs). |
| a node goes silent | 0.6 s; 100 ms | 3.2 s; 36 ms | 0.57 to **0.70 s**; 50 to **101 ms** | Timers take 0.42 to 0.47 s, and the resumes the rest. |
| the reader is killed | 0.3 s; 200 ms | 0.5 s; 392 ms | 0.22 to 0.26 s; **246 to 338 ms** | The takeover's 22 round trips share the cores with the resumes. |
| the reader goes silent | 0.8 s; 450 ms | 3.3 s; 565 ms | 0.77 to **0.81 s**; **504 to 636 ms** | The same, after 0.3 s of silence |
| one of three zones is killed | 2.5 s; 500 ms | 2.6 s; 792 ms | 0.57 to 0.75 s; 349 to 361 ms | |
| it goes silent | 2.5 s; 500 ms | 6.6 s | 1.15 to 1.26 s; **589 to 602 ms** | It had the reader. |
| two regions | 10 ms beside the database | up to 133 ms | Not run again. It was 2 ms with [the lease near the database](zones.md). | |
| a rolling restart | 150 ms in the worst second | 311 ms | Run only at the peak, below | |
| a node is paused for 10 minutes | 256 MiB of log | | Not run | |

## On many machines

The faults came in one more run of 9 minutes, with the gentle collector and seed 3559523967. Its zones had 7, 7 and 6 nodes, with round trips of 2 ms, which these links have anyway. None of 3,128,106 audited results was wrong.
It had 22 resets and 44,689 refusals. **From the zone's loss on, the database reached only 10,600 to 19,700 transactions/s for over three minutes,** while its host withheld up to 0.8 cores and it began a checkpoint. So the last three faults met less than the peak.

| | target | measured: its users' p50 and p99; the others' p99 | the cause of the miss |
|---|---|---|---|
| `peak` for 5 minutes | valid, with no stale mark; p99 100 ms | **497 ms,** and not valid | [Above](#what-stands-in-the-way) |
| a node is killed | 1 s; 0.2 s | 0.9, **3.4 s; 0.38 s** | The limit on files leaves [a spare link](leaving-a-lost-node.md) for only 37% of users. The others shake hands with nodes that have a core to spare, and the slowest dial twice. |
| a node is paused | 1 s; 0.2 s | 1.6, **3.9 s; 0.29 s** | The same, after the 2 s that a client without a spare waits |
| a node loses power | 1 s; 0.2 s | 1.2, **3.3 s**; 0.15 s | The same. It was ready 40 s after its start. |
| the reader is killed | 1 s; 0.5 s | 0.7, **4.0 s; 2.3 s** | The same for its users. The lease moved within a second, and the others' wait was not traced. |
| a zone of 6 is killed | 5 s; 1 s | 5 to 9, **30 s**; 0.40 s | **Files.** The 14 others need 17,900 of their 19,000 each, and waiting handshakes and clients' second dials took the rest. They had 0.3 idle cores. |
| that zone is cut off for 15 s | 5 s; 1 s | 6 to 7, **25 s; 1.1 s** | The same. Over the run, full nodes closed 154,975 connections. |
| a rolling restart | no reset; 150 ms | no reset; **6.6 s** in the worst second, 0.34 s in the median one | Not traced. Only 4 of the 20 were restarted, since each took 34 to 47 s, of which 26 to 37 were its start. |
| every user connects at once | 15 s | Not run again. It was 20.5 s. | |
| `stretch` | p99 150 ms | Not run, since the peak does not hold | |

The 22 resets were `expired`, 25 to 32 s after the zone's loss. Probably those users had been offline before it, as the load has some be for up to 45 s.
The nodes' own count of database connections reached 9, [which can overstate](../docs/internals/bench.md). The server allowed their role 6, and its samples showed at most 2 of their senders.

## The fifth visit

It had the same kinds of machines, in three zones, with [new shares](shares-by-spare-cores.md), [files on loan](files-in-a-storm.md) and [a longer lease for a strained reader](a-strained-reader.md). [The questions](peak-on-many-machines.md#questions-for-a-fifth-visit) were written first.
**No run is valid, and none shows what those changes do to the p99.** Hosts withheld 1 to 2 of the database's 8 cores, where it had been 0.12, and up to 2.8 of a client machine's. We had no run with equal shares on these hosts, which was a mistake.

Each run lasted 5 minutes after a warm-up of 45 s. The last has two more limits on taking clients, which the first run led to. The four runs took 172 core-hours.

| | b75aa978, gentle | b75aa978, `go build` | 58ab02b7, gentle |
|---|--:|--:|--:|
| transactions/s, of 20,000 | 16,170 | 13,334 | 16,003 |
| p50; **p99**; p99.9, ms | 49; **1,195**; 3,799 | 52; **1,414**; 7,078 | 48; **1,110**; 8,438 |
| the median second's p99, ms | 164 | 229 | 229 |
| overloads; refusals; stale marks; resets | 8; 1,511; 500,481; 0 | 6; 430; 439,607; 0 | 2; 234; 261,344; 2 |
| clients advised to move | 198,400 | 229,492 | 167,148 |
| moves of the lease | 1 | 0 | 0 |
| the workers' timers were late by, p99, ms | 10 | 22 | 27 |
| audited results, none wrong | 1,974,585 | 2,117,917 | 2,102,449 |
| seed | 3014016370 | 3545067868 | 365976650 |

| half / 90% / the last of the nodes, ms | limit | first gentle | `go build` | last gentle |
|---|--:|---|---|---|
| typical: applied | 9 | 40 / 48 / 57 | 44 / 48 / 52 | 41 / 46 / 49 |
| at the socket | 9 | 46 / 51 / 59 | 49 / 54 / 63 | 48 / 53 / 55 |
| at the client | 12 | 51 / 60 / 66 | 53 / 57 / 60 | 50 / 55 / 58 |
| slowest 1%: applied | | 244 / 455 / 3,128 | 144 / 312 / 3,244 | 142 / 192 / 464 |
| at the socket | | 446 / 2,521 / 6,575 | 313 / 1,277 / 3,278 | **206 / 288** / 3,207 |
| at the client | 35 | 902 / 2,406 / 4,024 | 1,449 / 2,972 / 4,952 | 739 / 2,808 / 4,936 |
| the 40,000-row commit's last delivery, median of 14 | 60 | 206 / 267 / 394 | 229 / 302 / 510 | 463 / 582 / 702 |

The limits are counted as above, from round trips of 9.0, 6.8 and 5.7 ms in the last run, with up to 55 at p99. Its machines spent their cores so:

| machines | cores | computing, and writing to sockets | network | disk | withheld | idle | queued |
|---|--:|--:|--:|--:|--:|--:|--:|
| 20 nodes | 4 | 1.36 | 1.03 | 0.00 | 0.31 | 1.40 | 1.2 |
| the worst, down to 2,900 users | 4 | 0.96 | 0.73 | 0.01 | 1.15 | 1.33 | 1.0 |
| the reader, down to 7,800 | 4 | 1.43 | 1.15 | 0.01 | 0.26 | 1.26 | 1.5 |
| the database | 8 | 4.35 | 0.83 | 0.04 | 1.27 | 1.74 | 40 |
| 16 client machines | 8 | 1.96 | 1.64 | 0.00 | 1.02 | 3.74 | 3.1 |

**Why the last were last.** In the last run, 58% of the tail lies in 41 s in which one client machine lost 3.5 of its 8 cores. Its users were seconds late, and the median worker's p99 stayed under 0.2 s. The two resets, `expired`, came then too.
Another 18% is both overloads, on nodes whose hosts had just taken 1.7 to 2.1 cores.

1. **Shares level the idle cores, and do not come to rest.** In the last run every node had 1.2 to 1.6 idle on average, where the worst and the reader had 0.65. But hosts gave and took cores throughout, and 560 clients a second were advised to move.
   [The first run showed a fault of ours](shares-by-spare-cores.md#at-the-peak).
2. **The lease moved once,** from a reader whose host had withheld 1.2 to 2.1 cores for 12 s. It had made no heartbeat for 0.93 s, so that move was right.
3. **The fence waits 9 to 13 ms, which is about one round trip to the database.** It is not for the commit to become visible. On the database's machine a commit took 4.3 to 7.8 ms, about as long as until it was sent, and a snapshot 0.3.
   Whether that trip is a glance's or the witness's was not separated.

### Its faults

One run of 250 s at b75aa978 had seed 4087201004 and 14,680 transactions/s. None of 1,999,826 audited results was wrong, and 14 subscriptions were reset, for a reason that we did not read.

| | target | its users' p50 and p99; the others' p99 | the cause |
|---|---|---|---|
| a node is killed | 1 s; 0.2 s | 1.4, **21 s; 2.8 s** | Spoiled: a client machine had lost 4.4 cores, and users of every node were already seconds late. |
| the reader is killed | 1 s; 0.5 s | 0.7, **8.9 s; 2.8 s** | The lease moved within a second. That client machine had lost 3.7 cores, and two nodes were overloaded. |
| a zone of 6 is killed, with 86,000 users | 5 s; 1 s | 3.8 to 4.8, **27 to 30 s; 2.2 s** | Below |

**A zone's loss is no shorter at p99.** Waiting dials no longer hold the files, but users do. Of six survivors that we looked at, the three fullest had all 19,000 in use within 7 s, with over a core idle.
The remaining users had to find the nodes that lacked cores, in up to 16 attempts. So a node needs files for well over its share, if its peers differ.

## Pushing

These two runs are from the visit before, and were not audited.

| push | what broke first |
|---|---|
| 5,000, 10,000 and 20,000 more transactions/s from 300 more connections, for 20 s each | The database. It fell from 19,200 to about 15,500, with 65 processes queued for its cores. The nodes kept 1.6 cores idle, so their own limit on the rate was not found. |
| 14 nodes, with 17,900 users each, at 19,100 transactions/s | The first collection, which all 14 began within 6 s. The median was about 45 ms until then. The 50 s had a p99 of 9.3 s and 6,019 refusals, three nodes reached about 19,000 connections, and the worst delivery took 20 s. Nothing was reset. |

## Method, and what we got wrong

The machines are shared and virtual, and all traffic goes through tunnels, so a real network would be quicker. The three runs took 135 core-hours. [The questions](peak-on-many-machines.md#questions-for-a-fourth-visit) were written first.

[The sampler](../internal/lab/sampler/main.go) ran on every machine, and `bench` gave `by_node` and `--timeline`. Collections are from `GODEBUG=gctrace=1`. The clocks are known to within 2.3 ms, and stages are estimated from buckets that are 41% apart.
Nodes were traced for 3 s and profiled for 35 in each of the first two runs. Before the second and the third, they were restarted from their disks. Their samples were compressed and fetched between the third's first two faults.

- The database needs huge pages and 320 writers to hold the rate on 8 cores. With 200 or 400 it reached about 19,200.
- A priority of −10 did not shorten the senders' waits for a core.
- We feared that spare links would move all the users of a node that is only collecting. In the gentle run 17,936 connections ended, and 12,117 of those left the node that had lost its cores.
- We expected a zone's loss to be bound by cores, at about 2.3 s. Nobody had counted the files that a storm's extra dials take.
