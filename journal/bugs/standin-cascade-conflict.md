# A cascade under REPEATABLE READ was reported as a violation

**How it showed.** On the stand-in, `pgbench` deleted parents with `ON DELETE CASCADE` while other clients added children. Its clients ended with `23503`, where PostgreSQL gives `40001` and they retry.

**Cause.** The action reads the transaction's snapshot, and so missed a newer child. The check after it reads the newest rows, and found that child.

**Fix.** A child that is left after an action, and was written since the snapshot, is a conflict.

**Cost.** None.

**Test.** The end of `TestScripts/conflicts.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18.
