# The load generator

Topic: Testing and measuring

## The problem

The load must hold 20,000 to 50,000 tx/s and tens of thousands of clients without being what is measured.

## Clients in their own processes, always

A small run would fit in one process. But that process also holds the audit's copy of the tables, gigabytes at `slice`,
and a collection of that heap would be charged to the engine as delay. So clients always run in workers, and one code
path serves one machine and many. The link is net/rpc with typed calls.

## Raw samples, summed up afterwards

Histograms filled during the run cannot later be split into the bulk commit and the rest, nor corrected for a clock
offset that is measured at the end. Each user appends 24 bytes a step to its own slice, which needs no shared lock, and the
histograms are made after the run. The price is about 1 MB a second at `slice`.

A client is not told which transaction a commit was. Marking the timed ones in the database would change the workload,
so the bulk commit is the one with the most deliveries among those made while it ran.

## One transaction a connection at a time

A script goes out in one write, and its connection waits for the reply. Pipelining several transactions on a connection
would save system calls, but they would then wait for each other's fsync and row locks, and the writes would no longer be
open-loop.

Measured with scripts that only `SELECT`, against PostgreSQL 18 on a busy 32-core machine: the writer held 50,000 tx/s
(200,001 in 4 s) on 3.5 to 4.3 cores, and on 2.4 with `GOMAXPROCS=4`. System calls were 42% of its profile and futexes 21%.
Drawing and encoding values did not show.

## Clocks

Taking the midpoint of a round trip gives two processes of one machine a small false offset. The bounds from many round
trips always contain the true offset, so the benchmark takes the value nearest zero within them, and reports the rest as
the error.

## Its own collector, and its clocks

The timeline showed each node's clients slow in turn, exactly two minutes apart, while the nodes were idle. It was the workers'
own collections: 12,500 clients share one heap, and waited 100 to 250 ms. Raising `GOGC` from 300 to 1,000 changed nothing,
since Go collects every two minutes anyway. A worker now collects after 512 KiB for each user. That removes a delay that real
clients would not have, and it also removes any that they would have from their own small heaps.

The machines' clocks drifted apart by up to 6 ms in five minutes, and one offset for the whole run erred by that much in either
direction. The offset is now interpolated, and the stated error fell from 5.0 to 2.2 ms on the same machines.

## Fields for diagnosis, and the workers

*From [the manual](../docs/internals/bench.md), as it stood at commit fe19db2b.*

| flag | effect |
|---|---|
| `--merge` | Has every connection ask for `merge`. A delivery is then one merged step's change to one subscription, and its delay runs from the step's first commit. That commit's time is taken from the next position at which any of the worker's steps ended, so a worker with few steps understates the delay. Replays count, and the figures of timed transactions mean nothing. The audit excuses a change only if it is undone by the connection's next step or progress, and does not come before that step's span |

A script's statements are prepared as with `pgbench -M prepared`, and sent in one round trip. A statement whose
parameters the database cannot type is sent with its values in the text, as in pgbench's simple mode. A user's claims
keep their JSON types, except that `sub` is always a string.

| field | meaning |
|---|---|
| `sign_in_s`, `sign_in_attempts`, `sign_in_most_attempts` | How long step 3 took; the connections that a user tried, on average and at most |
| `sign_in_refused`, `sign_in_stale` | Refusals and stale marks before the measurement |
| `windows`, `child_windows` | `fanlight_windows` and `fanlight_child_windows` of all nodes, after step 3 |
| `tx_retried`, `tx_failed` | Deadlocks and serialization failures, which are tried up to 10 times; transactions given up |
| `moves_per_s` | Users who went to another [screen](../workloads/README.md#screens). It falls short of the workload's rate if most are waiting for first results |
| `bulk_others_max_ms` | The longest delay meanwhile of a user whom that commit did not touch |
| `stages` | For each `stage` of `fanlight_stage_delay_seconds`: `p50_ms` and `p99_ms` over commits, estimated from buckets that are 41% apart, and `large_ms`, the mean of the large commits. A node that restarts spoils them |
| `timed` | The same for each timed transaction, by its script's `name`: `deliveries`, `last_ms` and `others_max_ms`, as the most of any run and for each of its `runs`. Those of additions are only here, and not in `bulk_*` |
| `final_results` | The subscriptions that were open at the end. The primary is asked about each |
| `faults`, `losses`, `node_connections` | See [faults](../docs/internals/bench.md#faults) |
| `engine_cores` | The growth of `process_cpu_seconds_total`, summed over the nodes, a second. It includes answering the benchmark's scrapes |
| `node_peak_rss_mb` | The highest `process_resident_memory_bytes` of any node, in MiB, read twice a second |
| `db_connections` | The highest sum of `fanlight_db_connections`, read twice a second from the nodes' start. Under faults it can overstate what the database holds: a node that is cut off counts connections that the database has already ended until it notices, and the nodes are not all read at one instant. `pg_stat_activity` has the true count |
| `bytes_per_delivery` | All bytes that the clients' sockets read, with TLS, first results and progress marks, by deliveries |
| `clock_error_ms` | The most by which a delay can be wrong because clocks differ |
| `client_cores`, `client_load`, `client_lag_p99_ms` | The workers' CPU; the busiest one's share of its machine's cores; how late a worker's own timers fire |

On a running cluster, cause the faults yourself. Either way, `losses` lists each time that users lost a node:

| field | meaning |
|---|---|
| `node`, `at_s`, `users` | The node's URL, the first user's loss, and how many followed within 10 s of each other. Users whom a node sends away count too |
| `p50_ms`, `p99_ms`, `max_ms` | Their waits. Each runs from the last that any user of the worker heard from that node, until the user is where the others were when it reconnected |
| `attempts` | The most connections that one of them tried |
| `phases_p99_ms`, `tls_resumed` | The parts of their waits: `noticing`, which lasts until the attempt that worked began, then `tcp`, `tls`, `upgrade`, `sign_in` and `replay`. How many resumed their TLS session |
| `others_p99_ms`, `others_max_ms` | The delays of the users who kept their nodes, until the last wait ended and for at least 5 s. After the reader is lost, the maximum is everyone's pause |

`--timeline FILE` gets a line of JSON for each second of the primary's clock, before the audit begins. A delivery belongs
to the second of its commit. Delays are rounded up by at most 7% or 0.07 ms, and the first and last seconds are partial.

| field | meaning |
|---|---|
| `second`, `unix` | Counted from the start of the measurement; Unix time |
| `samples`, `p50_ms`, `p99_ms`, `max_ms` | That second's deliveries |
| `in_tail` | How many of them were as slow as the whole run's p99, or slower |
| `node_p99_ms`, `worst_node` | The p99 of each node's clients, in the order of `--url`; the node with the highest |
| `worker_p99_ms`, `worst_worker` | The same for each worker's clients. The log lists the workers' addresses in order |
| `node_cores` | Each node's use of CPU, in the order of `--admin` |
| `worker_lag_ms` | The most that each worker's own timers were late |
| `committed`, `tx_max_ms` | Transactions confirmed; the longest that a weighted one took |
| `timed` | The timed transactions that were confirmed |

Before and after the run, 50 round trips bound each worker's clock against the database's. Delays get the smallest
correction within those bounds, which is none on one machine. Clocks are taken to drift evenly in between.

Real clients do not share a heap, so a worker collects its garbage only after 512 KiB for each user. A long run
takes that much more memory, up to two thirds of the machine.

## Rare cases, as of 0.4.0

- The clients run in worker processes, each with as many users as its limit on open files allows, and at most 19,900. With several nodes it is half of that, since users keep spare links.
