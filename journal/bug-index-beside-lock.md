# An index resets a table's readers if another table is locked (open)

**Found by** a tester (a model) of the core, from a wave of resets in the promise check.

**How it shows.** One session holds an exclusive lock on `members`, and another makes an index on `jobs`, whose unchanged policy names `members`. Readers of `jobs` are stale until the lock goes, and then get the reset `schema`.
If the policy calls a `BEGIN ATOMIC` function that reads `members`, any new table does the same. No row is wrong.

**Cause.** A table is described again when its indexes change, and all functions are when a table comes or goes. PostgreSQL locks the tables that a definition names in order to print it.
A node does not wait for that, and doubts what it could not read.

**Why it is open.** No fix was built. Keeping the table's former description would keep a unique index that may have been dropped, and so give wrong rows.
A sound fix keeps only the definitions, with the names that they were bound to, and only where nothing that they use has changed. A mistake there would keep an old policy.

**Test.** `TestAnIndexBesideAnotherTablesLockDisturbsNobody` in `internal/follow/source/fence` is expected to fail.
