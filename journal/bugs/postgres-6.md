# A restored copy under the database's name was never followed

**How it showed.** After a restored database took over the name, nodes failed for good with "was not created in this database", and the old slot kept
log.

**Cause.** The slot was found by its name alone.

**Fix.** A slot of another database counts as gone, which starts a new history. Idle slots with the cluster's prefix are dropped in any database.

**Test.** `TestARenameLeavesNoSlotBehind`.
