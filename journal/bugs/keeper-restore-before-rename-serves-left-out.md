# A restore served a column that both the dump and the present options left out

**Found by** a tester of operations (a model).

**How it showed.** A left-out column was renamed, and the list was changed to the new name. A restore then took the migration back, and the old name was served.

**Cause.** The later record wins, and knew only the later name.

**Fix.** Both the dump's note and that record have the OID and number from before the restore. Where those agree, the dump's name counts under the later pattern.

**Weighed.** Passing all former names on to the new pattern. A new column under the old name could then never be served, though that is a usual reason for the rename.

**What remains** is [listed](known-32.md). A restore that makes the database anew takes the later record with it, and the nodes' copy has no OIDs.

**Test.** `TestARestoreRevealsNothingThatIsNowListedUnderAnotherName`.
