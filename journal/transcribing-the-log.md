# Decoding rows from the physical log

Topic: Following PostgreSQL

## Problem

At `slice` the p99 was 30 to 40 ms, against a target of 20. The 40,000-row update left PostgreSQL's logical sender 13 to 16 ms after its commit, and was read 4 to 5 ms
later still, because reads are [held back](sender-headroom.md) to spare that sender. Every commit around it waited as long. On many machines it was sent after 195 ms.

## Design

With `wal_level = logical`, a heap record has the whole new row and the old key. The reader gets every record already, for [the witness](the-witness.md), from a sender that only copies bytes.

- A **scribe** makes of those records the very messages that pgoutput will send, byte for byte, and has the usual decoder read them. So catalogs, the fence, parts and forecasts are unchanged.
  Making values directly would save printing and parsing, but would be a second decoder, and could not be compared so cheaply.
- **It may leave any transaction out.** Each commit that it does make names the last one before it that may have an entry. The **merge** passes it only once that one has passed, from either side.
  So falling back takes no decision, as with the witness.
- **The logical stream stays whole,** and moves the slot. Of a commit that has passed, the decoder computes only a digest. A difference, a missing commit or an extra one ends the stream,
  has all tables copied, and turns transcripts off. That comes some milliseconds after the delivery, so it limits the harm of a bug, and is no proof.
- While 8,192 commits in a row were no news, the logical stream is always read 8 ms late, in full packets.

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
