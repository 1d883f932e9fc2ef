# Tables larger than memory

Topic: Tables and windows

## The problem

Every node held all tables in memory, at 4 GiB for 10 million rows, and real databases are mostly cold. [The image](image-as-checkpoint.md) had put the rows in Pebble, but nothing read them by key.

A prototype had compared the options. Merging memory and disk in every read was three to six times slower even with all rows in memory. Mapped slabs stalled other goroutines for 19 ms. Keeping all indexes in memory took 5 GB for 100 million rows. So the store stays as it is and becomes a partial copy, which knows the intervals of each index that it has whole: its covers.

## What it assumes

**A row is in memory with all its versions since the horizon, or it is in the image and unchanged since the horizon.**

| It holds because | Broken on purpose, this fails |
|---|---|
| The horizon never passes the image. | `TestPartialTablesAgainstModel` |
| An eviction removes the row's covers before any reader has its position. | the same, and `TestStress` |
| A read holds a pin from before the disk until after its install. | `TestASlowReadBringsNoOldRowBack` |
| Each key is checked again under the lock before it is covered. | `TestARowThatLeavesDuringAReadIsNotCovered` |
| A table that is gone stays on disk until its last reader has left, and is judged from its own last save. | `TestWhatIsDroppedLeavesTheDiskAfterItsLastReader` |
| A build leaves out the rows that were installed after it began. | `TestRowsThatComeFromTheDiskDuringABuildAreIndexedOnce` |
| An insert reads the disk if keys of its kind can clash. | `TestFaultsOfPartialTables` |

Other inserts trust the database, so a log that inserts a key twice is not noticed while the first row is cold.

## Choices

**Eviction is part of a commit.** The prototype ended entries at head + 1 from outside. At the end of `Apply` it is an ordinary delete, so builds and vacuum need no case for a position that does not exist yet.

**One way to read a hole.** A page from the disk is always merged with memory, by running the cursor between its rows. Installing it is a side effect that may be skipped. The prototype had a path for each.

**No snapshots of the disk.** A key that memory does not know *after* its row was read has not changed all along. So the image may even be ahead of a reader, and a slow reader never holds up a save.

**Ranges are measured in a sample,** one key in 256 by its hash, which is kept in memory. The plan was to prefer an index that starts in a cover, and else to count on disk. But then the rows that a query examines, and so its verdict, would show what others had read, and a hot read could wait. The price is that ranges of under a few hundred rows look alike.

**An index is built in steps between saves.** Saves edit it as if it were complete, and each step sorts a run of the rows as they are then. No edits are kept aside, and no save waits for a whole build.

**Pebble's overlapping files are the runs of the merge sort.** A first copy stops its merges, ingests sorted runs, and then replaces each table and index by one scan of itself. That needs no format for spilled runs.

**A peer gets the files.** Entries ran at the pace of Pebble's file writer. `DB.Checkpoint` writes to a directory that is only in memory, whose links are open files. The sender checks every block. A transfer still cannot resume.

**Whole tables have no cap of 2 GiB,** which the plan had for the sake of restarts. A database that fits should not meet the disk at all.

## Measured

Whole tables, before and after: the store's benchmarks on 10 million jobs, three times, side by side on four cores each of a busy machine.

| | Before | After |
|---|---|---|
| Read by a cached key; by any key, µs | 0.29–0.39; 2.0–2.8 | 0.28–0.37; 1.9–2.8 |
| Top 10, µs | 5.3–7.9 | 3.9–8.4 |
| A commit in a prefetched batch, µs | 5.3–7.0 | 5.5–5.8 |
| One row and both indexes, µs | 15.1–16.3 | 17.0–19.8 |
| 40,000 rows, ms | 27–31 | 26–29 |

The fourth line looked like a cost, so it ran six more times each with a fixed count: the medians were 16.6 and 16.9.

`BenchmarkLargeTable`, once: 50 million jobs with three indexes, 1,365 MiB, four cores, and its files dropped from the page cache after the transfer. Queries had more helpers for their reads then.

| | |
|---|---|
| First copy, without a database | 75 s, and 223 CPU seconds |
| Disk | 67 bytes a row |
| Transfer, without a network | 8.2 s |
| Opening, before any log | 0.33 s |
| Top 50: cold p50, p99; hot p50 | 2.9, 4.4 ms; 6 µs |
| Update of one row: cold p50, p99; hot p50 | 0.11, 0.32 ms; 3 µs |
| 40,000 scattered rows: cold; hot | 0.8 s; 41 ms |

On a node, a new index on 8 million rows took 29 s at a third of a core.

In proportion, a billion rows would take 67 GB, 25 minutes to copy, 3 minutes to transfer and 7 s to open. That is an estimate from one size.

The outside recorder of promises held through 38 faults on three nodes with `--max-tables-mib 1`, 64 clients and 100 transactions a second. It does not report reads of the disk.

### Under the whole load, it fell over

`archive` with `history`, cut to 10 million rows, ran on PostgreSQL 18 at 20,000 transactions a second, with one node of four cores and 4 GiB.

1. With 400 MiB for tables, changed rows alone filled the room. The hand raced round in vain for 0.28 core on the log's goroutine, no read could bring a row in, and each page started eight goroutines. Delays were seconds. Now laps are bounded in time, reads have an allowance of their own, and helpers are shared.
2. With the default, p50 was about 10 ms until the cache of rows had filled. The live heap then reached 3.0 GiB, the collector ran without a break, and the node never caught up. Rows that come and go take about half as much again as their estimate, and Pebble's cache is outside the heap. Now partial tables get half the room, and that cache is half the size.
3. After those changes, and with others to the engine, the 12,500 users had not all signed in after 205 s, where the second run took 57. No profile was taken.

So **no run at that load has finished,** and neither the targets for delay nor the one for memory is met: the first two runs reached 4.6 and 4.3 GiB. At 300 and 500 transactions a second the same tables passed their audits, as did all six workloads at `small` with 1 MiB.

### With profiles, at lower rates

The tables and the node were the same, but all programs shared nine to eleven cores of a busy machine. The page cache held the image. Each run was made once.

4. At a target of 20,000 a second, sign-in stood still again, at 179 users. PostgreSQL took six of the nine cores, and the node got 0.7 of one. It fell 10 s behind and refused clients. Others waited for an index, whose build got 0.1 core: it rested like a checkpoint, by the wall clock, and 250 ms between steps. The third run may have been the same. The smaller room was a wrong guess: the tables had 340 MiB. Now a build does not rest on a node of three cores or more.
5. At 12,000, with four cores for the node alone, builds got up to 0.64 core, and all signed in. But `history` caused **three** automatic indexes, one after another, where one was expected: on the customer, on the region and customer, and on the region and time. Builds and their merges took 0.7 core and made a quarter of the garbage, and the node fell seconds behind. The run was stopped. A build now uses its lists again.
6. With those indexes in place, a run finished.

| Run | Transactions a second | Length | Delay: p50; p99 | Cores | Peak memory | Wrong results |
|---|---|---|---|---|---|---|
| 6 | 12,000 | 75 s | 182 ms; 3.5 s | 3.15 | 3,908 MiB | 0 of 191,504 |
| 7, after the changes below | 8,000 | 70 s | 17 ms; 818 ms | 2.43 | 3,836 MiB | 0 of 124,871 |

`bench` counts neither, since its worker's timers were late. Run 6 also had 476 refusals. Its p50 was about 17 ms until the first large commit. Those were applied 1.6 s late, and the node had little room to catch up:

- **The collector.** The live heap in run 5 was 2.35 GiB, over half of it the store's. With 0.5 GiB of headroom and 110 MB of garbage a second, a cycle came every 7 s.
- **Rows that come and go** took 0.46 core, mostly to edit six indexes under the writer's lock. So one read now keeps 256 rows, not 1,024.
- **A tenth of the garbage** was the tree's list of tasks for more than four edits. That is now on the stack.

No change was measured by itself.

### One account

The tables and the cache are counted in `memory.Node`, and `fanlight_memory_bytes` shows each use. `SetLimit`, `OnPressure` and `TryResize` had no caller, and are deleted. They could not have saved those runs: the counted uses came to 1.4 GiB of 3.8, and an evicted row's memory returns only a minute later. A limit for all needs replaced rows, connections and the log in the count first.

## What can hold up the log

While all tables are whole, the applier never calls the image. `Save` takes the writer's lock only for work in memory, and the changelog shares no lock with Pebble, so neither its syncs nor a stall of its writes can block them. Three ties remain: the file system's own journal, the bound on the log if saves stop, and the watch for stalled calls, which does not tell the image's from the log's.

With partial tables the applier waits for cold rows. `Reclaim` reopens the database under a lock that reads need, and closing waits for merges, so that is now put off while one runs.

## Trying to break it

Reading the code found three faults. Each has a test that failed before its fix.

- **A failed read ended the query with 53000,** and amid a commit also another of that user's. Now the connection gets none of that step, and is told to resume.
- **A table that was dropped or left out stayed on the disk** until a checkpoint was due for another reason, if none of its rows had been in memory since the start.
  "It has had rows" was judged by its slabs.
- **So did one whose node restarted while it waited for its last reader.** Only the next save cleared spare numbers. Now `Tend` does.

`TestColdRowsStayRight` compares each result of nine queries with PostgreSQL's, on two nodes with 1 MiB for 18,000 rows. It mixes migrations, truncates, new keys and indexes,
streamed and rolled-back updates and TOASTed values with pauses, kills, wiped nodes and damaged files. It has found no wrong answer.
Its first version slept for up to 3 s a round, and a look showed most rows still in memory. It now waits for the memory to fall, so it runs only with `-cold-rounds`.

`TestATransferIsWholeOrNothing` had become weaker with the transfer of files: it changed only a checksum, and its bad name came with no image, which fails anyway. Both are mended.

## Not done

- Huge transactions, later copies of a table, a new key and a first clash are not within the budget. They need saves between slices, with their progress in the record.
- Tables without a key are always whole. A large table's deleted rows leave the disk only when merged.
- Each use of memory has its own bound, and nothing bounds their sum.
- Any slow read can ask for an index on the disk, even one for a rival plan or a common parent. Which reads asked for the two further indexes is not known.
- No run at full load has lasted 15 minutes, or had 100 million rows.
- One table is copied over one connection, and no time left is shown.
- Equal fetches are not shared, and the ranges of one read wait one after another.
- Merges are not paced, and took 0.23 core under that load.

## Wrong guesses

- The model tests passed at once, and three of eight planted faults survived them: under a tiny budget nothing was installed, so nothing was covered. They now force rows in and out.
- An installed version was to begin where its eviction ended. But `farAfter` tells a reused version by its later beginning, so it must begin at 0.
- Each read was to pin the horizon. Reads that overlap would then hold it for ever. They pin where it would be without them.
- Saves fitted rows to their own catalog. A reader at an earlier position cannot use those, so a partial table's rows go to disk as they are stored, and a pass takes dropped columns out later.
