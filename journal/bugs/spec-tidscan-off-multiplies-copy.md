# With `enable_tidscan` off, a copy read its table once for each range

**Found by** a tester who read PostgreSQL's documentation and source. A table of 390 MiB was read 31 times.

**Cause.** A copy in ranges turns sequential scans off, and left `enable_tidscan` as the database has it. The planner then had only a sequential scan to choose.

**Fix.** Every session of a node turns it on, which also covers the comparison of generated columns.

**Test.** `TestRangesOfPagesAreReadAsSuchWhateverTheDatabaseSets`.
