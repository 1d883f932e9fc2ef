# A new column of a table without a key had it copied

**Found** by a tester. A query that did not use the column got the reset `copy`.

**Cause.** Such rows are told apart by all their columns, so any change to those counted.

**Fix.** Only the columns that the table had are compared. A new one is the same in all older rows, and the store goes on hashing the old ones. A dropped column still takes a copy.

**Test.** `TestANewColumnOfATableWithoutAKeyNeedsNoCopy`, with rows in memory only.
