# After a wait, the stand-in stored another value or found another partner

**The fix below was taken back, and the bug is open.** It is the commit "Keep a locked row's partners and values as PostgreSQL does".
In one full run, its refusal of a wait that led to no recheck failed the last statement of `TestConcurrentTotalsMissNoItem`, which used to work.
Thirty-eight runs by itself passed. Without that refusal (`Locking.Late`), the rest may be sound. [An earlier entry](bug-standin-small-differences.md) has the first attempts.

**Found by** a review of the documents, by models. It was the listed cost of [two](bug-standin-reruns.md) [fixes](bug-standin-small-differences.md).

| showed | cause | fix |
|---|---|---|
| `LEFT JOIN … FOR UPDATE OF` joined the changed row with a new partner. PostgreSQL pads it with NULL. | The statement ran again. | Each item keeps its row. An outer join's condition is checked again, and pads its side if it fails. |
| `UPDATE … SET n = total(id)` counted the items of a transaction that had only locked the row. | The function was called after the lock. | It is called before, and again only if the row was written. So is one in a locking `SELECT`'s list. |
| Locked rows that had changed were sorted by their new keys. The script for the first fix found that. | The keys were taken with the columns. | They are those of the row as it was found. |

Two forms get `0A000`, and only once they meet another transaction. One is a lateral subquery that computes a column from one that changed: PostgreSQL computes that again, from rows that the stand-in no longer has.
The other is a locking subquery with a volatile call. Its calls must see the outer statement's writes, so they come after all its locks.

**Cost.** A volatile function is called twice for a row that was written meanwhile, as in PostgreSQL.

**Test.** `waited-joins.sql` and the end of `waited-functions.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL 18, and `TestALockingReadThatCannotFollowAnotherTransactionIsRefused`.
