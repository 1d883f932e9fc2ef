# Plans relied on a unique index at commits before it was made

**How it showed.** A policy with `ORDER BY id DESC LIMIT 1` lost its limit, and sent a former organisation's rows, when a node read the making of a unique index in one span with earlier commits. A deferrable index with a duplicate gave wrong sums.

**Cause.** `single` took any unique index as proof of one row, and dropped limits, identities and joins for it. Nothing checks an index, or places it at its commit.

**Fix.** `single` trusts only the table's key, which the store checks. Choices that bear only on cost still guess from indexes, through `seemsSingle`. So does the limit that only spares an `EXISTS` work: without that, one cost test read 1.3 times its bound.

**Cost.** A join on another unique column keeps a limit and an identity that it did not need.

**Test.** `TestNoResultDependsOnAUniqueIndex` plans generated queries with a catalog that calls every column unique. The case `postgres-deferrable-unique`.
