# Where the time goes at the peak

Topic: Testing and measuring

**The p99 is 961 ms and the median 57. These machines could give about 24 and 11.** The tail is the collector on nodes that have no core to spare.
Half of the median, and most of the large commit's wait, pass before the reader has the commit.

This is one run of `peak` at full size: 250,000 users, 600,000 subscriptions, TLS, PostgreSQL 18 and 20 nodes of 4 cores, for 5 minutes. The nodes' code is 3dfb2642, and the seed 3663866749.
It held 20,000 transactions/s and 739,000 deliveries/s. None of 2,159,615 audited results was wrong, PostgreSQL confirmed all 600,000 final ones, and nothing was reset.
**It is not valid, for one reason: nodes refused 738 requests.** It had 543,163 stale marks. The clients kept up for the first time, with timers 2.2 ms late at p99.

## The table

Three figures with slashes say when half, 90% and the last of the machines were there. A commit's times count from its timestamp.

| phase | limit | measured | up to the 90%, machines were | the last were last for |
|---|---|---|---|---|
| **Start and first copy** | 14 s | 44 / 46 / 46 s | Waiting, on 79% of the followers' cores. They idle for 31 s while the reader copies (17 s) and writes a checkpoint (10 s). Loading it takes 2 cores for 13 s. | No tail |
| **All sign in at once** | 8 s | 20.0 / 20.3 / 20.5 s, by worker | Computing 48%, network 30%, withheld 11%, idle 9%. Users made 1.98 attempts each, and nodes held 376,000 connections at most. | No tail |
| **An ordinary commit, typical** | **11 ms** | **57 ms** | See [the shares](#the-shares) | |
| sent by PostgreSQL | 1 | 14.5 | The sender runs 46% of the time, and waits for a core 42%. | |
| read | 5 | 27.4 | Sending: 45,500 packets a second, of 154 bytes each | |
| decoded; past the fence; logged | 5 | 27.9; 30.2; 30.3 | Waiting 2.3 ms for the fence | |
| applied | 8 | 48 / 53 / 54 | Waiting for hops and for cores. The reader has it at 36, and relays at 42 to 47. | Two hops, and slower cores |
| delivered to the socket | 8 | 54 / 58 / 60 | Computing | The same |
| at the client | 11 | 56 / 64 / 65 | Sending | The same |
| **An ordinary commit, slowest 1%** | **24 ms** | **961 ms** | | |
| sent; read; past the fence | | 251; 259; 277 | Waiting in the sender, longest behind the large commit | |
| applied | | 332 / 391 / 468 | The same | A collection |
| delivered to the socket | | 464 / 849 / 966 | Computing, on a full machine | A collection |
| at the client | | 856 / 1,486 / 2,767 | This also counts the replays of users who were sent away. | A collection, on slower cores. Once, a client machine got almost no packets for 2 s. |
| **The 40,000-row commit**, median of 14 | **60 ms** | **696 ms**; best 276, worst 6,651 | | |
| sent; read; past the fence | 5 | 195; 212; 213 | The sender runs 58% of that second, and waits for a core 40%. `sent` ranged from 25 to 473. | |
| applied | 8 | 230 / 236 / 258 | One hop or two, and computing | |
| its last delivery | 60 | 423 / 479 / 696 | Computing and sending: 5,150 results a node, with the commits that queued behind it | A collection in 3 of 14, of which the worst also met that client machine. Otherwise no one node: 9 different ones in 11 commits. |
| **First result**, typical; slowest 1% | 13 ms | 85; 1,196 ms | Waiting, since all eight queries have a median of 85 to 91 ms, and opening one computes for about 0.2. | Probably collections |
| **Resume**, slowest 1% | 19 ms | 660 ms | Not divided | Probably collections |

### How the limits were counted

A program on each machine timed 20 round trips a second, over a connection of its own.

| round trip, ms | idle: median, p99 | loaded: median, p99 |
|---|---|---|
| node and database | 2.0, 4.4 | 8.0, 26.6 |
| node and node | 1.9, 3.1 | 6.5, 26.6 |
| client and node | 2.2, 3.6 | 4.7, 24.3 |

- **A commit** needs the database's flush and three hops: to a reader, a node and a client. We took 1 ms for the flush, from [one machine](path-of-a-commit.md). Half of each loaded trip gives 1 + 4.0 + 3.3 + 2.4 = 11 ms.
  With one hop at its p99 it is about 24. On idle links it would be 4, and our own packets are the load. Bytes are no limit: the busiest machine sent 31 MB/s, and one took 145 during the start.
- **The large commit** touches about 4,200 connections of a node. A packet costs 7 µs to write, and 34 µs in the machine's network. On 3.5 cores that is 49 ms, and the hops add 11. It leaves out computing the results.
- **A first result** needs a trip to the node and one to the database. **A resume** needs four to the node.
- **The start** moved 1.2 GB, which takes 8 s at 145 MB/s. The reader computed for 49 core-seconds, which is 14 s on 3.5 cores if followers load meanwhile.
- **Signing in** needs 12,500 handshakes of 0.86 ms and 30,000 queries of 0.23 ms on each node, by the steady state's profiles. About 2.2 cores are free for that.

The last two rest on today's code, so better code would lower them.

### The shares

These are cores, as means over the 5 minutes. *Network* is the tunnel that carries all traffic, with the kernel's threads and the host's agent, which are almost idle without traffic.
*Queued* is the mean number of the program's threads that were ready and had no core.

| machines | cores | computing | writing to sockets | network | waiting for the disk | withheld by the host | idle | queued |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 14 plain nodes | 4 | 1.28 | 0.26 | 1.05 | 0.01 | 0.05 | 1.37 | 1.0 |
| 5 relays | 4 | 1.35 | 0.28 | 1.16 | 0.01 | 0.10 | 1.14 | 1.3 |
| the reader | 4 | 1.33 | 0.26 | 1.37 | 0.01 | 0.14 | 0.94 | 1.6 |
| the database | 8 | 5.28 | with computing | 1.24 | 0.02 | 0.01 | 1.35 | 36 |
| 18 client machines | 8 | 1.76 | with computing | 1.83 | 0.00 | 0.03 | 4.48 | 1.0 |
| the driver | 8 | 1.42 | with computing | 1.17 | 0.00 | 0.01 | 5.72 | 0.3 |

A node's disk was busy 1% of the time, and the database's 16%. Of 320 writing sessions, 95 were waiting for the lock on the log's writes. The audit's own WAL sender took 0.52 of the database's cores.

A plain node's 1.54 cores go to deliveries (42%, which includes the sockets' 17%), applying the log (18%), requests (9%), its checkpoint (8%), routing (5%) and marking (2%).
It delivers 37,000 steps a second in 28,600 writes. Nodes needed 37 to 46 µs of CPU for a step. A node's p99 went with that cost (r = 0.65), and not with having more steps (r = −0.43).

## What stands in the way

**1. A collection fills the machine.** Each node collects every 92 s, at 33 MB/s of garbage over a live heap of 3 GB. Marking took 1.6 s, and at most 2.4. Pauses and assists were a few ms in the median.

| a node's second, as medians over the cycles | its cores | idle | withheld | socket writes | p50 at the socket | p99 at the client |
|---|--:|--:|--:|--:|--:|--:|
| 3 s before | 1.55 | 1.24 | 0.02 | 29,000 | 57 ms | 119 ms |
| the first of marking | 2.26 | 0.20 | 0.46 | 14,700 | 181 | 1,180 |
| the second | 2.10 | 0.23 | 0.48 | 17,900 | 404 | 1,180 |
| 2 s later | 1.57 | 1.27 | 0.05 | 28,800 | 56 | 147 |

The host withholds half a core from a busy machine, so a node gets 2.2. Marking takes one, and its work needs 1.5. Of 22 times that a node turned unready, 20 came 1.7 to 3.7 s after a cycle began.
88% of the deliveries beyond the p99 were in seconds whose worst node was in a cycle or just past one. The nodes collect in waves of about 20 s, so users are sent to nodes that are next.

**2. Lateness feeds itself.** A client that is about to turn stale asks for progress, twice a second. In two traces, clients woke the node 250 times a second before a cycle, and about 18,000 times a second from 0.3 s into it.
Each wake is a goroutine, an `ioctl` and a new entry in the poller. On one node they held 0.58 s of that second, as much as deliveries got (0.55), and runners that had yielded stood behind 500 of them.
The worst node fell to 2,000 steps a second, and was still falling behind 4 s after marking had ended. We did not run without these requests, so their part is not proved.

**3. PostgreSQL's sender has no room.** It is running or queued 88% of the time, and a profile of an earlier run had 48% of its CPU in `send`. [The narrow window](sender-headroom.md#a-link-with-delay) that makes it fill its packets is off beyond 0.25 ms.
The witness gets more bytes, 8.6 MB/s against 7.0, in 490 packets a second against 45,500. So the large commit is sent 195 ms late, and everyone waits behind it. **`sent` alone has a p99 of 251 ms,** and of 127 in seconds without a large commit or a collection.
The database's 8 cores were 83% busy, and a larger machine would shorten the sender's waits.

**4. The large commit's deliveries take 190 ms** on the median node after it is applied, and 100 to 130 when the sender was on time. Sending them needs 49.

**5. A packet costs five times its write.** The network takes 1.05 cores of a node, and its queues triple the round trip. There are three packets for four steps, and each gets an acknowledgement.
From the log to a plain node's tables takes 20 ms, where the two hops need 6.5. Seconds with no collection and no large commit still had a median p99 of 119 ms, and the best had 45.

The fence is no longer in the way: it was 14 ms [on the first visit](peak-on-many-machines.md#answers), and is 2.3. Nor are the disks.

## Pushing

These two runs came first, on the same machines and node processes, and were not audited.

| push | what broke first |
|---|---|
| 5,000, 10,000 and 20,000 more transactions/s from 300 more connections, for 20 s each | The database. It fell from 19,200 to about 15,500, with 65 processes queued for its cores. The nodes kept 1.6 cores idle, so their own limit on the rate was not found. |
| 14 nodes, with 17,900 users each, at 19,100 transactions/s | The first collection, which all 14 began within 6 s. The median was about 45 ms until then. The 50 s had a p99 of 9.3 s and 6,019 refusals, three nodes reached about 19,000 connections, and the worst delivery took 20 s. Nothing was reset. |

## Method, and what we got wrong

The machines are shared and virtual, and all traffic goes through tunnels, so a real network would be quicker. The three runs took 89 core-hours. [The questions](peak-on-many-machines.md#questions-for-a-third-visit) were written first.

[The sampler](../internal/lab/sampler/main.go) ran on every machine, and `bench` gave `by_node` and `--timeline`. Collections are from `GODEBUG=gctrace=1`, and packets from `ss -ti`.
We set the nodes' clocks to the database's, and they stayed within 1.5 ms. Stages are estimated from buckets that are 41% apart. Signing in at once is from the first push. At 64 users at a time in each worker, it took 31 to 32 s.

Nodes were traced for 3 s and profiled for 35, during the first and third waves of collections. The second wave had neither, and nodes turned unready in it too.

- We expected 8 cores to do for the database, as before. With 400 writers it reached 19,200 transactions/s. With huge pages and 200 writers, each waited too long for its round trips, and it reached 19,100. Huge pages and 320 writers held the rate.
- We gave the nodes' WAL senders a priority of −10, and the audit's +5. They waited for a core equally long, 42% and 41% of the time.
- We expected the witness to have moved the p99, as on one machine. It is worse than the earlier visits' 392 and 401 ms. Those were other hosts and single runs, so we cannot say that the code is the cause.
