# On the stand-in, a statement that met another transaction gave a wrong answer

**Found by** a fixer (a model) that ran the same statements on the stand-in and on PostgreSQL 18.

| How it showed | Cause | Fix |
|---|---|---|
| `UPDATE … SET n = total(id)` stored 6 where PostgreSQL stores 11, after it had waited for the row. So did an upsert. | A volatile function read the statement's snapshot. | If a row that it locks was held by a commit after that snapshot, such a statement runs again, with its locks. |
| An update changed no row, or one row wrongly, after two rows had swapped their keys while it waited. | The row that had the key was taken for the same row. | The statement runs again if the key was given up meanwhile. |
| `SKIP LOCKED` left out rows that others held `FOR SHARE` or `FOR KEY SHARE`. | Both were exclusive. | `FOR SHARE` shares the row's lock, and `FOR KEY SHARE` those of its keys. |
| Beside an uncommitted `RESTART`, an insert got an old value and `setval` was lost. | Sequences had no lock. | Who advances or sets one shares a lock that `ALTER SEQUENCE` takes exclusively. |

**What was not done.** Letting each scan of a volatile function read the newest commit would let one query of its body see two states.

**Cost.** A statement that runs again skips the sequence values that it had taken. `FOR UPDATE` and `nextval` each take one more lock.
Two holders of `FOR SHARE` that both update the row now deadlock, as in PostgreSQL.

**Test.** `waits.sql` and `migrations.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL.
