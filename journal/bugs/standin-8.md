# A sequence's restart took effect though it was rolled back

**How it showed.** Another session got 1 after 1, 2 and 3. After a checkpoint, a rollback and a kill, new rows got old IDs.

**Cause.** A restart set the shared value at once, and was undone only in memory.

**Fix.** A restart gives the sequence a new counter in the catalog, so a rollback finds the old one untouched. The values that a rolled-back transaction took go with the next commit, or with a clean stop.

**Cost.** `TRUNCATE … RESTART IDENTITY` is a schema change. The log marks a value that is not yet given by the top bit of its counter's ID.

**Test.** `TestScripts/sequences.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18, `TestARestartThatIsRolledBackIsNotCheckpointed` and `TestValuesOfRolledBackTransactionsOutlastAStop`.
