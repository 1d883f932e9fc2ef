# Decoding rows from the physical log

Topic: Following PostgreSQL

## Problem

At `slice` the p99 was 30 to 40 ms, against a target of 20. The 40,000-row update left PostgreSQL's logical sender 13 to 16 ms after its commit, and was read 4 to 5 ms
later still, because reads are [held back](sender-headroom.md) to spare that sender. Every commit around it waited as long. On many machines it was sent after 195 ms.

## Where the sender's time goes

Bare readers, each with its own slot, parsed only the commits' times. `pgbench` ran Tallyhouse at 20,000 tx/s with `history` 2, on PostgreSQL 18 with `fsync`, on a quiet machine of 32 cores.
The update came every 2 s, 20 times a run. The p99 is of the time until a commit was read, weighted as if the update came every 20 s. "Late" counts the commits of each update that took over 12 ms.
Each row ran beside today's reader, whose figures from that run follow the slash. The program is `internal/lab/bare` in 87d1e8f3, which is not in the tree.

| lever, alone | the sender's cores, user + kernel | packets a second | p99, ms | late | verdict |
|---|---|--:|--:|--:|---|
| today, in six runs | 0.29 + 0.55 | 54,000 | 16 to 24 | 4,700 to 6,200 | |
| no narrow window | 0.29 + 0.65 | 83,000 | 411 / 22 | 19,100 / 5,900 | The window stays. |
| a Unix socket | 0.29 + 0.37 | | 85 / 16 | 10,200 / 4,700 | Worse, and we did not find out why. |
| no streaming | 0.27 + 0.57 | 54,000 | 106 / 16 | 8,700 / 4,700 | |
| blocks of 64 kB; of 2 MB | 0.30 + 0.55 | 56,000 | 21; 39 / 19 | 6,900; 6,900 / 6,000 | 256 kB stays. The host withheld 22 s from this run. |
| binary values | 0.27 + 0.55 | 55,000 | 14 / 18 | 4,800 / 5,400 | It saves 0.03 core. |
| three columns a table | 0.27 + 0.57 | 56,000 | 24 / 18 | 6,700 / 5,400 | Bytes are not the cost. |
| always read 8 ms late | 0.27 + 0.26 | 4,100 | 17 / 22 | 5,600 / 5,900 | The median becomes 8 ms. **Kept for when nobody waits.** |
| two slots by table: `jobs`, and the rest | 0.25 + 0.33, and 0.22 + 0.47 | 27,000 and 52,000 | 10 and 12 / 16 and 24 | 1,400 and 1,500 / 4,900 and 6,200 | The p99s are those of `jobs` in two runs. It takes 0.45 more core. |
| two slots by key, each | 0.23 + 0.39 | 34,000 | 6.5 and 7.4 / 16 and 24 | 300 and 500, of half the commits | It takes 0.4 more core, and a row filter can fail the application's updates (P10). |
| an empty publication | 0.17 + 0.14 | 3,300 | | | The floor of any logical sender. |
| **the physical log** | **0.02 + 0.07** | 1,700 | **2.9 and 2.9** / 22 and 24 | **1 and 64** | Chosen. The reader has this stream anyway. |

A second there has 20,000 commits and about 45,000 changed rows, and costs the sender 840 ms. By the differences above, reading the log and the reorder buffer take 310 of those, which is mostly a cost for each
record. Printing and framing take 110, of which binary values would save 30. The bare calls of `send` take 120, and making packets 290. So a commit costs 42 µs, and no setting gets below 26.
On the busy machine `perf` agreed: `send` had 47%, and 11% went to `recv`, which the sender calls once for every record of the log. No function of PostgreSQL's own had 2%.
Protocol 3 and 4 change nothing in the sender's loop, so we did not time them.

We did not build two senders. Their best case is twice the physical log's p99, for a further connection, a merge as hard as this one, and 0.4 of the primary's cores.

## Design

With `wal_level = logical`, a heap record has the whole new row and the old key. The reader gets every record already, for [the witness](the-witness.md), from a sender that only copies bytes.

- A **scribe** makes of those records the very messages that pgoutput will send, byte for byte, and has the usual decoder read them. So catalogs, the fence, parts and forecasts are unchanged.
  Making values directly would save printing and parsing, but would be a second decoder, and could not be compared so cheaply.
- **It may leave any transaction out.** Each commit that it does make names the last one before it that may have an entry. The **merge** passes it only once that one has passed, from either side.
  So falling back takes no decision, as with the witness.
- **The logical stream stays whole,** and moves the slot. Of a commit that has passed, the decoder computes only a digest. A difference, a missing commit or an extra one ends the stream,
  has all tables copied, and turns transcripts off. That comes some milliseconds after the delivery, so it limits the harm of a bug, and is no proof. If the stream ends in between, [the next one compares it](bugs/transcript-not-compared.md).
- Once the scribe has left nothing out for a second, the logical stream is read 8 ms late, in full packets. The gate waits for the witness in any case.

## What it assumes

We read `decode.c`, `reorderbuffer.c`, `pgoutput.c` and `proto.c` of version 18, and ran the tests on 15 and 18.

| case | what we rely on |
|---|---|
| which rows a transaction has | Its commit record lists its subtransactions. Rows are kept by their own ID, and joined by position, so a rollback needs no undoing. |
| having seen all of it | Its ID is past the next one at the description's snapshot, and past every ID that had written by the time the description was taken up. `age()` gives the next ID without using one. |
| how a table is stored and published | One statement describes all, from the catalogs' rows alone. |
| how long that holds | Until a commit that wrote to a catalog. For `pg_class` and eight like it, only if its invalidations name a published table, which is the sender's own rule. So temporary tables and `ANALYZE` cost nothing. |
| a migration that is logged and not yet visible | A description counts only if its snapshot sees each such commit that the scribe has read. One from before the scribe's start cannot be read, so it waits until all transactions from then have ended. |
| a file that the description lacks | It is not published. Giving it to a published table is a change that ends the description. |
| a wrong layout | A row must end exactly where its last column does. |
| receipts | One without a row goes with the next entry, which is then left to the stream. |
| failover slots | The sender waits for `synchronized_standby_slots`, and a scribe would not. So it stops within a second of that being set. |

## From commit to client

`slice` on PostgreSQL 18 by [the manual's method](../docs/performance.md), for 65 s, audited, alternating with 4b17dadf. No result was wrong. All times are ms.

| | before | | | with transcripts | | |
|---|--:|--:|--:|--:|--:|--:|
| **p99** | **40** | **32** | **30** | **18** | **21** | **30** |
| p50 | 3.3 | 3.4 | 3.5 | 2.7 | 3.3 | 3.3 |
| p99.9 | 155 | 146 | 152 | 107 | 119 | 103 |
| p99 of commits when sent | 11.2 | 10.6 | 8.4 | 2.2 | 3.2 | 3.3 |
| when read | 15.8 | 14.7 | 11.8 | 2.8 | 3.9 | 4.0 |
| past the fence | 19.6 | 15.6 | 12.6 | 4.6 | 6.7 | 7.4 |
| the update, when sent | 12.7 | 16.2 | 13.8 | 1.1 | 1.2 | 1.0 |
| past the fence | 18.6 | 23.0 | 20.2 | 3.3 | 3.3 | 3.2 |
| its last delivery | 181 | 179 | 175 | 134 | 144 | 133 |
| the node's cores | 2.30 | 2.33 | 2.39 | 2.32 | 2.50 | 2.48 |
| its memory, GiB | 4.5 | 4.3 | 4.4 | 4.7 | 4.8 | 4.8 |
| CPU-seconds that the host withheld | 1 | 2 | 4 | 1 | 21 | 20 |

The last two runs are over the 10 withheld seconds that we trust.
These were before the second wrong guess below was mended, and we have no quiet run of that alone.

## Wrong guesses

- That PostgreSQL 18 leaves out generated columns, as earlier ones do. Our publications ask for them there. The first description so took no table for plain, and transcribed only heartbeats.
- That the physical log always comes first. Without `fsync` it did for 58% of the commits, so the rest were decoded twice, and the logical stream was never held, since that waited for 8,192 wins in a row.
  Garbage was 1,540 bytes a commit against 1,270. Holding it whenever the scribe *could* have been first gave 96 to 99%, and 1,250 bytes against 1,260. Those are means of two runs on a busy machine.
- That `VACUUM FULL` of a TOAST table alone would go unnoticed. Its commit invalidates a whole catalog, so it did not. TOAST tables are now watched all the same.
- A tester found three more, of which each had all tables copied. Go prints the real 1/4096 with another last digit than PostgreSQL, which was wrong for clients too. An array of NULL boxes has semicolons.
  And, by reading only: Neon logs rows under a resource manager of its own, so a scribe would have passed heartbeats ahead of them.

Thirteen planted bugs each fail a test. Three did not at first: two needed a second table in the simulation, and one a row from before a column's default. The random histories had no difference in 40 seeds.

## What stands in the way now

- **The flush.** A commit's time is taken before its flush, and the physical sender waits for that: 1.0 ms at the median and 2.4 at p99. The bare reader has it 0.5 ms later, which is the pace of reads.
  From there to past the fence takes 0.5 ms at the median and 1.7 at p99, in the quiet run. So about 4.6 of the p99's 18 ms are before the tables, against a floor of 2.5.
- **Distance.** The physical log has 1.7 times the bytes, and it bursts when the update begins. Through [a delay line](steering-the-window.md), its p99 was 3 to 45 ms over its median, though it was sent within 2.5. We take that for the growth of TCP's congestion window, and did not confirm it.
- **Whatever is left to the logical stream** is as slow as before, and up to 8 ms slower once a second. Ranges, geometry, vectors and `tsvector` have no printer. A transaction over 16 MiB is left out, and so is one
  that is open during a migration. `CREATE TEMP VIEW` counts as one, since it writes to `pg_rewrite`: with three a second beside 3,000 tables, a tester had 2 of 200 commits transcribed.
- **A large transaction with savepoints** is decoded again at its commit, to join them. We did not time that.
- **The logical sender still takes 0.53 core,** only to be compared and to move the slot. Past about 35,000 tx/s it would fall behind for good, and a scribe waits once it leads by 65,536 commits. That rate is an estimate.

## What waits for logical decoding

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

These wait for logical decoding, and so do the commits behind them:

- A transaction of over 16 MiB, one with a row that prints as over 4 MiB, one with `TRUNCATE`, a replication origin or an extension's own log records, and one that was open during a migration.
- A row with a value that is none of a boolean, a number, text, bytes, a UUID, JSON, an enum, a date, time, timestamp or finite interval, and a domain or array of those.
- All commits, if `synchronized_standby_slots` is set, if the database is not in UTF-8, or while a transaction is open from before the reader began. So do those in the second after a migration, even a temporary view's.
