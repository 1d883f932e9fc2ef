# REPLICA IDENTITY FULL was left behind, and failed updates for good

**How it showed.** A table that got its key after a load, and was then put in the application's publication with a column list, could not be updated.

**Cause.** The reader had set `FULL` while there was no key, and nothing undid it.

**Fix.** The reader sets `DEFAULT` on a published table that has a primary key, if `FULL` and another publication make its updates fail. It does not
whenever a key appears, because the application may have asked for `FULL` since, which leaves no trace.

**Cost.** Updates fail until the reader's next pass, about a quarter of a second. The guide lists that rule, and the one for virtual columns.

**Test.** `TestAFullIdentityIsUndoneOnlyWhereItBreaksUpdates`.
