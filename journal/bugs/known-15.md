# An index resets a table's readers if another table is locked

**Found by** a tester (a model) of the core, from a wave of resets in the promise check.

**How it shows.** One session holds an exclusive lock on `members`, and another makes an index on `jobs`, whose unchanged policy names `members`. Readers of `jobs` are stale until the lock goes, and then get the reset `schema`.
If the policy calls a `BEGIN ATOMIC` function that reads `members`, any new table does the same. No row is wrong.

**Cause.** A table is described again when its indexes change, and all functions are when a table comes or goes. PostgreSQL locks the tables that a definition names in order to print it.
A node does not wait for that, and doubts what it could not read.

**Fix.** A look keeps the last text of a policy or a function's body that it could not print, if it would not have described that for its own sake. That is the test by which it already keeps all other descriptions.
Keeping the table's whole former description was ruled out: it would keep a unique index that may have been dropped.

**Left.** A definition still waits for the lock if its own table or anything that it mentions has changed, or if everything is described again, as after a restart or a new extension. So does a locked table's own partial index or computed column.

**Tests.** `TestAnIndexBesideAnotherTablesLockDisturbsNobody`, and `TestALockLeavesUnreadOnlyWhatMayHaveChanged` for the texts that must not be kept.
