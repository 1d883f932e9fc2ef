# A renamed left-out column is held again after a first copy

**Found by** a reader of the guide, which admitted it.

**Cause.** A first copy starts without the catalog that knew the column's earlier name.

**Fix.** It asks the database, where [the record now has columns too](admin-detached-partition-shows-left-out-column.md).

**Test.** `TestNoRenameDetachOrRestoreBringsBackWhatIsLeftOut`.
