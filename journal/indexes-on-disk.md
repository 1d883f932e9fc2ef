# Building an index on the disk

Topic: Tables and windows

## Problem

One goroutine scanned the table and wrote overlapping runs into the index's own section, which Pebble then merged on one core: 76 s and 221 CPU seconds for 40 million rows.
The result was dropped after an idle hour. [`archive`](archive.md) then showed that a query which waits for such an index slows everyone.

## Options

| option | outcome |
|---|---|
| The same runs from several goroutines | Pebble's merges were already most of the cost. Not built. |
| Merge all runs through one cursor each | 100 million rows make 550 runs, and a billion 5,500, each with its blocks in memory. Not built. |
| **Read one range of keys from every run, and sort it again** | Chosen. Ranges are independent, memory is that of one run, and each entry is written twice. |
| Keep the deletes of saves in memory until the end | It has no bound. Not built. |
| **Make the index a [fork](patching-tables.md) of what the build writes** | Chosen. A save's delete then hides an entry that comes later, and the format is the same. |

Reads of runs grow with the square of the table. So a small node uses fewer cores, to keep its runs long.
Marks that choose the ranges keep only 256 bytes of a key. A range that proves too large is halved as it is read.

## Measured

Tallyhouse's `jobs` with 98.7 million rows, and a node of 4 GiB on four cores. Each is one run, and the earlier build was not run at this size.

| | took | entries a second |
|---|--:|--:|
| Two indexes in one pass, idle, from the page cache | 105 s | 1.9 million |
| One, with the page cache emptied, and with PostgreSQL, 3,000 transactions a second and 3,000 users signing in on the same cores | 381 s | 260,000 |

The runs took 4 GB more of the disk for the two. In the second run the hands were mostly found waiting after a yield, which then came every 64 KiB. It now comes every 2 ms, which was not timed.
The second round waited for the disk, one read at a time for each hand. Its 550 runs were also more files than the node could keep open.

## Ahead of a listed query

A plan has no arguments, so nothing says how selective a column is. An index is therefore built ahead only if none follows any column that an argument or a claim fixes.
So `tenant = $1 AND customer = $2` gets none beside an index on `tenant`, until a read proves slow. Only a query's first plan counts, and no expression.
