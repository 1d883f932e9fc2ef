# A left-out column's default and bounds reached the nodes' disks

**Found by** a tester of the fixes (a model), as a lead. A test then showed it.

**How it showed.** After `ADD COLUMN pin text DEFAULT '…'`, PostgreSQL keeps the older rows' value in its catalog. Nodes logged that with the table's description, though the column or its table was left out.
So they did the bounds of partitions by such a column. No client was sent either.

**Cause.** Leaving out acted on rows, and these are the two places where a description holds rows' values.

**Fix.** `reach.Mark`, which all descriptions pass, drops both. A change of the older rows' value no longer counts for a column that is not held, or leaving one out would copy its table.

**Weighed.** Doing so for every column that nothing reads. A new view can need such a column while its table is not described again, and the value's return at the next migration would then cost a second copy.
Texts that you wrote, such as a policy or an index's condition, stay in the description whatever they name.

**Cost.** None measured. No query may read the column, so none could prune by it.

**Test.** `TestTheCatalogHasNoValueOfWhatIsLeftOut`.
