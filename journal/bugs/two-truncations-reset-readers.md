# Two truncations in one look reset their table's readers

**Found** as a lead by a tester of the fixes: five resets for `schema` with no DDL but `TRUNCATE`, on PostgreSQL 15, mostly after a stalled sender or a killed reader. Its logs were not kept, so this cause is by reading, and from a test.

**Cause.** Each `TRUNCATE` updates the table's own row. Two updates could be a revocation and its undoing, on any version.

**Fix.** [The physical log](../the-trail.md) says how many bytes an update has kept, and so shows one that changed the table's file. Those count as explained.

**Left.** An update that moves the row to another page, or is the first of its page since a checkpoint, does not show that. One such is allowed for, as before.

**Test.** `TestTheLogTellsWhatCameAndWentFromWhatOnlyLooksSo`, with row security switched on and off between truncations as the twin.
