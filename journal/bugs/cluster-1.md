# A row of over 8 MiB made the stand-in's log unreadable

**How it showed.** After a confirmed insert of 9 MiB, no later commit reached a node, and the stand-in never started again.

**Cause.** The log hands over such a record in `Record.Large`, and the stand-in read only `Record.Data`.

**Fix.** `transactionReader.next` reads both. Directories with such a row open again.

**Cost.** None.

**Test.** `TestALargeRowIsStreamedAndRecovered` in `internal/lab/primary/storage`, and `TestReleasedDirectoriesOpenWhole`, on directories that both releases wrote.
