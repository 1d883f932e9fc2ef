# On the stand-in, a statement that met another transaction gave a wrong answer

**Found by** a fixer (a model) that ran the same statements on the stand-in and on PostgreSQL 18.

| How it showed | Cause | Fix |
|---|---|---|
| `UPDATE … SET n = total(id)` stored 6 where PostgreSQL stores 11, after it had waited for the row. So did an upsert. | A volatile function read the statement's snapshot. | If a row that it locks was held by a commit after that snapshot, and the function's tables have changed, such a statement runs again, with its locks. |
| An update changed no row, or one row wrongly, after two rows had swapped their keys while it waited. | The row that had the key was taken for the same row. | The statement runs again if the key was given up meanwhile. |
| `SKIP LOCKED` left out rows that others held `FOR SHARE` or `FOR KEY SHARE`. | Both were exclusive. | `FOR SHARE` shares the row's lock, and `FOR KEY SHARE` those of its keys. |
| It also left out a shared row after its update had been rolled back to a savepoint. | An upgraded lock stayed exclusive. | The rollback takes back the upgrade. |
| Beside an uncommitted `RESTART`, an insert got an old value and `setval` was lost. | Sequences had no lock. | Who advances or sets one shares a lock that `ALTER SEQUENCE` takes exclusively. |

**What failed.** A tester (a model) broke the first fix in several ways, each fixed since. A bulk update ran again until its timeout, although its function's table had not changed, and
then kept its stale rows. Running again also hid a lock timeout, and did not follow the commit of a shared lock's holder. `FOR KEY SHARE` missed an update that followed `FOR UPDATE`. A delete held its row while it waited for a shared key, and `ALTER SEQUENCE` the schema
while it waited for the sequence, which made deadlocks.

**What was not done.** Letting each scan of a volatile function read the newest commit would let one query of its body see two states.

**Cost.** A statement that runs again skips the sequence values that it had taken. It runs again [at most twice](bug-standin-reruns.md). A delete gives way to those who share its key only twice, so as not to starve.
`FOR UPDATE` and `nextval` each take one more lock, and a delete asks for its locks twice.
Two holders of `FOR SHARE` that both update the row now deadlock, as in PostgreSQL.

**Test.** `waits.sql` and `migrations.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL.
