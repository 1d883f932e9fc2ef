# On the stand-in, a volatile function missed a commit that its statement waited for

**Found by** a fixer (a model) that ran the same statements on the stand-in and on PostgreSQL 18.

**How it showed.** `UPDATE orders SET n = total(id)` waits for a transaction that added an item and updated the order. It then stores a total without that item,
where PostgreSQL calls the function again on a new snapshot. Upserts, conditions and policies do the same. A `SELECT … FOR UPDATE` of the row, sent first, avoids it.

**Cause.** A volatile function read its statement's snapshot.

**What was tried.** The statement ran again if a commit had held one of its rows and the function's tables had changed. Testers (models) broke three versions of that:

- Without a bound, an update of 100,000 rows ran until its timeout beside 8 writers, since each attempt met new rows.
- With a bound, a job queue got `40001` under `READ COMMITTED` for 10 of 756 picks, where PostgreSQL gave none.
- A second attempt repeated `set_config`, and kept the lock on a row that it no longer chose.

Those hit more ordinary programs than the bug does, so the fix was undone. Letting each scan of the function read the newest commit would let one query of its body see two states.

**Fix.** No rerun. In a statement that writes or locks, each scan within a volatile function reads a second snapshot. That moves to the newest commit after each lock
on a row or a key, when no function is running, so one call sees one state. The condition is checked again if the row was written, even with the same values.
The locks' stamps are shared among rows, and a needless second check would draw `random()` twice, so such a statement asks `written`, as a repeatable read does.

**What the prototype missed.**

- It covered only statements that write, and `SELECT total(id) … FOR UPDATE` waits too.
- It stood still after any schema change, so a commit that also made an unrelated table lost the write again. The statement now runs again then, only if it would miss its lock's last holder.
- The reader for such scans knew no system tables, which would have been empty.

A function that returns rows was read lazily, so its later rows saw a commit that the first row had waited for. Wrapping it in a limit was not enough, since its columns' subqueries
were computed above that. The script that PostgreSQL had answered showed both.

**Cost.** Such calls are no longer remembered by their arguments, and rows are written one by one. These are for 200,000 rows under a policy with a volatile function, three runs each, on three cores of a busy machine:

| | before | after |
|---|---|---|
| `INSERT` | 326 to 338 ms | 612 to 699 ms |
| `UPDATE` of all | 358 to 448 ms | 1,514 to 1,589 ms |
| `UPDATE` of one, the second time | 1.1 to 2.0 ms | 1.0 to 1.6 ms |

Tallyhouse has no such function. It was timed with this fix and those for [shared locks](standin-shared-locks.md) and [waits](standin-waits.md) together: size `slice`, `pgbench -M prepared -c 200` for 20 s,
on the same three cores as the stand-in, at a load average of 19 to 30. Alternating runs gave 18,168, 13,452 and 13,714 transactions/s before, and 14,998, 13,293 and 15,392 after.
The stand-in's processor time for each was 110, 148 and 145 µs before, and 132, 149 and 128 µs after. The noise is larger than any difference.

A few forms that are refused around `random()` are now refused around more calls. If the other transaction only locked the row, PostgreSQL keeps the value from before the wait,
and the stand-in stores the newer one, as if the statement had begun later.

**Test.** `TestAVolatileFunctionSeesTheCommitThatOvertookItsStatement`, `TestConcurrentTotalsMissNoItem`, and `waited-functions.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL 18.
