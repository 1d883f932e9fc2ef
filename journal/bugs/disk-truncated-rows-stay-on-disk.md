# An emptied table's rows stayed on the disk

**Found** by a tester of large tables. They were there 60 s later, with `--history 2s`.

**Cause.** A removal was noted only if the catalog changed in the same commit. A restart past it forgot it too.

**Fix.** Any commit that replaces a table notes it, and the checkpoint keeps that.

**Cost.** A table that is emptied all the time costs a checkpoint for each `--history`.

**Test.** `TestAnEmptiedTableIsPurgedAlsoAfterARestartPastIt`.
