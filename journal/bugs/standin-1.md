# One statement ended the stand-in for good

**How it showed.** `ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (code)` over duplicates ended the process, and so did every later start. Four other statements did the same.

**Cause.** A commit was synced before the tables had seen it, and recovery gave up at one that did not apply. The five slips: constraints proven by name, an upsert's old row not marked as changed, `PRIMARY KEY (a, a)`, and two conflicts that `REPEATABLE READ` missed.

**Fix.** The five are mended. `Storage.Commit` tries each commit first: by its keys without a lock, or else with `Store.Try`. Recovery leaves out a commit that does not apply, drops the slots and writes a checkpoint.

**Cost.** One more look-up for each changed row. On three shared cores, with the directory in memory and three runs each, an insert of 1,000,000 rows took 1.4 to 2.0 s before and 2.0 to 2.3 s after. Single-row updates from 16 clients ran at 39,000 to 45,000 a second before, and 33,000 to 44,000 after.

**Not done.** Applying a commit before it is logged would need no trial, but later commits would then wait behind a large one.

**Test.** `TestACommitThatDoesNotFitIsNotLogged` and `TestRecoverySkipsALoggedCommitThatDoesNotFit` in `internal/lab/primary/storage`, `TestARewriteConflictsWithAnOlderSnapshot`, `TestReleasedDirectoriesOpenWhole` (a directory that 5b3f869 cannot open), and `TestScripts/constraints.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18.
