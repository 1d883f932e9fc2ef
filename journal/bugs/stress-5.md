# Each migration kept a copy of the whole catalog

**Showed.** With 1,000 tables, each `ALTER POLICY` cost every node 8 to 12 MiB for `--history`. A node that planned a query after each kept much of that long after.

**Cause.** Each catalog was decoded afresh, and the store made a new view of every table. Each entry in the cache of plans kept its whole catalog.

**Fix.** A node's store replaces a new catalog by an equal one that shares each unchanged table, function, role and so on with the last, and keeps the views of those tables. The cache holds plans only for the 8 catalogs that were last used, as [stress-9](stress-9.md) describes.

**Cost.** One comparison of the two catalogs for each migration. The log on disk still has the whole document each time. A replay across more than 8 migrations plans again at each.

**Test.** `TestAMigrationKeepsNoCopyOfWhatItLeftAlone`, `TestTheCacheOfPlansLetsOldCatalogsGo`.
