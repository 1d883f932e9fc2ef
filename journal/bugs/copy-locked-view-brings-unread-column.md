# A locked view brings a new column to the disks

**Found by** a tester of the copies. One step of a migration added `users.token` and a view, and the next locked the view's table. Later tokens were in the node's files.

**Cause.** While a definition could not be printed, `keepHeld` held every column that was not yet marked, new ones too.

**Fix.** It keeps only what was held. A definition that reads more is new, and its readers are in doubt until it is printed.

**Cost.** If such a definition does need a new column, or is locked during the first copy, that column's table is copied once the lock has gone.

**Test.** `TestAViewThatCannotBePrintedBringsNoNewColumn`.
