# A restart dropped the automatic indexes on the disk

**Found** by a tester, before any release. After each restart, a query had its index built again. No answer was wrong.

**Cause.** A loaded index counted as last read at the checkpoint's time. A first copy's checkpoint has none, so the first commit found the index idle since 1970.
That lasted until the node's next checkpoint, which is far off on a database with few writes.

**Fix.** No index counts as idle from before the store's first commit.

**Test.** `TestAnIndexOnDiskOutlastsARestartBeforeTheFirstSave`.
