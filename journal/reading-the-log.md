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
