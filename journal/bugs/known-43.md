# One large transaction, or a first grant, ended every node

**Found** by a reading of the journal, and shown by a tester: 1.1 GiB of rows killed a node of 1 GiB either way.

**Cause.** A row had to come into memory to be changed. Tables without a key never left it. A later copy queued its rows in memory, and the engine's log did not count its commits.

**Fix.** A commit that would bring in too much [rewrites its tables on the disk](#rewrites). A later copy's rows wait in a spool, and are applied as [any load](disk-batched-load-passes-memory.md) is.

**Cost.** A rewrite takes the whole table's time and disk. The checkpoint's format is 4. The tester's runs peaked at 177 and 422 MiB.

**Test.** `TestAHugeCommitBringsNoRowIntoMemory`, `TestRewritesAgainstModel`, `TestARewriteThroughPowerCuts`, `TestATableWithoutAKeyLeavesMemoryOnceItOutgrowsIt`, `TestTheRowsThatACopyIsAheadByWaitOnDisk`.

## Rewrites

The ops are filed in the image by key, and one scan merges them with the old rows under new numbers. As after a `TRUNCATE`, the old table stays for its readers, and a failure
changes nothing. A table without a key gets a hidden serial in each row. This is earlier work that had not landed. It now also judges small entries, which can name many large rows, and counts defaults.

Saving between slices would put half a transaction in the image. A layer of changes would burden every read.

**What failed.** The first port took every read of a table without a key for a read of one row, which the model tests caught. Other seeds showed that a table's estimated size can fall below zero.

## Clashes, and the writes during a later copy

**Cause.** A table whose keys clash, and the backlog of a table that is copied again, could not be partial. A rewrite that met a clash gave up, and applied the whole commit again in memory.
A first copy of a large table with a clash failed at every try.

**Fix.** Both can now be partial, and the second try in memory is gone.

- A large table's first clash rewrites it on the disk. Pending ops name rows by their bytes, so only the merge is repeated. Later inserts and deletes count their key's cold rows.
- A first copy files the rows whose keys may clash apart, by their bytes, and adds them once it knows whether any do.
- The writer reads the backlog under its own lock, and covers what it has read. Without the cover, each replay would pass all rows that earlier ones had deleted.

**Cost.** A first copy writes a large table's rows twice as often if its key is `numeric`, `citext` or the like, and a rewrite reads them once more. Neither was timed.
A large table keeps the longer keys after its last clash, until its next rewrite.

**Wrong guess.** Rewriting the table first and then applying the commit to it looked simpler. But a new table is taken to be saved as of its commit, so those changes would never have reached the disk.

**Test.** `TestTheFirstClashInALargeTableLeavesItOnDisk`, `TestAClashBringsNoOtherRowIntoMemory`, `TestClashesOnDiskAgreeWithThoseInMemory`, `TestALargeCopyLosesNoRowToAnEqualKey`, `TestTheWritesToATableThatIsCopiedAgainWaitOnDisk`.
