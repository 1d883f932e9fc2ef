# The stand-in's log and its stream

Topic: The stand-in

## Problem

The delay that counts starts at the commit's timestamp. Between it and a node lie the sync, and the
encoding into pgoutput. A 40,000-row transaction takes 35 to 90 ms to apply to the tables, and nothing
may be streamed before it is synced.

All figures are from a shared 32-core machine that was busy.

## Stream after the sync, not after the apply

Syncing and applying are two stages. Streams read the log, so the commits behind a large one reach
the nodes while it is still being applied. The price is that a subscriber can hold a position that the
tables have not reached, so `fanlight.as_of` waits for it, and `pg_current_wal_lsn()` is the end of the synced log.

The stages alone, on ext4 with one-row commits:

| writers | commits/s | p50 | p99 |
|---|---|---|---|
| 1 | 5,094 | 0.18 ms | 0.47 ms |
| 32 | 55,712 | 0.53 ms | 1.3 ms |
| 200 | 200,454 | 0.93 ms | 2.6 ms |

## Encoding the large transaction

From its commit until the source had decoded it, under 20,000 tx/s, three transactions a run:

| option | load average | delays |
|---|---|---|
| decode and encode its records on every core, after the sync | 16 | 23, 27, 53 ms |
| | 51 | 105, 54, 68 ms |
| encode before the commit, and keep the bytes for 2 s | 36 | 10, 15, 16 ms |
| | 58 | 30, 23, 26 ms |

The first was built first, in the belief that the reader's decoding would hide the encoding. It did not: the sync was done
4 to 7 ms after the commit, and the last byte left at 31 to 92 ms, since the encoding competes with the apply for the
same cores. Encoding ahead holds the transaction's locks a little longer. It also left a simpler sender, because a
reader that is behind can be served by one core.

Putting pgoutput itself into the log was not tried. It would have added 8 MB to that sync, and recovery would have had to parse text.

## What sets the tail

For small commits the p99 of 10 ms was the disk: 4.5 ms for one sync at the p99, and 5.3 ms waiting for the one before.

A checkpoint shares that disk. Beside a 900 MB file that was synced every 8 MiB, a commit took 2.1 ms at the p90, weighted
by time. With a sync every 1 MiB it took 0.5 ms, and the file took 30% longer.

## Where a slot restarts

Encoding needs the catalog at the stream's position, which may be older than the checkpoint. Each slot
stores the catalog at its own restart position. That keeps records small and needs no history of catalogs.
