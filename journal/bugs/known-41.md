# After a wait, the stand-in stored another value or found another partner

**Found by** a review of the documents, by models. It was the listed cost of [two](standin-reruns.md) [fixes](standin-small-differences.md).

| showed | cause | fix |
|---|---|---|
| `LEFT JOIN … FOR UPDATE OF` joined the changed row with a new partner. PostgreSQL pads it with NULL. | The statement ran again. | Each item keeps its row. An outer join's condition is checked again, and pads its side if it fails. |
| `UPDATE … SET n = total(id)` counted the items of a transaction that had only locked the row. | The function was called after the lock. | It is called before, and again only if the row was written. So is one in a locking `SELECT`'s list. |
| Locked rows that had changed were sorted by their new keys. The script for the first fix found that. | The keys were taken with the columns. | They are those of the row as it was found. |

One form gets `0A000`, and only once it meets another transaction: a lateral subquery that computes a column from one that changed. PostgreSQL computes that again, from rows that the stand-in no longer has.

A locking subquery's volatile calls must see the outer statement's writes, so they come after all its locks. Each row now carries the position at which PostgreSQL would have made its calls,
and they read that. They see a later commit only if the outer statement has met it, so no call sees less than an earlier one.

**What failed.** The first fix refused such a subquery after any wait that led to no recheck, and was taken back. A commit is visible just before its locks are free, so a statement can wait
for a writer that its snapshot already has. That failed `TestConcurrentTotalsMissNoItem` once in a full run, after 38 runs by itself had passed. [An earlier entry](standin-small-differences.md) has the attempts before.

**Cost.** A volatile function is called twice for a row that was written meanwhile, as in PostgreSQL.

**Test.** `waited-joins.sql` and the end of `waited-functions.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL 18, and `TestALockingReadThatCannotFollowAnotherTransactionIsRefused`.

**Open.** A tester (a model) compared random waits with PostgreSQL 18. After [its find](refix-standin-locked-join-with-view-refused.md) was fixed, 38 of 3,098 locking joins gave other rows, and 10 were refused.

- PostgreSQL makes a join of an `EXISTS`, and keeps its partner. The stand-in asks again, as a statement that began after the commit would. A refusal would fail everyday updates under load. `TestALockedRowThatChangedFindsNoNewPartnerInExists` shows it.
- PostgreSQL reads a `UNION ALL` again, and can find a new partner. The stand-in padded it, and now runs such a statement again, as before the fix. So it also sees the union's newer rows, and the plan does not tell that union from a table's children.
- PostgreSQL keeps the row of a sorted lateral subquery without its condition, and the stand-in pads it.
- A locking `WITH` query's volatile calls all come before the `INSERT` that reads it. We tried to read it row by row, as is done without a lock. The calls still came first, and that was undone.
