# Figures of earlier builds

This was the manual's page of figures until the peak was measured on PostgreSQL.

The figures for [one node on PostgreSQL](#on-postgresql-18) are from commit f95e084e. The sections from [the cost of 0.2.0](#the-cost-of-020) on name their own builds.
All others are from before 0.2.0, at commit 5b3f869 or earlier, beside the targets of that time.

The number is the p99 of the delay from a commit on the primary until a client has applied it. The target
at Tallyhouse's peak is 20 ms. **It is missed,** by one node's share and by [the whole peak](#the-whole-peak).
No audit of a run on this page found anything wrong. [The benchmark](../docs/internals/bench.md) defines the figures.

The stand-in sends only the changed columns of a large transaction, and sends them while it runs.
PostgreSQL sends whole rows: see [its costs](../docs/operations/database-load.md#costs).

## One node's share of the peak

30,000 subscriptions, 12,500 users, 10 million rows and the whole 20,000 transactions/s. The database, the node and the clients
share one 32-core AMD EPYC virtual machine that runs nothing else, without TLS. Add `--db URL` for PostgreSQL.

```sh
fanlight bench --workload workloads/tallyhouse --size slice --nodes 1 --duration 65s --json
```

Each table has three runs with fresh seeds. Runs this short see little garbage collection.

### On PostgreSQL 18

It has its default durability, 8 GB of `shared_buffers`, and a `max_wal_size` and `checkpoint_timeout` that keep checkpoints out of a run.
The runs alternated with three of release 0.2.0. All were audited, and none had a reset.

| | target | run 1 | run 2 | run 3 | 0.2.0's three runs |
|---|---|---|---|---|---|
| p50, ms | 4 | 7.4 | 5.3 | 13.6 | 7.2, 7.5, 6.9 |
| **p99, ms** | **20** | **2,716** | **50** | **114** | **264, 152, 105** |
| p99.9, ms | 70 | 4,090 | 74 | 173 | 370, 308, 188 |
| the 40,000-row transaction's last delivery, worst of 3, ms | 70 | 184 | 92 | 174 | 419, 261, 210 |
| users that it does not touch, meanwhile, ms | 25 | 162 | 67 | 131 | 370, 370, 232 |
| first result, p99, ms | 15 | 3,734 | 28 | 92 | 444, 147, 119 |
| resume, p99, ms | 30 | 2,765 | 18 | 29 | 117, 34, 29 |
| engine cores | two thirds of 0.2.0's | 2.38 | 2.02 | 2.01 | 2.25, 2.21, 2.24 |
| memory, GiB | 5 | 4.5 | 4.0 | 4.1 | 3.9, 4.0, 4.1 |
| CPU-seconds that the host withheld | | 151 | 6 | 529 | 108, 97, 11 |

The benchmark calls the first run of each build invalid, and both had stale marks. Run 1 stalled for about 4 s, with 56 refusals, while the load's
own timers were late. [The cause is not known](slice-after-lanes.md). In 0.2.0's, PostgreSQL reached only 97% of the rate.

### On the stand-in

These are of commit `a50bb32`. None had a reset or a refusal, and only the third was audited.

| | target | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| p50 | 5 ms | 3.1 ms | 2.9 ms | 3.7 ms |
| **p99** | **20 ms** | **31 ms** | **13 ms** | **37 ms** |
| p99.9 | 100 ms | 78 ms | 52 ms | 81 ms |
| the 40,000-row transaction's last delivery, worst of 3 | 150 ms | 98 ms | 66 ms | 65 ms |
| users that it does not touch, meanwhile | 100 ms | 91 ms | 60 ms | 69 ms |
| first result, p99 | 20 ms | 3.7 ms | 3.3 ms | 5.3 ms |
| resume, p99 | 100 ms | 18 ms | 19 ms | 20 ms |
| engine cores | 0.75 | 1.90 | 1.80 | 2.04 |
| memory | 5 GiB | 3.8 GiB | 3.8 GiB | 3.8 GiB |
| bytes a delivery | 120 | 78 | 78 | 78 |
| CPU-seconds that the host withheld | | 10 | 1 | 83 |

### The misses

- **The p99, and the users that the large transaction does not touch.** It comes every 20 s. Later commits wait until it has been read, applied and routed,
  and then share the cores with its deliveries. The collector also marks for about 0.4 s in each cycle.
- **The cores.** [No single cost dominates](cost-of-following.md). The largest, a quarter, is writing to the clients' sockets, which here
  includes the kernel's delivery over loopback.

## Delay against load

![The p50, p99 and p99.9 of the delay, from 7,236 to 43,068 subscriptions](delay-against-load.svg)

These figures are those published with commit `4179e33`, on the stand-in and one 32-core machine, and have not been measured on later code.
The rows and the 20,000 transactions/s are as above, but the node's Go code runs on at most 4 cores. Each point is one run of
`fanlight bench --workload workloads/tallyhouse --size slice --nodes 1 --node-cores 4 --set sample=10 --users N --duration 45s`.
None had a reset or a refusal.

| users | subscriptions | deliveries/s | p50 | p99 | p99.9 | the 40,000-row transaction | engine cores | memory |
|---|---|---|---|---|---|---|---|---|
| 3,000 | 7,236 | 8,700 | 2.5 ms | 8.7 ms | 44 ms | 49 ms | 0.98 | 3.1 GiB |
| 6,250 | 14,908 | 17,400 | 2.6 ms | 16 ms | 60 ms | 72 ms | 1.16 | 3.1 GiB |
| 12,500 | 30,028 | 38,400 | 3.1 ms | 29 ms | 102 ms | 124 ms | 1.72 | 3.1 GiB |
| 18,000 | 43,068 | 57,700 | 3.4 ms | 43 ms | 135 ms | 180 ms | 2.15 | 3.4 GiB |

The machine allows a process 20,000 open files, and so a node 19,000 connections. More load was not measured.

## The whole peak

600,000 subscriptions and 250,000 users on 20 nodes of 4 virtual cores and 16 GiB, with the stand-in and TLS, at 20,000 transactions/s and
760,000 deliveries/s. The clients have 20 such machines, and the primary and `bench` have 8 cores each.
[The benchmark](../docs/internals/bench.md#clients-on-other-machines) shows the commands. The clocks are known to within 4 ms.

This is one run of 120 s, with a fresh seed. It was not audited, and it is not `valid`, because a worker's timers were 14 ms late at p99.

| | target | measured |
|---|---|---|
| p50 | 5 ms | 16 ms |
| **p99** | **20 ms** | **204 ms** |
| p99.9 | 100 ms | 748 ms |
| the 40,000-row transaction's last delivery, worst of 6 | 150 ms | 793 ms |
| users that it does not touch, meanwhile | 100 ms | 989 ms |
| first result, p99 | 20 ms | 73 ms |
| resume, p99 | 100 ms | 206 ms |
| resets and refusals | none | none |
| stale marks | | 5,077 |
| engine cores a node | 0.75 | 1.29 |
| memory of the largest node | 5 GiB | 5.8 GiB |
| bytes a delivery | 120 | 98 |
| database connections | 8 | 6 |

Runs on such machines differ widely. With the log [read in another way](sender-headroom.md#a-link-with-delay), two had a p99 of 231 ms and 1.2 s.
The slower one was audited, and none of its 1.5 million results was wrong. The peak has not been run on PostgreSQL.

The misses have three causes.

| cause | size | what is done about it |
|---|---|---|
| The machines | A tunnel carries all traffic, and takes about half a core of each. A round trip takes 2 ms or more. | Nothing. A [flat relay](relay-shape.md) saves a hop and no time. |
| The 40,000-row transaction | It is 0.1% of all deliveries. Every 20 s, when it runs, a second has a p99 of 170 ms or more. | Its rows are [looked up before it commits](large-transactions.md#staging). Later commits still wait for it. |
| Garbage collection | A node marks for 1 to 3 s about every 100 s. On a busy host it falls behind meanwhile, and if it is the reader, all do. | The tables have [almost no pointers](collector.md). The windows, the connections and the last minute's log still do. |

## Faults and storms at the peak

These are on 20 such nodes, with the stand-in and `bench --at-once`. Each entry is one fault, caused by hand. Other faults had come shortly before most.
They were measured before the latest changes to reading the log and to when clients move.
The hosts withheld 24 to 180 CPU-seconds from a node in 28 minutes, and the workers' timers were 15 to 17 ms late at p99, so no run is `valid`.
Nothing was reset. One run was audited, with no wrong result in a million.

| | target | the users' wait: p50 | p99 | longest | the others' p99, with a target of 100 ms |
|---|---|---|---|---|---|
| a follower is killed | 2 s | 1.0, 1.2, 1.6 s | 2.2, 2.6, 3.4 s | 3.2, 21, 3.7 s | 211, 174, 222 ms |
| a follower is paused | 4 s | 2.8, 2.8 s | 4.8, 5.7 s | 8.3, 8.6 s | 732 ms, 1.4 s |
| the reader is killed | 2 s | 1.6 s | 7.6 s | 13 s | 2.0 s |
| 5 of 20 are killed | 10 s | 3.4 to 4.8 s | 10.8 s | 14 s | 0.9 s |

All of these miss. A failover costs a node about 3 ms of CPU for each user that it takes, and it has about one core to spare. The slowest machines make the tail. No delivery was over 12 s late in the run with the 21 s, so that user was probably taken offline by the benchmark's churn.

When all 250,000 users connect at once during the writes, they are live in 14 s, at 1.6 attempts each and 3 at most. With five nodes still starting it took 23 s and 1.7 attempts, and
no other node was more than 1 s behind. The workers, which make 12,500 handshakes each, still marked many results stale meanwhile.
A restarted node had 98% of its share within 70 s of its start.

## Other workloads

Three nodes of 4 cores, PostgreSQL 18 and the clients on one such 32-core machine, with about 25,000 users. Each row is one run at commit `13d09c1` of
`fanlight bench --workload workloads/NAME --size large --nodes 3 --node-cores 4 --duration 30s --db URL`.
None had a reset or a refusal, and **all miss the target, a p99 of 50 ms**.

| workload | subscriptions | tx/s | deliveries/s | p50 | p99 | p99.9 | its large transaction | first result, p99 | engine cores, in all | largest node | CPU-seconds withheld | audit |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `school` | 80,081 | 1,000 | 2,000 | 6.7 ms | 76 ms | 168 ms | 375 ms | 173 ms | 7.3 | 5.0 GiB | 35 | not finished |
| `auction` | 70,607 | 3,000 | 48,300 | 7.3 ms | 135 ms | 238 ms | 195 ms | 100 ms | 7.5 | 1.5 GiB | 10 | 158,313 right |
| `chat` | 73,750 | 3,000 | 30,500 | 5.4 ms | 147 ms | 178 ms | 191 ms | 5.6 ms | 4.1 | 2.0 GiB | 7 | 112,645 right |
| `tracker` | 70,000 | 5,000 | 10,100 | 6.0 ms | 115 ms | 156 ms | 161 ms | 5.1 ms | 4.9 | 2.0 GiB | 22 | not finished |

- In `chat` and `tracker`, the large transaction alone makes over 1% of the deliveries, so it probably sets the p99. No run was profiled.
- `school` was written by a model that had not seen the planner, and this is its first run at this size. Its users took 40 s to sign in, and two of its
  queries, `assignment_stats` and `gradebook`, take about 60 ms to open, or 1.2 s at p99.
- The audits were stopped after 40 s. `issue_board` has not been measured in this way.

Other pages have the [pauses in a failure](fault-checker.md#measured-pauses) and [the stand-in's speed](stand-in-log.md#speed-under-tallyhouse).
[Beside other systems](../docs/internals/peers.md) compares Fanlight with Zero and with polling.

## The cost of 0.2.0

That release changed only correctness. These are the ranges of runs of [one node's share](#one-nodes-share-of-the-peak) that alternate between
the two builds, on a 32-core AMD EPYC virtual machine whose host had other tenants. Every run was audited, and had nothing wrong, reset or refused.
There were three of each.

| | stand-in, `5b3f869` | `689e6b1` | PostgreSQL 18, `5b3f869` | `2c54a85` |
|---|---|---|---|---|
| p50 | 3.0 to 4.1 ms | 3.0 to 3.3 ms | 5.4 to 7.2 ms | 5.5 to 9.2 ms |
| p99 | 18 to 44 ms | 19 to 21 ms | 81 to 119 ms | 52 to 81 ms |
| first result, p99 | 3.2 to 7.6 ms | 105 to 107 ms | 6.9 to 12 ms | 116 to 130 ms |
| resume, p99 | 16 to 19 ms | 25 to 28 ms | 21 to 27 ms | 27 to 33 ms |
| engine cores | 1.85 to 2.08 | 1.95 to 2.12 | 2.24 to 2.28 | 2.16 to 2.29 |
| node's peak memory | 3,878 to 3,968 MiB | 3,929 to 4,155 MiB | 3,805 to 3,997 MiB | 4,011 to 4,110 MiB |

The clear cost is the first result, which in 0.2.0 waits for a heartbeat at its usual pace. Requests [now bring that forward](early-heartbeats.md). The benchmark signs in a few users at a time, so on PostgreSQL that phase took 19.7 s, against 1.8 to 2.0. Each bug's file in [the journal](README.md) has the costs that this workload does not show.

## Overload

Two nodes of one core each serve Tallyhouse's `small` with 10,000 users, on PostgreSQL 18. At most they deliver what about 1,700 transactions/s cause.
`fanlight bench --db URL --workload workloads/tallyhouse --size small --set users=10000 --at-once --nodes 2 --node-cores 1 --tps 400` runs throughout,
and `pgbench -R 8100 -T 25` adds the same scripts, for five times that rate. All share 6 cores of a busy host. The figures are from one run, published with commit 3e38b83, which was not audited.

| measure | result |
|---|---|
| longest delay | 90 s |
| all are current again, after the burst's end | 77 s |
| node's peak resident memory, from 230 MiB | 903 MiB |
| resets | 3,242 |

Both nodes failed `/readyz` within 8 s, results were marked stale, and no node ran out of memory for its late clients. The run predates the [holding of late clients](../docs/operations/running.md#where-clients-go).
One that reconnects when it is over `--history` behind is reset.

## On the way to 0.3.0

These are `slice` on PostgreSQL 18, by the method of the manual.

| | target | b3c56ee2 | 0.2.0 |
|---|---|---|---|
| p50, ms | 4 | 5.3, 5.0, 5.1 | 7.6, 6.7, 8.7 |
| **p99, ms** | **20** | **87, 116, 79** | **224, 110, 105** |
| p99.9, ms | 70 | 186, 254, 245 | 305, 157, 188 |
| the large update's last delivery, ms | 70 | 214, 394, 317 | 354, 151, 196 |
| users that it does not touch, meanwhile, ms | 25 | 199, 222, 200 | 327, 187, 223 |
| first result, p99, ms | 15 | 28, 26, 28 | 256, 151, 157 |
| resume, p99, ms | 30 | 18, 19, 18 | 45, 33, 41 |
| engine cores | two thirds of 0.2.0's | 2.27, 2.17, 2.20 | 2.18, 2.10, 2.16 |
| memory, GiB | 5 | 4.2, 4.2, 4.1 | 4.0, 4.0, 3.9 |
| CPU-seconds that the host withheld | | 14, 4, 12 | 23, 9, 54 |

At e2affe79 the p99 was 59, 86 and 48 ms, beside 206, 100 and 106 for 0.2.0. The host withheld 2, 27 and 10 CPU-seconds, and 31, 23 and 6.
