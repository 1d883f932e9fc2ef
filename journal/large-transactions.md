# Getting a large transaction to every node

Topic: Following PostgreSQL

## Problem

Every 20 s Tallyhouse commits an update of 40,000 rows, and all later commits wait behind it. The p99 holds only if that stall is under about 115 ms. On separate machines, with links of 150 to 260 MB/s, the reader's own tables had the commit after 180 to 250 ms. On loopback they had it after about 50. So the stall was mostly bytes on links, and each stage waited for the whole of the one before.

## Method

`fanlight bench` ran a copy of Tallyhouse with `history` 1, 100 users and the update every 2 or 3 s. Nodes had `--node-cores 4`. Temporary log lines gave each stage's time since the commit's timestamp. All figures are medians of 7 updates unless stated, over loopback, on a 32-core virtual machine that was shared with other work. **Nothing below was measured over a real link**, where the saved bytes should count for more.

| ms after the commit's timestamp; stand-in, 3 nodes, 20,000 tx/s | before | after |
|---|---|---|
| the stand-in has synced it | 4.6 | 3.1 |
| the reader has decoded it | 18.4 | 4.3 |
| the reader has packed it | 22.4 | 4.5 |
| a node has unpacked it | 32 to 35 | 5 to 6 |
| `Apply` takes | 13 to 14 | 15 to 16 |
| the engine gets it | 45 to 50 | 21 to 23 |

With 6 nodes, so two levels, at 2,000 tx/s, the last line went from 42–52 to 17–22 ms.

## What changed

**Parts.** The decoder's workers also encode and compress their chunks, and the reader offers each to its followers at once. They forward it and unpack it while the rest arrives. The batch then names its parts by their places on the connection. A part means nothing until a batch names it, so the member's logic, its simulation and the chain's hash did not change. The other way was to put fragments in the chain itself, and then every failover would have had to deal with half a transaction. The reader keeps the ops that it packed.

**Changed values only, on the stand-in.** It has the old row at hand, and `pgoutput` has a mark for an unchanged value. By arithmetic a row's message falls from about 205 to 95 bytes. Each node then completes the rows. `Apply` does that on every core when no key comes twice, and still takes about 2 ms longer.

**Blocks before the commit, on the stand-in.** It sends each 1,024 changes as the statement makes them, in protocol 2. Nothing waits for the blocks to leave, and the timestamp is taken where it was. The writing phase of the update went from 32 to 52 ms at 2,000 tx/s (different runs), because the session encodes the blocks itself. It holds its row locks for that much longer.

PostgreSQL marks only large values as unchanged.

## PostgreSQL

None of that helped PostgreSQL: the engine got the update after 255 ms, of which 245 were its sender. It sends each row's message by itself, at about 6 µs each over loopback.

[An earlier try at streaming](reading-the-log.md#sending-large-transactions-before-their-commit) gained nothing, because the sender was slower than the writer. That holds only for a table with few indexes. So `BenchmarkLargeCommit` has both kinds, with 2,000 small commits a second beside the update. These are the ranges of three runs, each with the median of 8 updates, on PostgreSQL 18 with the machine busy.

| ms from commit to entry | the update, 3 indexes | the others' p99 | the update, 1 index | the others' p99 |
|---|---|---|---|---|
| at the commit | 99 to 307 | 143 to 296 | 105 to 283 | 237 to 299 |
| at the commit, narrow window | 100 to 109 | 85 to 96 | 102 to 110 | 93 to 98 |
| streamed | 5 to 7 | 6 to 10 | 153 to 180 | 151 to 211 |
| **streamed, narrow window** | 6 to 10 | 12 to 13 | 18 to 37 | 24 to 64 |

**The narrow window.** The sender is fast only while TCP holds its data back, which explains the two groups of times that I had seen. With a receive buffer of 64 KiB, and a pause of 4 ms whenever the reader has emptied it in the middle of a large transaction, the messages queue up on the primary and leave as full packets. Buffers of 32 to 128 KiB and pauses of 2 to 8 ms gave much the same. 16 KiB stalled for 200 ms at a time. It is used only if the round trip is under 0.25 ms, since the buffer also caps what a round trip carries. **It was measured only over loopback.** Blocks of 64 kB and 256 kB were alike, and 1 MB added about 5 ms. The pause did nothing for a slower sender, and [was replaced](sender-headroom.md).

End to end, with Tallyhouse on 3 nodes at 2,000 tx/s and 1,000 users, in three alternating runs of 45 s:

| ms from commit to client | p99 | the update's last delivery |
|---|---|---|
| at the commit | 288, 297, 320 | 290, 299, 323 |
| **streamed, narrow window** | 32, 38, 40 | 35, 41, 47 |

One pair of runs at 10,000 tx/s on one node gave a p99 of 334 and 34 ms. A fourth run of the benchmark's last row had 61 ms for the update with one index.

**Being right.** Blocks are decoded on the guess that they only change rows, and their messages are kept. After a rolled-back savepoint, DDL, a truncate or any error, the guess is dropped and the messages go through the ordinary decoder at the commit. PostgreSQL streams transactions that turn out to have no published change, and would not send those at their commit. They must give no entry, or two readers would fork. `TestEntriesAreTheSameHoweverTheyAreSent` found no difference in 30 random histories on each of 15 and 18.

The sender still fails on `TestLargeTransactionsInterleave`, which rolls back DDL. I did not find the cause in PostgreSQL. The node then asks for whole commits until the slot has passed that transaction, and it did the same when open transactions passed 256 MiB, until [they could wait on disk](huge-transactions.md).

**Two faults in PostgreSQL's streaming gave wrong rows.** A review found them, on 15 and 18 alike. The random test had missed both, because it had no takeover inside a transaction and no DDL on a table that another session then wrote. The causes below are the reviewing model's recollection of `reorderbuffer.c`. It predicted each failure, and the source was not opened.

| fault | what a node did | fix |
|---|---|---|
| A subtransaction of over 4,096 changes that is sent from disk is not marked as sent, so its rollback is omitted. That takes a reader that starts inside it, or one value of 8 MB. | It applied the rows that were rolled back. | At the commit it asks `pg_xact_status` about each subtransaction whose messages it holds. |
| A block that meets a rolled-back subtransaction is cut short, and loses the snapshot that another session's DDL had queued. | It stored swapped columns or an old enum label, copied every table again, or failed on each new stream. | A rollback in a transaction that began before the last migration ends the stream. |

Both fall back to whole commits, which were right in every case. Dropping the omitted messages here would have saved a reopened stream in a rare case, for a second way to undo changes. Falling back at every savepoint would have been simpler, but a PL/pgSQL loop with an exception handler has one for each row. A new stream does not know where the last migration was, and takes its own start.

## Compression

These are for the update's whole rows, 4.05 MB, in parts of 350 rows on one core. The rows were freshly seeded, which flatters the deltas.

| layout | bytes | lay out and compress | decompress |
|---|---|---|---|
| **rows, s2** | 1,062,000 | 4.5 ms | 1.3 ms |
| rows, zstd | 741,000 | 12 ms | 3.5 ms |
| columns, s2 | 921,000 | 5.1 ms | 0.9 ms |
| deltas within columns, s2 | 357,000 | 6.7 ms | 1.2 ms |

Parts cross the relay while eight times their bytes come from PostgreSQL, so the plainest was enough. Deltas are the next step if the relay's links become the limit.

## Not built

- Writing the stand-in's log before the commit. The sync takes 3 ms here, and now overlaps the blocks that are still on the link. It may matter on a slow disk.
- Finding changed values on the reader, which would serve PostgreSQL too. It needs the reader's tables at the commit before, and would not shorten PostgreSQL's own sending.

## What went wrong

Marking unchanged values in `fanlight.control` broke the stream, since the reader keeps no older copy of that row. A test of a large transaction that also updates it found that.

## Staging

On nodes of 4 virtual cores, `Apply` took 15 to 25 ms of the stall, and two thirds of that was finding and completing the
rows. A transaction holds its rows locked, so that work can be done on each part as it arrives. With it, `Apply` took 5 to 10 ms
on the same machines, once their heaps had stopped growing.

The first design checked the guesses all together, and gave up if one had gone stale. By arithmetic about three would in every
update, from commits that were just ahead of it in the log, so each is now made again by itself.

A review then found wrong rows: when staging gave up, as for an insert among the updates, it left its changes in memory that
the ordinary path took to be zero. Our test had compared outcomes only on a fresh store.

## The commits behind it

`Apply` spends a small commit's time on cache misses that wait for each other. `Store.Prefetch` first walks the paths of a batch's commits side by side. With two nodes of each kind in one cluster at 20,000 tx/s, applying took 0.26 to 0.27 core without it and 0.20 to 0.21 with it. Each edit of an index still copies a leaf.

The reader paced its reads with `time.Sleep`. In a test with the collector always running on 4 cores, a sleep of 0.8 ms took 11 to 13 ms at the p90, and `select` took 2. So it now sleeps in the kernel, for about 0.03 core more.
