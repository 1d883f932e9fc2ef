# Tables larger than memory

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

## Wrong guesses

- An installed version was to begin where its eviction ended. But `farAfter` tells a reused version by its later beginning, so it must begin at 0.
- Each read was to pin the horizon. Reads that overlap would then hold it for ever. They pin where it would be without them.
- Saves fitted rows to their own catalog. A reader at an earlier position cannot use those, so a partial table's rows go to disk as they are stored, and a pass takes dropped columns out later.
