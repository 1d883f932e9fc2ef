# A large commit patches its table

Topic: Tables and windows

## Problem

A commit too large for memory had its whole table rewritten while all later commits waited: 37 s for 2.5 million rows of 16 million, and by proportion half an hour at a billion.
The image has no versions, and both earlier readers and the checkpoint need the rows from before the commit.

## Options

| option | outcome |
|---|---|
| Write in place, and give earlier readers a snapshot of Pebble's | The checkpoint would have rows from after its position, so a crash could not replay. Not built. |
| Keep the changes above the old table, and copy the rest up in the background | Nobody waits, but each commit still writes the whole table, and a backfill in a hundred commits piles up. Not built. |
| **Keep the changes above the old table, and fold them down once it has no reader** | Chosen. Both steps cost the commit's own rows. |

The layers are inside package `image`, so the store sees a new table under new numbers, as after any rewrite. Saves, restarts, transfers and builds of indexes needed almost no change.

## What it assumes

- Saves go on writing the old table's last minute beneath the fork. So the fork first gets its own entry at every key that any version in memory has, also a gap between a delete and an insert.
- A reader looks at the upper layer first, and a fold moves all entries in one write. So a fold beside a read hides nothing.
- A fork with no entries still counts as a stray after a crash. Otherwise its number could be given out again, with its layers.
- A table without a key, one whose keys may have clashed, one with over an op for every six rows, and one with eight layers are still written whole.

## Measured

One commit updated 2.5 million neighbouring cold rows, on PostgreSQL 18 and a node with four processors. A user of another table waited 13.7 s at 16 million rows, in a node of 497 MiB.
That is one run, beside the next on the same machine, whose host withheld 45 CPU seconds.

A later run on four quiet cores gave 4.7 s, with [more files of one section](archive.md#wrong-guesses). Which of the two helped is not known.

At 40 million rows the run gave no figure: the node answered the query that follows with "not up to date". The build before did the same at 16 million. So it is **not shown** that the wait is the same at any size.
The commit was not profiled. Each index's sample is still read whole, which is one key in 256.

## Wrong guesses

- That a patch pays up to half of a table. A tester updated 150,000 of 600,000 rows of 300 bytes, with two indexes, under a `GOMEMLIMIT` of 320 MiB. Three such commits took 12.6, 21.2 and 16.8 CPU seconds as patches,
  and 8.0, 9.6 and 8.7 as 0.3.0's rewrites, in one run side by side on a busy machine. The limit of a sixth lies between that and the run above. It was not timed itself.
- That the bound on the history bounds the layers. A test without one stacked them until its reads took several times as long, hence the limit of eight.
