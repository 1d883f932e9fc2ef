# Each migration kept a copy of the whole catalog

**Showed.** With 1,000 tables, each `ALTER POLICY` cost every node 8 to 12 MiB for `--history`.

**Cause.** Each catalog was decoded afresh, and the store made a new view of every table.

**Fix.** A node's store replaces a new catalog by an equal one that shares each unchanged table, function, role and so on with the last, and keeps the views of those tables.

**Cost.** One comparison of the two catalogs for each migration. The log on disk still has the whole document each time.

**Test.** `TestAMigrationKeepsNoCopyOfWhatItLeftAlone`.
