# Measurements of earlier builds

Topic: Testing and measuring

These are from the commits that they name, none later than b3c56ee2, and were not repeated on 0.3.0. [Performance](../docs/performance.md) has the later figures.

## One node on the stand-in

The load and the machine are those of [one node's share](../docs/performance.md#one-nodes-share-of-the-peak).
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

## Faults and storms at the peak

These are on the 20 nodes of [the whole peak](#the-whole-peak-before-020), with the stand-in and `bench --at-once`. Each entry is one fault, caused by hand. Other faults had come shortly before most.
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

Three nodes of 4 cores, PostgreSQL 18 and the clients on one 32-core AMD EPYC virtual machine, with about 25,000 users. Each row is one run at commit `13d09c1` of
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

## The cost of 0.2.0

That release changed only correctness. These are the ranges of runs of [one node's share](../docs/performance.md#one-nodes-share-of-the-peak) that alternate between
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

The clear cost is the first result, which in 0.2.0 waits for a heartbeat at its usual pace. Requests [now bring that forward](early-heartbeats.md). The benchmark signs in a few users at a time, so on PostgreSQL that phase took 19.7 s, against 1.8 to 2.0. Each bug's file in [the journal](.) has the costs that this workload does not show.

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

## Each feature

These are from `fanlight bench-features --users 40`, at commit 5b3f869 or earlier, when a first result waited for no heartbeat. [Its page](../docs/internals/timings.md) defines the columns and the events.
Each size below is one run on a 32-core AMD EPYC virtual machine that other work shared (load average 2 to 22). The
database, the node and the clients were all on it, without TLS. All figures are milliseconds.

The source is PostgreSQL 18. The first column is at 20,000 rows, and the others at 2 million, where a group has 100,000.
No query was refused or reset. With the stand-in the figures are alike, except that a bulk takes about 6 ms.

| feature | first, small | cold | first | update | bulk | resume | primary |
|---|--:|--:|--:|--:|--:|--:|--:|
| by key | 0.3 | 0.3 | 0.2 | 1.8 | 18 | 1.0 | 0.3 |
| 100 rows | 0.3 | 0.9 | 0.3 | 1.9 | 19 | 1.2 | 0.5 |
| 1,000 rows | 1.0 | 3.0 | 1.4 | 2.2 | 17 | 2.2 | 1.6 |
| top 20, indexed | 0.2 | 0.8 | 0.2 | 1.7 | 16 | 1.1 | 0.3 |
| top 20, not indexed | 0.7 | 128 | 0.3 | 2.1 | 16 | 1.3 | 142 |
| top 20 at offset 500 | 0.5 | 1.5 | 0.4 | 1.8 | 18 | 1.6 | 0.7 |
| top 20 by collated text | 3.6 | 371 | 0.4 | 2.0 | 19 | 1.1 | 129 |
| page of collated text | 0.5 | 1.3 | 0.4 | 1.9 | 19 | 1.3 | 86 |
| top 20 by enum | 1.3 | 127 | 0.3 | 2.0 | 18 | 1.2 | 123 |
| top 20 by lower() | 4.2 | 323 | 406 | 2.1 | 20 | 424 | 186 |
| top 20 by coalesce() | 1.2 | 103 | 0.3 | 2.2 | 16 | 1.2 | 124 |
| top 20 by arithmetic | 1.6 | 200 | 0.2 | 1.9 | 22 | 1.0 | 167 |
| LIKE with a prefix | 0.3 | 261 | 0.2 | 3.2 | 23 | 1.2 | 130 |
| ILIKE with a prefix | 0.2 | 290 | 0.3 | 1.9 | 20 | 1.0 | 182 |
| LIKE in a group | 0.7 | 42 | 48 | 2.1 | 20 | 41 | 64 |
| lower() = | 0.3 | 295 | 0.1 | 1.9 | 15 | 1.1 | 128 |
| IS NULL | 0.5 | 29 | 0.3 | 2.5 | 17 | 1.2 | 65 |
| jsonb field = | 0.2 | 259 | 0.3 | 2.5 | 19 | 1.1 | 158 |
| array contains | 3.9 | 627 | 4.8 | 1.9 | 16 | 4.6 | 169 |
| OR | 0.3 | 180 | 0.3 | 1.8 | 16 | 1.1 | 97 |
| IN list | 0.5 | 1.6 | 0.3 | 1.7 | 16 | 1.3 | 1.0 |
| since now() | 0.3 | 1.3 | 0.2 | 1.7 | 16 | 1.0 | 0.4 |
| join | 0.4 | 1.1 | 0.3 | 1.8 | 15 | 1.2 | 0.6 |
| nested JSON | 0.5 | 1.0 | 0.3 | 1.9 | 15 | 1.1 | 0.6 |
| EXISTS | 0.6 | 1.1 | 0.4 | 1.6 | 15 | 1.3 | 0.5 |
| NOT EXISTS | 0.7 | 1.3 | 0.6 | 2.0 | 16 | 1.5 | 210 |
| NOT IN | 0.7 | 1.5 | 0.6 | 1.7 | 15 | 1.5 | 25,889 |
| IN a subquery | 0.7 | 1.4 | 0.3 | 1.7 | 14 | 1.0 | 0.5 |
| join, filter on the other | 0.3 | 1.0 | 0.1 | 1.7 | 13 | 0.8 | 66 |
| join, OR across tables | 0.6 | 191 | 0.4 | 1.8 | 14 | 2.2 | 373 |
| join, count for each | 0.4 | 1.6 | 0.2 | 1.6 | 14 | 1.0 | 208 |
| join to a grouped view | 0.5 | 1.3 | 0.3 | 1.8 | 14 | 1.1 | 318 |
| join with DISTINCT | 0.8 | 1.6 | 0.5 | 1.8 | 15 | 1.3 | 0.7 |
| UNION ALL, top 20 | 0.3 | 0.7 | 0.3 | 1.9 | 15 | 1.0 | 160 |
| CTE | 0.3 | 0.9 | 0.2 | 1.8 | 13 | 1.0 | 109 |
| optional filters | 0.4 | 1.0 | 0.2 | 1.9 | 14 | 1.0 | 0.3 |
| coalesce filter | 0.3 | 0.7 | 0.2 | 1.8 | 15 | 1.2 | 0.3 |
| not distinct | 0.3 | 0.7 | 0.2 | 1.7 | 15 | 1.0 | 78 |
| row IN | 0.3 | 1.4 | 0.2 | 1.7 | 14 | 1.0 | 0.3 |
| numeric param | 0.3 | 253 | 0.2 | 1.8 | 12 | 1.0 | 105 |
| date param | 0.2 | 236 | 0.1 | 2.0 | 14 | 1.3 | 286 |
| jsonb contains | 14 | 925 | 963 | 1.4 | 15 | 865 | 160 |
| any column | 3.4 | 4.1 | 3.9 | 1.9 | 15 | 4.5 | 143 |
| 10,000 rows | 6.8 | 6.3 | 5.9 | 2.1 | 21 | 3.9 | 5.9 |
| 1,000 keys | 2.7 | 2.7 | 2.6 | 1.9 | 16 | 2.9 | 1.5 |
| UNION | 0.5 | 214 | 0.3 | 1.8 | 16 | 1.1 | 100 |
| count and sum | 0.7 | 42 | 39 | 1.8 | 14 | 40 | 56 |
| min and max | 0.3 | 0.9 | 0.2 | 1.7 | 14 | 1.0 | 0.3 |
| GROUP BY | 1.2 | 43 | 42 | 1.8 | 15 | 44 | 61 |
| DISTINCT ON | 1.0 | 105 | 78 | 1.6 | 14 | 83 | 90 |
| top 3 of each, LATERAL | 0.4 | 1.0 | 0.3 | 1.8 | 14 | 1.0 | 0.3 |
| top 3 of each, row_number() | 1.3 | 84 | 100 | 1.9 | 16 | 115 | 94 |
| top 20 with rank() | 0.6 | 121 | 0.4 | 2.4 | 20 | 1.2 | 132 |
| top 20 with a total | 0.6 | 39 | 38 | 1.7 | 18 | 39 | 96 |
| policy: owner | 0.3 | 1.4 | 0.3 | 1.8 | 20 | 1.3 | 0.5 |
| policy: claim | 0.3 | 1.3 | 0.2 | 2.2 | 16 | 1.1 | 1,211 |
| policy: IN | 0.3 | 1.2 | 0.3 | 1.9 | 15 | 1.1 | 220 |
| policy: EXISTS | 0.3 | 1.3 | 0.3 | 1.9 | 15 | 1.3 | 221 |
| policy: definer | 0.3 | 1.2 | 0.3 | 2.0 | 18 | 1.2 | 9,949 |
| policy: plpgsql | 0.3 | 1.4 | 0.3 | 2.5 | 17 | 1.4 | 9,810 |
| policy: either of three | 0.5 | 1.9 | 0.3 | 2.0 | 15 | 1.1 | 2,178 |
| policy: two joins | 0.3 | 1.6 | 0.2 | 1.9 | 15 | 1.0 | 203 |
| revoke, top 20 | 0.3 | 1.4 | 0.2 | 2.0 | 15 | 1.5 | 225 |
| revoke, totals | 0.7 | 72 | 62 | 47 | 15 | 560 | 227 |
| grant 10 rows, totals | 0.8 | 80 | 67 | 2.2 | 15 | 67 | 236 |

| event | PostgreSQL, 20,000 rows | 2 million | stand-in, 20,000 rows | 2 million |
|---|--:|--:|--:|--:|
| first copy | 259 | 5,007 | 150 | 3,614 |
| update on an idle node, median | 2.0 | 2.2 | 1.6 | 1.6 |
| update on an idle node, longest | 7.4 | 3.7 | 16 | 4.3 |
| update beside expensive queries, median | 2.2 | 2.7 | 2.5 | 1.8 |
| update beside expensive queries, longest | 43 | 30 | 21 | 25 |
| first result beside expensive queries, longest | 2.9 | 2.2 | 5.2 | 8.8 |
| restart, until ready | 439 | 1,594 | 294 | 2,063 |
| restart, until all users are back | 1,185 | 2,702 | 1,057 | 3,773 |
| migration: add a column | 12 | 11 | 5.0 | 6.3 |
| migration: drop a column | 7.4 | 11 | 6.4 | 6.0 |
| migration: create an index | 11 | 36 | 7.1 | 3.9 |
| migration: change the policy | 7.3 | 7.9 | 7.4 | 16 |
| migration: rewrite the table, other tables | 30 | 39 | 69 | 4,883 |
| migration: rewrite the table, that table | 326 | 27,462 | 69 | 4,883 |

On PostgreSQL [a rewritten table](../docs/guide/postgres.md#copying-a-table) is copied while the others go on. The stand-in sends it through its log.

## Measured pauses

The longest time between two steps of any client, while each of four nodes fails in turn, the reader first. No step was missed, and nothing was reset.

| Each node is | Stand-in | PostgreSQL 18 |
|---|---|---|
| stopped with SIGTERM | 0.11 s | 0.24 s |
| killed | 0.41 s | 0.41 s |
| killed, and started on an empty disk | 0.40 s | 0.42 s |
| paused for 5 s | 3.19 s | 3.20 s |

These are from one run, at commit 5b3f869 or earlier, with 16 clients and about 2,050 commits a second, over loopback, on a 32-core AMD EPYC virtual machine that was busy with other work:

```sh
go test ./e2e/faults -v -run EachOfFour -parallel 2 -extra-tps 2000
```

Pauses are longer when faults overlap, or when the reader is paused just after large transactions, because [the standby then waits longer](../docs/operations/cluster.md#what-happens-when-something-fails). The longest in 350 rounds of `TestAMixOfFaults` was 6.3 s.

## On separate machines

This was measured at commit 5b3f869 or earlier. Five nodes, the stand-in and the clients each had a machine. For about four minutes the checker and `fanlight bench --size small` ran through two-way and one-way partitions, 5% packet loss, a slow disk, power cuts of two nodes, of the primary and of all nodes at once, and a replaced machine.

Neither found a fault or a reset, in 275,510 steps and 2.6 million audited results. The longest pause was 11 s, and the longest delay without a stale mark 1.97 s. The database, asked ten times a second, never listed more than 8 of the nodes' connections.

## The stand-in's speed

These figures are for Tallyhouse at size `slice`, 10 million rows, at commit 5b3f869 or earlier, on a 32-core AMD EPYC virtual machine
that other work kept busy (load average 15 to 60). They come from `psql` with `\timing`, and from
`pgbench -M prepared -c 200` on the same machine, with the scripts and weights of `workloads/tallyhouse`.

| what | measured |
|---|---|
| seeding | 16 s, with a peak of 4.7 GB of memory |
| 20,000 transactions/s, with `-R 20000` | held, at a mean latency of 1.1 ms, on 4.6 cores |
| the same with `GOMAXPROCS=4` | held, at 12 ms, on 3.0 cores. The most was 21,000 to 24,000 a second. |
| the 40,000-row update under that load, on all cores, with `history` 1 and `fanlight bench` | about 150 ms up to its commit, and 4 ms from then until a node's reader has decoded it |
| any commit under that load, until the reader has decoded it | p50 1.5 ms, p99 10 ms |
| a node's first copy | 6.5 s |
| recovery from a checkpoint and about 500,000 later commits, with `GOMAXPROCS=4` | 12 s |

## The TypeScript client

These are from `go test ./clients -v -run Timing -duration 10s`, at commit 5b3f869 or earlier, when a first result waited for no heartbeat. They are from headless Chromium 156, one node and the stand-in, over loopback, on a 32-core AMD EPYC
virtual machine that was busy with other work. The result has 10,000 rows of six columns. For 10 s, 1,000
commits a second each change a random row, and every other one also moves it. Each cell is the range of three
runs, or of six in the first three rows. `-slowdown 4` throttles the browser's CPU, as a stand-in for a phone.

| | Full speed | CPU 4 times slower |
|---|---|---|
| From `subscribe` to the first result, on a fresh page | 52–129 ms | 192–420 ms |
| The client's own share of that | 31–94 ms | 129–294 ms |
| A resume, with its hash of the result | 18–85 ms | 75–133 ms |
| The client's time for a step | 59–74 µs | 179–196 µs |
| With 50 rows on the page: from commit to applied, p99 | 7–11 ms | 64–99 ms |
| The same, until React has rendered it, p99 | 20–24 ms | 160–253 ms |
| With all 10,000 rows on the page: until rendered, p99 | 0.9–1.1 s | 3.5–5.4 s |

The last row is mostly React and the browser moving 10,000 elements. Render only the rows that are in view.

## One node on PostgreSQL 18, amid the fixes of 0.3.0

The same job as [today's](../docs/performance.md#on-postgresql-18), each set alternating with b3c56ee2. The p99 is in ms.

| commit | p99 | b3c56ee2 beside it |
|---|---|---|
| 37893376 | 196, 280 (an invalid run), 145 | 105, 87, 54 |
| 43ad3364 | 115, 122, 211 | 113, 154, 41 |
| d7dffa91 | 156, 119, 142 | 98, 58, 52 |

## Release 0.3.0 on shared cores

These runs were of commit b5cb2b6f, at `slice` on PostgreSQL 18.

It has its default durability, 8 GB of `shared_buffers`, and a `max_wal_size` and `checkpoint_timeout` that keep checkpoints out of a run.
The runs alternated with three of commit b3c56ee2, which lacks 0.3.0's fixes. All were audited, and none had a reset, a refusal or a stale mark.

| | target | run 1 | run 2 | run 3 | b3c56ee2's three runs |
|---|---|---|---|---|---|
| p50, ms | 4 | 7.0 | 7.1 | 8.5 | 8.7, 7.0, 6.3 |
| **p99, ms** | **20** | **143** | **123** | **162** | **117, 135, 48** |
| p99.9, ms | 70 | 195 | 241 | 246 | 180, 265, 88 |
| the 40,000-row transaction's last delivery, worst of 3, ms | 70 | 216 | 281 | 276 | 203, 104, 103 |
| users that it does not touch, meanwhile, ms | 25 | 245 | 227 | 246 | 138, 257, 89 |
| first result, p99, ms | 15 | 114 | 105 | 144 | 115, 73, 35 |
| resume, p99, ms | 30 | 25 | 24 | 30 | 28, 25, 22 |
| engine cores | | 2.51 | 2.46 | 2.54 | 2.62, 2.61, 2.59 |
| memory, GiB | 5 | 4.3 | 4.4 | 4.2 | 4.2, 4.2, 4.0 |
| CPU-seconds that the host withheld | | 17 | 2 | 133 | 169, 62, 51 |

Which fix costs the delay was not measured.

## The whole peak before 0.2.0

600,000 subscriptions and 250,000 users on 20 nodes of 4 virtual cores and 16 GiB, with the stand-in and TLS, at 20,000 transactions/s and
760,000 deliveries/s. The clients have 20 such machines, and the primary and `bench` have 8 cores each.
The clocks are known to within 4 ms.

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
The slower one was audited, and none of its 1.5 million results was wrong.

## Rare cases, as of 0.4.0

- *Top 20 by lower()* got no index in time at 2 million rows. A collated key takes over 100 bytes here, and a node's own   indexes have a budget. Without one, a limit also reads its range again whenever it runs short.
- During the events of `bench-features`, the users watch *policy: IN*. A migration is timed from its commit until its table's results have followed. Eight more users run the expensive queries, over and over: a quadratic join, a regular expression, a sort by a hash, and 100 million generated rows. After a restart the clients are still waiting out their own back-off when the node is ready.
