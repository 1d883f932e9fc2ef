# On the stand-in, a volatile function misses a commit that its statement waited for

**Found by** a fixer (a model) that ran the same statements on the stand-in and on PostgreSQL 18.

**How it shows.** `UPDATE orders SET n = total(id)` waits for a transaction that added an item and updated the order. It then stores a total without that item,
where PostgreSQL calls the function again on a new snapshot. Upserts, conditions and policies do the same. A `SELECT … FOR UPDATE` of the row, sent first, avoids it.

**Cause.** A volatile function reads its statement's snapshot.

**What was tried.** The statement ran again if a commit had held one of its rows and the function's tables had changed. Testers (models) broke three versions of that:

- Without a bound, an update of 100,000 rows ran until its timeout beside 8 writers, since each attempt met new rows.
- With a bound, a job queue got `40001` under `READ COMMITTED` for 10 of 756 picks, where PostgreSQL gave none.
- A second attempt repeated `set_config`, and kept the lock on a row that it no longer chose.

Those hit more ordinary programs than the bug does, so the fix was undone. Letting each scan of the function read the newest commit would let one query of its body see two states.

**Test.** `TestAVolatileFunctionSeesTheCommitThatOvertookItsStatement` is expected to fail.
