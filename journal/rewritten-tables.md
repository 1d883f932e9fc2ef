# Rows that change without being logged

Topic: Following PostgreSQL

All figures are from PostgreSQL 18 over loopback, on a 32-core virtual machine that was busy with
other work. The table has a million rows of six columns.

The trigger that this page describes is gone. [Publishing](publishing.md) says what became of the copy, and [a first copy](first-copy.md) how it resumes.

## Problem

`ALTER COLUMN … TYPE`, a volatile default, `CREATE TABLE AS`, `SET LOGGED` and a renamed enum label
change what a table reads as, and the log carries no row for it. A new or dropped key changes how
later log records find their rows. `internal/follow/source/testdata` has a step for each.

## Options

| option | the migration | other tables | subscribers of the table |
|---|---|---|---|
| copy everything again, as a new history | 0.6 s | stop for the whole copy: 5 to 6 s for 8 million rows | everyone is reset |
| copy the table with a temporary slot, and relay that | 0.6 s | not held up | stale, then reset |
| the trigger inserts the rows into a published table like it | 1.2 to 1.4 s | held up 9.3 s | one exact step |
| **the trigger inserts batches of COPY text into one published table** | 2.4 to 2.7 s | held up 1.1 to 1.2 s | one exact step |

"Held up" is the time from the commit until the entry is decoded. Applying it comes on top.

The second option was not built. It needs a second kind of thing to relay and to keep in
checkpoints, a state in which a table is known to be wrong, and a way for a reader that takes over
to finish a copy half done. In the last two, the change is an ordinary entry: atomic with the
migration, the same for every reader, and nothing outside the source knows about it.

## Wrong guess

I built the third option first, because it needs no decoding of its own, and expected about 2 s.
Decoding is not what costs: PostgreSQL produces the messages for 40,000 rows in 54 ms when they
go to a SQL function, and took 300 ms to send them, one write each. Batches remove the writes. They
move some work into the migration, which formats the text.

## Choice and its limit

Batches. They do hold up other tables, by about a second for each million rows, so they are now used
only up to 4 MiB, which is about the size of a bulk commit of 40,000 rows. Below that, one exact step
is better than a reset. [Larger tables](#large-tables) are copied afterwards.

## Knowing when

Listing the commands that change rows would miss some. The trigger instead keeps facts about each
table (the key, each column's representation, the labels and fields of its types) and sends the
rows when a fact has a new value, or when `table_rewrite` fired. A new column, a new label, a longer
`varchar` and `varchar` to `text` send nothing.

Partitions need none of this. Each is a table of its own, and the parent is planned as their union,
so `ATTACH` and `DETACH` only change the catalog. Publishing through the root would have meant
sending the whole parent again for each of them, and for each `TRUNCATE` of a partition.

## Large tables

The trigger only marks the table in the catalog. The problem is then to get rows from a table that is
being written, and to line them up with its changes in the log, in a way that every reader builds alike.

| option | why not |
|---|---|
| A temporary slot's snapshot, relayed as parts beside the log | A second thing to relay, fetch and keep in checkpoints. The slot waits for every open transaction on the server, and takes a replication connection. |
| Chunks by key through the log, each under a `SHARE` lock, into a store that tolerates missing rows | Each chunk queues all writers behind the slowest open one. An update that moves a key into the copied range, with an unchanged TOAST value, leaves a row that no chunk will send. A table without a key has no ranges. |
| The same with no lock: a chunk's row counts only if its key has not changed since the mark | It needs tombstones in checkpoints, and has the same two holes. With duplicate rows and no key, a delete does not say whether it took a copy that was already sent. |
| The reader keeps the table's changes in memory, and sends them after the rows | The last changes can only be handed over under a lock, or another reader could not build the last entry. |
| **One snapshot, sent through the log in small commits. Changes wait in a backlog, and are replayed by transaction ID.** | Chosen. A new reader starts the copy again, and does not carry on. |

None of the first four was built. Chunks by key would let a new reader carry on, and I expected to
build them. But both need a query, and planning a query runs the functions in the table's index
expressions, as a superuser or as the engine. That was one of the cases that copied every table. Only
`COPY` of a whole table plans nothing.

With one snapshot, keys, TOAST values and duplicates need no thought: the replayed changes are exactly
those that the snapshot lacks, in order, and the store checks them as strictly as any others. Three
things keep it small.

- **The backlog is an ordinary table** that exists only in the nodes' catalog. The decoder turns a
  change into an insert there. Relays, checkpoints and new nodes needed no change.
- **Transaction IDs line up the snapshot with the log.** `pg_current_snapshot()` says which deferred
  changes the rows already have, so there is no lock, no slot and no wait for open transactions.
- **Being parked is a function of the catalog.** So a resume needs no new request, and the node that
  takes it knows from the position alone which results the client holds as stale.

### What nearly went wrong

These were found on paper or are pinned by tests in `internal/follow/source/recopy_test.go`.

- Holding the snapshot while sending at a gentle pace would hold `ACCESS SHARE` for seconds. The next
  statement of the same migration would wait for it, and the application behind that. So the table is
  read at full speed into memory, and the read gives way. I first wanted the read to grow more
  stubborn each time, to be sure of an end. A migration of twenty statements would then have taught it
  to block the application, so it always gives way, and the table stays stale instead.
- PostgreSQL logs a commit before queries see it. A replay step could take such a change from the
  backlog, and a second attempt's snapshot might still not see it. So a step takes only changes that a
  snapshot of its own time saw. For the same reason an attempt fences off the last one before it takes its snapshot.
- The trigger still takes a `SHARE` lock. A renamed label locks no table, and an open writer's rows
  would reach the backlog with the old label.
- A first copy cannot join a copy halfway, because it lacks the backlog. Clearing the marks for it is
  safe only together with a request to copy everything: a deposed reader that did it late would
  otherwise turn its successor's half of a table into a whole one.

### Figures

From `TestRewriteOfALargeTable`, with a million rows, a primary key and one more index, and 3 nodes.
The machine's load was 10 to 40. "In the trigger" is `-rewrite-inline`. Ranges are of three runs.

| | the migration | another table's worst delay | its p99 during the copy | until the result |
|---|---|---|---|---|
| in the trigger, whole commits (one run) | 3.3 s | 2.9 s | | 2.9 s |
| copied, whole commits | 1.1 to 1.4 s | 1.2 to 1.5 s | | 7.0 to 8.0 s |
| the same with `logical_decoding_work_mem` at 1 GB | 0.9 to 1.1 s | 0.28 to 0.37 s | | 5.5 to 5.9 s |
| in the trigger, large transactions sent early | 2.0 to 3.1 s | 0.8 to 1.4 s | | 0.8 to 1.3 s |
| copied, sent early, paced by the stream | 1.0 to 1.1 s | 0.22 to 0.26 s | 30 to 74 ms | 4.0 to 4.7 s |
| paced by the reader's tables, resting as long as a step took | 1.1 to 1.3 s | 0.17 to 0.25 s | 7 to 13 ms | 12.5 to 14.3 s |
| **resting half as long** | 1.0 to 1.2 s | 0.21 to 0.25 s | 5 to 9 ms | 8.3 to 9.1 s |

With 4 million rows, in one run each, the trigger's way took 10.2 s and held up the other table for
16.8 s. The copy's migration took 3.8 s, held it up for 0.77 s, and the reset came after 40 s.

I made two wrong guesses.

- I took our own rows for the whole hold-up. Without them, 1.2 s was left. A rewrite logs every row, and
  PostgreSQL's sender collects them, spills them to disk, and reads them back at the commit only to
  skip them. More memory cut that to a quarter. Sending large transactions early did as well with none, so
  the setting was dropped. A replication origin would skip the rows sooner, but a failed migration
  would leave it set, and that session's later commits would be lost.
- I paced the steps by their way back through the stream. Applying one costs more, and more as the second
  index grows, so commits queued in front of the store and the delay rose throughout the copy.

## A quicker copy

Each step of 1,024 rows made a round trip through the database before the next began, and none began until the table had been read.
The same test, on 16 quiet cores, in one run each unless a range is given:

| | until the result | another table's p99 during the copy |
|---|---|---|
| before | 9.1 s | 6 ms |
| sending while reading | 8.7 s | 6 ms |
| and 4,096 rows a step | 6.1 s | 12 ms |
| and two steps under way | 2.9 s | 33 ms |
| or three | 2.3 s | 111 ms |
| or three of 2,048 rows | 3.2 s | 46 ms |
| **two of 4,096, with the second index built afterwards** | 2.0 s, twice | 15 to 17 ms |
| the same with three | 1.4 s | 31 ms |

The last two are from a later build, with another store and scheduler. Their result needs only the key, so it leaves out the index's build.

I expected the overlap with the read to matter, and it hardly did. Once steps overlapped, the limit was the writer's random inserts into the second index, and other commits queued behind those.
Three steps are quicker still, but keep the writer so busy that others miss their 20 ms, and a slower node would fall behind.

## The steps of a copy, and its cost

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

The reader marks the table, and copies it while the others go on:

1. It waits for the open transactions that have written the table, because the log may lack their changes. New ones do not wait for it.
2. It reads the table with `COPY` at one snapshot, and keeps the rows on disk past 16 MiB. If DDL or `TRUNCATE` wants the table,
   the read gives way within about 50 ms and starts again.
3. Meanwhile it adds the rows to the nodes' log. Tables of up to 256 KiB go many to a commit. Larger ones go one at a time beside those, the smallest first, up to 4,096 rows to
   a commit, with two commits under way. Nodes build the table's indexes afterwards.
4. The table's changes since the snapshot, which nodes have kept meanwhile, are applied, and the mark is cleared.

From 256 MiB, a table with a key is read in up to 1,024 ranges, each at its own snapshot. One more scan then fetches the rows that have changed meanwhile. After a change of reader or a lock,
such a copy carries on from its last range, and a much smaller table may go between two ranges. That takes queries, so a table goes whole if its indexes or statistics could run a function of a role that lacks the rights of the setup's login.

If such a role owns the table, a read in ranges or of generated columns holds `SHARE UPDATE EXCLUSIVE`, so that no index or statistics can come meanwhile. No writer waits for that lock, and the read always gives way to DDL, `VACUUM` and `ANALYZE`, and starts again.
It has autovacuum cancelled, and waits for your own `VACUUM` or one against wraparound.

`fanlight_tables_copying` counts the marked tables, and `fanlight status` and the dashboard show the time left, without the indexes' build. A copy starts again after a second
rewrite or a `TRUNCATE`. One that goes whole also does after a change of reader, and once if the node switches to whole commits. So a table stays stale while those, or exclusive locks during step 2, keep coming sooner than it can be copied.
`fanlight status` names it after three new starts. After ten, once the lost copies have run for two minutes in all, its queries end with `55000` until a copy is whole. Time behind a lock does not count.

`ALTER COLUMN … TYPE` on a table of a million rows, six columns and two indexes, with 200 writes a second to it and to another table:

| the migration | the other table's worst delay | its p99 during the copy | from the commit to the reset |
|---|---|---|---|
| 1.3 to 1.5 s | 0.14 to 0.18 s | 15 to 17 ms | 2.0 s |

The worst delay comes before the copy starts, while PostgreSQL's sender works through the rows that the rewrite logged.
The query reads by the key. One that needs the other index also waits for that to be built.
These are two runs of `go test ./e2e -run RewriteOfALargeTable -v -rewrite-rows 1000000`, with PostgreSQL 18 and 3 nodes on 16 cores of one virtual machine.

## Rare cases, as of 0.4.0

- If the setup's login has rights that the table's owner lacks, a copy's read may hold `SHARE UPDATE EXCLUSIVE`. It then has autovacuum cancelled, and gives way to your own `VACUUM` and `ANALYZE`.
- From 256 MiB, a table with a key is normally read in ranges, and carries on from its last one.
