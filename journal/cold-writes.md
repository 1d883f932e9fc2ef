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
  The next step is to ask `cachestat`, and send only the misses past the cache.

## Not built

Old rows from `REPLICA IDENTITY FULL` need a flag in each op, and would double the log of tables that fit in memory unless the reader knew which do. The staging after fetches and the packed rows of
[an earlier attempt](cold-rows-under-load.md) are not in either. Deletes and changes of indexed columns gain only the reading ahead, and were not timed.
