# A dropped column's values stayed on the nodes' disks

**Found by** a tester of operations (a model).

**How it showed.** After `DROP COLUMN`, the values were in each checkpoint and log until the daily erasure. The manual promises twice `--history`.

**Cause.** The store noted a removal only for a column that was no longer held, and not for one that was dropped.

**Fix.** Both count. A column that is blank from its start does not.

**Cost.** Dropping a column now has the checkpoint written again, at most once for each history's length.

**Test.** `TestTheRemovalOfAColumnIsNotedOnce`.
