# What a node's CPU goes on

## Problem

The target is two thirds of the engine cores that 4179e33 takes at `slice`. **It is missed:** what was kept saves nothing that three alternating runs can show (1.80 to 2.04 cores, against 1.84 to 2.00).

`perf` on a node that is also the reader, with `--node-cores 4`, found no single cost to remove:

| | share |
|---|---|
| writes to clients' sockets, with the kernel's delivery over loopback. About three in ten are progress alone | 26% |
| windows, and encoding steps | 20% |
| applying commits to the store | 17% |
| reading and decoding the log | 7% |
| Go's scheduler | 7% |
| routing, on three shards | 6% |
| new subscriptions and resumes | 5% |
| the collector | 2% |

No function of ours had 3% by itself, and the top ones wait for memory. So we tried what acts on all of them.

## Options

`slice` on the stand-in, on a 32-core EPYC of family 25 that ran nothing else. The settings of a row took turns each second, and a figure is the median of about
eight seconds. Each column is one run. 4179e33 took 1.98 cores, with a p50 of 3.3 ms.

| the log is read every | cores | p50, ms | cores with two shards and huge pages, on a busier host |
|---|---|---|---|
| 1 ms, each commit passed on at once | 1.96 | 3.3 | 1.69 |
| 1 ms, one batch for each read | 1.97 | 3.3 | 1.65 |
| **2 ms** | 1.79 | 4.6 | 1.57 |
| 2 ms, reading connections' memory ahead | 1.89 | 4.6 | 1.52 |
| 4 ms | 1.65 | 6.7 | 1.42 |

- **2 ms** is the longest that keeps the p50 under 5 ms here. We took it, and then went back to 1 ms: it saved 5 to 10% of
  the cores for 1.3 ms of every delivery, and showed no gain in the p99.
- **One batch for each read** showed nothing. It stays because on PostgreSQL each batch also costs a look at the catalogs, which we did not measure.
- **Reading ahead** showed nothing, and was dropped.
- **Huge pages.** Go never asks for them, so we allocated 16 GiB at the start, advised and freed it, and let the heap grow into it. Side by side on an overloaded
  machine, that took 1.52 cores against 1.60, with a worse p99. The run with huge pages alone did not finish in its time, so the last column does not say which of its
  two changes paid. Not kept, and the first thing to try again.
- **Fewer shards.** On the overloaded machine, two took 1.47 cores against 1.52. One took 1.25 against 1.42, but its p50 was 33 ms against 14.
- **Locking the shards and the store's writer to threads** took 1.47 against 1.42 there.
- **Two edits of one leaf** are spliced instead of packed anew. That was about 1% of the profile, and was not timed.

## Wrong guesses

- We expected wake-ups to be a third of the cost. A quarter as many batches saved a sixth.
- We ran three benchmarks at once to save time. They overloaded the machine, whose own delays then made the batches, and the first comparison of paces showed nothing.

## Each cost to the database

This is the detail that the manual leaves out, as it stood at commit 982cbe97.

Each node logs in once at its start. After that only the one that reads the log and the next in line connect, and the cluster holds at most 8
connections: 6 under the role's limit, and [2 for replication](../docs/internals/replication.md#the-lease). `fanlight_db_connections` counts those that a node
believes are open, and `pg_stat_activity` shows them as `fanlight node …` or `fanlight seat …`. Subscriptions send no query.

- **The first copy** reads every published table at one snapshot, three at a time. Over a Unix socket it reads one at a time,
  beside a session that ends the read if the node stalls. It first waits for open transactions to end. Writes go on. If DDL or `TRUNCATE` wants a table, its read gives way, and it is [copied later](../docs/guide/migrations.md#copying-a-table).
  So is a table whose read fails, and every table if the server has too many savepoints and rollbacks in flight to export a snapshot.
- **A heartbeat** commits every 100 ms, with a logical message whose prefix is `fanlight beat`. It also moves the slot past writes to other databases. While subscriptions start, clients wait for their writes or a large transaction is being written, there are more: at most 200 a second for the whole cluster. Those take a transaction ID and a flush each, and write no row.
- **A restart point** for the slot is logged each second while the log grows quickly, so that a node that takes over has little to read
  again. That takes version 16, and `EXECUTE` on `pg_log_standby_snapshot` for the setup's login. Otherwise there is one every 15 s.
- **A look at the catalogs** comes before commits are delivered. It locks none of your tables, and [notices migrations](../docs/guide/migrations.md#migrations).
- **Your statements win.** A node waits for a lock for 100 ms, or a quarter of `deadlock_timeout` if that is less, and then lets go of its
  own and tries again. The server ends a node's session that holds locks and stalls for 5 s. `VACUUM FULL` and `REINDEX SYSTEM` only delay results.
  `CREATE INDEX CONCURRENTLY` waits for a copy that is under way, as it does for a dump.
- **A large transaction** is sent while it runs, in blocks of 256 kB, and nothing of it is delivered before
  its commit. A node asks for whole commits instead, for a minute or until the open transactions and any table's copy have ended, if they
  have about 4 million subtransactions, if one was open during a migration, if its commit time may be a replication origin's, or if PostgreSQL's sender fails on one. Each switch opens the stream again,
  and reads the open transactions again. [Huge ones](../docs/operations/cluster.md#huge-transactions) wait on the node's disk.
- **Savepoints in a large transaction** cost one query at its commit, because PostgreSQL can omit their rollback from
  the stream. A node switches to whole commits if it did.
- **Synchronous standbys** are respected. A commit is delivered only once queries on the primary see it. A node never counts as a
  standby, even under `synchronous_standby_names = '*'`: it then confirms a position only after every commit before it has been acknowledged.

- While a dump or any other snapshot stays open, heartbeats grow the control row's table by about 6 MB an hour (36,000 updates on PostgreSQL 18, with one node). `VACUUM` then makes that room free for reuse.

Measured on PostgreSQL 18 over loopback, on a 32-core virtual machine that was busy with other work. The looks at the catalogs are from commit b50358e, and the rest from 5b3f869 or earlier.

| what | cost |
|---|---|
| first copy, six columns | 8 million rows in 5 to 6 s, into the store |
| a new table of 100 rows, from its commit to the first result of a new `fanlight watch --after` | 39 to 53 ms, or 122 to 149 ms beside 600 other tables. A first result now also waits for a heartbeat, which takes some milliseconds |
| 200 such tables in one transaction, until all are live | 0.31 to 0.37 s |
| the look at the catalogs that each batch of commits waits for, with 200 and 5,000 tables (`-bench Round -benchtime 10x` in `source/fence`, under a load average of 60) | 2 ms and 9 ms |
| the longest wait of other results for a new table, column or partition, beside 4,000 tables or 2,000 partitions (the present code, with one node and the database on four cores) | 0.18 to 0.42 s |
| a migration of 500 statements that makes 100 tables | 1.08 times as long as without Fanlight, as the median of 11 runs each |

From 2,000 commits a second, the reader looks at the catalogs only every 100 ms, and after a commit that may have changed them. It cannot rule that out for one with savepoints, or one that writes no
published table. If those come less than 15 ms apart, it looks every 2 ms, which takes about a third of a core in place of a tenth.

### The sender

PostgreSQL sends the log from one process, and packets cost it more than rows do. So when it falls behind, or sends a large
transaction, the reader reads each message 2 to 8 ms after it was sent, by how late it is. Messages then leave in full packets. At 20,000 commits a second, 8 ms took the
sender from 0.53 to 0.32 of its core. At other times nothing is held back.

This needs Linux, and TCP with a round trip of at most 0.25 ms. Over a longer link it slows large transactions, so nothing is held back there.
