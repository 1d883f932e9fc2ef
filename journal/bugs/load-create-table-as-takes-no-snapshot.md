# On the stand-in, copying and then emptying a table lost a row

**Found by** a tester (a model) of load and concurrency.

**How it showed.** A `REPEATABLE READ` transaction ran `CREATE TABLE AS`, and then deleted the source's rows. A row that came between the two was in neither table.

**Cause.** Only statements with a plan fixed the snapshot. The copy read the newest state, and the `DELETE` a later one.

**Fix.** The default is turned round: `utility` names the statements that take no snapshot in PostgreSQL, and all others pass `enter`. That also mends a first `TRUNCATE`, `ANALYZE` or `DEALLOCATE`.
Beside it, `VACUUM` and `ANALYZE` now check their names, and `VACUUM` and `DISCARD ALL` get `25001` after `BEGIN`.

**Cost.** Under `REPEATABLE READ`, a first schema statement that waits for another migration gets `40001`, as a write does.

**Test.** `first-statements.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL 18. Ten of its answers differed before the fix.
