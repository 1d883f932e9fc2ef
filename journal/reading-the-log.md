# Reading PostgreSQL's log quickly

Topic: Following PostgreSQL

All figures are from PostgreSQL 18 over loopback, on a 32-core virtual machine that was busy with
other work. They vary by a factor of two between runs, so ranges are given.

## Decoding

`pglogrepl` allocates for each value and panics on short input, so the source parses pgoutput
itself. `BenchmarkDecoder` takes 2.3 to 3.0 µs for a transaction of two rows of 11 columns. A
transaction of 40,000 is decoded in 64 KiB chunks while it arrives, in 15 to 25 ms on four cores.
Two thirds of that is parsing values. A transaction of 7 million rows arrives as one entry, 40 to
47 s after its commit.

## The socket costs more than the decoding

I expected decoding to dominate. But PostgreSQL writes each message by itself, and a reader that
waits in the poller is woken for each.

| reader | cores at 20,000 commits a second | a 40,000-row update, commit to entry |
|---|---|---|
| reads whenever there is data | 0.76 to 0.91 | 216 to 336 ms |
| reads once a millisecond when busy | 0.56 to 0.68 | 67 to 236 ms, mostly near 90 |
| the same, with `SO_RCVLOWAT` raised while it sleeps | 0.34 to 0.40 | 69 to 270 ms, mostly near 200 |
| **the same, raised only while little is arriving** | 0.33 to 0.37 | 61 to 252 ms; 229 to 332 in a run with no other commits |

Batching adds about 0.5 ms to the median delay of a busy stream, and nothing to a quiet one. The
time for a large transaction still falls into two groups, near 80 and near 200 ms, and the cause
is [TCP's window](large-transactions.md#postgresql). PostgreSQL needs 54 ms to produce the messages without sending them.

## The ninth connection

Under partitions on separate machines, the nodes' `fanlight_db_connections` summed to 10. The gauge
counted sockets, so refused logins and cancel requests were in it, and a node that is cut off keeps
sockets whose sessions the database has ended. The stand-in refuses a ninth session of any kind.

PostgreSQL could really see one. Its limit on the role, then 7, does not hold back replication
connections, and a test got 7 and 2 of those. A reader that dropped a stray slot opened a second, and
so does a deposed reader that has not heard yet. Slots are now dropped through the pool, and the limit
is 6, of which a copy beside a standby needs 5. That was still no hard bound: six others and
three nodes that each take themselves for the reader would make nine.

| way to bound replication connections | why not, or why |
|---|---|
| The connection takes a lock after its login, or leaves. | A node that is paused between the two keeps it open. |
| A login trigger. | It exists only from version 17. |
| A permit that a new reader can take away. | A paused node wakes and logs in without it. |
| A second role with a password for each term. | It fences nothing under `trust`, and needs its own line in `pg_hba.conf`. |
| **A seat that an ordinary connection holds until the login has ended or timed out on the server.** | It costs one more login for each stream. |

Seats are counted in `pg_stat_activity` and are not advisory locks, which any user of the database could take.

## Sending large transactions before their commit

Protocol 2 lets PostgreSQL send a transaction in blocks while it runs. The commit "Have PostgreSQL
send large transactions before they commit" has that, with blocks of 256 kB, and the next one
removes it. With 2,000 small commits a second beside the update:

| | the update, commit to entry | the others' p99 |
|---|---|---|
| at the commit | 67 to 236 ms | 77 to 177 ms |
| before the commit | 34 to 232 ms | 161 to 172 ms |

The sender is slower than the writer, so it falls behind in the log either way and the others wait
all the same. Worse, on 15 and 18 the sender failed with "could not map filenumber to relation OID"
on `TestLargeTransactionsInterleave`, which rolls back DDL inside a large transaction. That
conclusion was wrong for tables with indexes, and [streaming is now the default](large-transactions.md#postgresql).

## No watchdog on silence

A sender that is busy with a large transaction can be silent for a long time, and ending it only
makes it start again. After 2 s without a commit the reader asks the primary whether the slot is
still in use, and gives up only if it is not.

## Taking over

A new sender reads the log again from the slot's restart point, which moves only when PostgreSQL
records its running transactions, every 15 s. The reader now asks for that record each second while
the slot keeps more than 4 MB. After 10 s at 15,000 commits a second, in one run each, the slot kept
7 MB instead of 36, and a new stream gave its first entry after 61 ms instead of 284.

## What nodes do to the database, in full

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

The reader logs in every 2 s, to see that the address has not moved. Each node logs in once at its start. After that only the one that reads the log and the next in line connect, and the cluster holds at most 8
connections: 6 under the role's limit, and [2 for replication](../docs/operations/cluster.md#the-lease). `fanlight_db_connections` counts those that a node
believes are open, and `pg_stat_activity` shows them as `fanlight node …` or `fanlight seat …`. Subscriptions send no query.

- **The first copy** reads the published tables at one snapshot, three at a time and the smallest first. Over a Unix socket it reads one at a time,
  beside a session that ends the read if the node stalls. It first waits for open transactions to end. Writes go on. If DDL or `TRUNCATE` wants a table, its read gives way, and it is [copied later](../docs/guide/postgres.md#copying-a-table).
  So is a table whose read fails, and every table if the server has too many savepoints and rollbacks in flight to export a snapshot.
  Nothing is served and nobody reads the slot meanwhile. So of more than 4 GiB it takes only the smallest tables, up to 256 MiB, and it stops once the log has grown by a quarter of `max_slot_wal_keep_size`.
  The others are copied later too, while nodes are ready. That takes over twice as long.
- **A heartbeat** commits every 100 ms, with a logical message whose prefix is `fanlight beat`. It also moves the slot past writes to other databases. While subscriptions start, clients wait for their writes or a large transaction is being written, there are more: at most 200 a second for the whole cluster. Those take a transaction ID and a flush each, and write no row.
- **A restart point** for the slot is logged each second while the log grows quickly, so that a node that takes over has little to read
  again. That takes version 16, and `EXECUTE` on `pg_log_standby_snapshot` for the setup's login. Otherwise there is one every 15 s.
- **The physical log** of the whole server is sent to the reader by a second WAL sender, which adds that much traffic. The reader gives that sender up within a second if fewer than two others are free,
  so that a backup can start. It also gives it up when it lags by 3 s, and tries again within a minute.
- **A look at the catalogs** follows each commit that may have changed more of them than a temporary table does, or without the physical log each batch of commits. It locks none of your tables, and [notices migrations](../docs/guide/postgres.md#migrations).
- **Your statements win.** A node waits for a lock for 100 ms, or a quarter of `deadlock_timeout` if that is less, and then lets go of its
  own and tries again. The server ends a node's session that holds locks and stalls for 5 s. `VACUUM FULL` and `REINDEX SYSTEM` only delay results.
  A copy gives way to `CREATE INDEX CONCURRENTLY` on any table, but only twice in a row. Over a Unix socket that also waits for a node that is paused as it reads the catalogs.
- **A connection that goes silent** is given up after about 5 s, if another finds its session idle. One that waits for a lock has no limit. Otherwise it is 15 s if none can ask, 30 s for a statement that runs and 60 s for a busy sender, and doubles each time.
- **A large transaction** is sent while it runs, in blocks of 256 kB, and nothing of it is delivered before
  its commit. A node asks for whole commits instead, for a minute or until the open transactions and any table's copy have ended, if they
  have about 4 million subtransactions, if one was open during another's migration, or made one without the physical log, if its commit time may be a replication origin's, or if PostgreSQL's sender fails on one. Each switch opens the stream again,
  and reads the open transactions again. [Huge ones](../docs/operations/cluster.md#huge-transactions) wait on the node's disk.
- **Savepoints or a receipt in a large transaction** cost a query or two at its commit, because PostgreSQL can omit a savepoint's rollback from
  the stream. A node switches to whole commits unless it can rule that out.
- **Synchronous standbys** are respected. A commit is delivered only once queries on the primary see it. A node never counts as a
  standby, even under `synchronous_standby_names = '*'`: it then confirms a position only after every commit before it has been acknowledged.
