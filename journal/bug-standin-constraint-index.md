# The stand-in drops a unique constraint's index

**How it shows.** `DROP INDEX` on the index of a `UNIQUE` constraint drops both. PostgreSQL gives `2BP01`. An index that a foreign key needs is refused on both.

**Cause.** The catalog holds a unique constraint as a unique index, and nothing tells the two apart.

**Still open.** The fix is a mark on `catalog.Index`, set in `addKey` and read in `dropIndex`. It was not tried. Constraints from earlier releases would lack the mark.

**Test.** `TestAUniqueConstraintsIndexCannotBeDropped` in `internal/lab/primary`, which is expected to fail.
