# A failover that loses an `ADD COLUMN` starts a new history

**Found by** a tester of failovers. A reader of another table got the reset `history`.

**Cause.** A look saw the column on the old primary before the stream had its commit. The new primary lacks it. The fence marked the table for a copy, but the store refused a table with fewer columns than it had.

**Fix.** Such a table starts afresh in the store if it is marked. Only removing the test would have kept the lost column's default for the next column in its place.

**Cost.** That table's copy.

**Test.** `TestAMarkedTableMayHaveFewerColumnsThanItHad`.
