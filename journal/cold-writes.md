# Following writes to cold rows

Topic: Tables and windows

## Problem

A node followed about 13,000 updates a second of rows on its disk, on a disk that gives 130,000 reads. It fetched one small batch, waited, and applied it.
Each fetched row entered every index in memory and left it again, and the history counted it so heavily that it was cut below a minute.

## What was built

- **Reading ahead.** The applier joins the batches that wait, cuts them into pieces of 256 ops, and reads three pieces while it applies one. They share the room for fetched rows. It passes on its commits before it waits.
- **Bare rows** (`store/bare.go`). A row that only the log brought in stays out of the secondary indexes until its key there changes or a cover takes it in.
  A prototype kept an epoch for each row and index. Asking the index itself needs only one bit a row, as a hint, and lets each index take the row by itself.
  The history counts such a row three times at its own size. That figure is by reasoning: it stays for two lengths of the history, and waits for two saves and the hand.
- **A read that misses the page cache gives its processor away first,** and the kernel is told to read nothing ahead in sorted files.
- New random keys are checked on several goroutines, and a node that waits for the disk four fifths of the time says so.

## Measured

25,000 updates a second for 140 s, ten to a commit, scattered over 12 million rows with two secondary indexes, on PostgreSQL 18. The node had four processors and `--max-tables-mib 200`,
and its files were dropped from the page cache four times a second. Each build ran once, on a quiet machine. No change was timed alone.

| | followed, a second | behind at the end | cores | in `ReadAt` | installing rows |
|---|--:|--:|--:|--:|--:|
| before | 13,100 | 71 s | 1.8 | 27% | 6.5% |
| now | 19,800 | 31 s | 2.4 | 36% | 3.7% |

**That misses the target of 25,000.** So the run shows neither the delay nor the history at that rate.

## Wrong guesses

- That the page cache could stay. The prototype reached 27,000 with `O_DIRECT` and `io_submit`, which we left out, since a node whose image fits in the page cache would lose that.
  But the read that is not to wait takes 27% of the node's CPU. We take it that a miss starts the disk's read there, on a processor that is not given away.

## Not built

Old rows from `REPLICA IDENTITY FULL` need a flag in each op, and would double the log of tables that fit in memory unless the reader knew which do. The staging after fetches and the packed rows of
[an earlier attempt](cold-rows-under-load.md) are not in either. Deletes and changes of indexed columns gain only the reading ahead, and were not timed.

## Past the page cache

A program in C read 4,000 bytes at random from a node's files, on four cores, once each way:

| | CPU a read | reads a second |
|---|--:|--:|
| Through the page cache, asking first, on 16 threads | 24.6 µs | 69,000 |
| `cachestat` and then `O_DIRECT`, on 16 threads | 19.7 µs | 60,000 |
| `io_submit` of 4, from one thread | 12.8 µs | 28,000 |
| `io_submit` of 16 | 7.1 µs | 45,000 |

So the gain is in the batch, and not in `cachestat`, which also needs Linux 6.5. We built that: a file went past the cache once 28 of its last 32 reads had missed it, but for one read in 16.

**It was taken out again,** and is in history as "Read cold files past the page cache". In one run of [`archive`](archive.md) each, sign-in took 110 s with it and 220 without, but 40,000 cold rows
stalled others for 2.9 to 4.7 s with it and 3.1 to 5.3 without. Then the long run fell over with it. All reads pass through two threads there, which may suffer more on saturated cores
than 64 that each wait by themselves. We could not rule that out.
