# One large transaction, or a first grant, ended every node

**Found** by a reading of the journal, and shown by a tester: 1.1 GiB of rows killed a node of 1 GiB either way.

**Cause.** A row had to come into memory to be changed. Tables without a key never left it. A later copy queued its rows in memory, and the engine's log did not count its commits.

**Fix.** A commit that would bring in too much [rewrites its tables on the disk](#rewrites). A later copy's rows wait in a spool, and are applied as [any load](bug-disk-batched-load-passes-memory.md) is.

**Cost.** A rewrite takes the whole table's time and disk. The checkpoint's format is 4. The tester's runs peaked at 177 and 422 MiB.

**Test.** `TestAHugeCommitBringsNoRowIntoMemory`, `TestRewritesAgainstModel`, `TestARewriteThroughPowerCuts`, `TestATableWithoutAKeyLeavesMemoryOnceItOutgrowsIt`, `TestTheRowsThatACopyIsAheadByWaitOnDisk`.

## Rewrites

The ops are filed in the image by key, and one scan merges them with the old rows under new numbers. As after a `TRUNCATE`, the old table stays for its readers, and a failure
changes nothing. A table without a key gets a hidden serial in each row. This is earlier work that had not landed. It now also judges small entries, which can name many large rows, and counts defaults.

Saving between slices would put half a transaction in the image. A layer of changes would burden every read.

**What failed.** The first port took every read of a table without a key for a read of one row, which the model tests caught. Other seeds showed that a table's estimated size can fall below zero.

## Still open

- The first clash of keys brings a table into memory: `TestTheFirstClashInALargeTableLeavesItOnDisk`. The rewrite gives up there, since clashes are counted in memory.
- The writes that a table takes while it is copied again wait in memory.
