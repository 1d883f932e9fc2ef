# A test of migrations raced the reader's look

**Found by** CI, which it failed. A model then saw it fail 10 of 36 runs under load.

**How it showed.** `TestAddingOneColumnAndDroppingAnotherCopiesOnlyIfNamesCannotTellThemApart` saw a copy after `DROP`, `ADD`, `DROP`.

**Cause.** Its helper `unseen` holds a lock so that looks fail during the migration, and let go 150 ms after it. A slow look, with a snapshot from amid the migration, outlasted the lock.
The reader then saw two changes where the test assumes one. The copy was needless, and no wrong answer.

**Fix.** The lock is kept until no transaction is left that began before the migration ended. The cases and what they expect are the same.
