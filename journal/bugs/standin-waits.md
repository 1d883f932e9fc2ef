# On the stand-in, a statement that met another transaction gave a wrong answer

**Found by** a fixer (a model) that ran the same statements on the stand-in and on PostgreSQL 18, and a tester (a model) for the deadlock.

| How it showed | Cause | Fix |
|---|---|---|
| An update changed no row, or one row wrongly, after two rows had swapped their keys while it waited. | The row that had the key was taken for the same row. | If the key was given up meanwhile, the statement takes its other locks and runs again. |
| Beside an uncommitted `RESTART`, an insert got an old value and `setval` was lost. | Sequences had no lock. | Who advances or sets one shares a lock that `ALTER SEQUENCE` takes exclusively. |
| A transaction that added a child and updated its parent got `40P01` beside a delete of that parent. | The delete held the row while it waited for the key. | It holds neither while it waits. |

**What failed.** Testers (models) broke the first fixes. Any lock on a key, with any delete in its table, counted as giving the key up, so a bulk update ran again until its timeout.
Deletes are now recorded by key. `ALTER SEQUENCE` held the schema while it waited for the sequence, which made deadlocks.
The fixes for [volatile functions](standin-reruns.md) and [shared row locks](standin-shared-locks.md) were undone then.

**Cost.** A statement that runs again skips the sequence values that it had taken, and gets `40001` once nine attempts, after the first two, have met replaced rows. The record of deletes takes 512 KiB.
A delete and `ALTER SEQUENCE` give way to others only twice, so as not to starve, and can still deadlock after that. `nextval` takes one more lock, and a delete asks for its locks twice.

**The lock of the wrong row.** A statement that ran again kept the lock of the row that took its key. So two that waited for one swap could deadlock, where PostgreSQL updates both rows. A tester (a model) of the fixes found it.
Now the first two attempts give back all that they locked for that row, and end there: one that went on under a `LIMIT` would lock rows that the next does not choose. Later attempts keep the locks, so as not to starve.
An upsert gives them back whenever the row has lost a key. Giving back the whole statement's locks would be simpler, but a bulk update would lose its progress. The cost is up to two more attempts.

**Test.** `waits.sql`, `row-locks.sql` and `migrations.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL. `TestAStatementThatRunsAgainHoldsOnlyItsOwnRows`, `TestALockedKeyAndAnotherRowsDeleteMakeNoStatementRunAgain` and
`TestAStatementWhoseRowsKeepBeingReplacedEnds`.
