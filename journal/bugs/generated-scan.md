# A stalled node's comparison held up a migration

**How it showed.** A node was killed or paused while it [compared a generated column](generated-drift.md) of 400,000 rows. `ALTER TABLE` then waited 18 to 24 s, for the whole scan.
The first copy of 1,500 small tables with generated columns also took three times as long on PostgreSQL 18, where nothing is compared. A tester (a model) found both before a release.

**Cause.** The comparison was one statement that sent nothing, so no timeout of the server applied. The list of columns to compare was asked for whether or not nodes computed any.

**Fix.** The scan goes in slices of up to 256 blocks, sized to take about 0.1 s. The server cancels a slice after 5 s, and ends a session that does not ask for the next in 5 s.
If one block takes over 5 s, the column counts as one that cannot be compared. Nothing is asked about a table where nodes compute no column.

**Cost.** Two round trips for each slice, and no parallel workers.

**Test.** In `source`: `TestAStalledComparisonLetsAMigrationPass`, `TestAComparisonFindsOneRowInAnyBlock` and `TestNothingIsAskedAboutColumnsThatTheLogHas`.
