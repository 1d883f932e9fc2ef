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

## Why the partners went again

A tester (a model) compared random waits with PostgreSQL 18. After [its find](refix-standin-locked-join-with-view-refused.md) was fixed, 38 of 3,098 locking joins gave other rows, and 10 were refused.
PostgreSQL makes a join of an `EXISTS` and keeps its partner, reads a `UNION ALL` again, and keeps the row of a sorted lateral subquery without its condition. Each of those follows from its plan, which the stand-in does not have.
No promise was broken, since subscribers get what was stored.

| option | for | against |
|---|---|---|
| Go on copying PostgreSQL's recheck | The same rows, where it works | Two rounds had left 48 of 3,098, and each form needs a rule. |
| Run every locking join again if its row changed | One rule | A counter that is locked beside a lookup would run twice at every wait, and inner joins would lose the answer that they share with PostgreSQL. |
| Run it again if a column changed that such a join reads | One rule, and other waits stay as in PostgreSQL | Chosen. |

**Fix.** A step lists the columns that an outer join, a lateral item, a join with a union, or an `EXISTS` or `IN` reads. If one changed, the statement runs again, and gives what PostgreSQL gives one that starts a moment later.
That also holds for `UPDATE` and `DELETE`. `Partners`, `Fixed`, `Restart` and the refusal of lateral subqueries are gone.

We had believed that `EXISTS` gave that later answer already. It did not: it took the new row with the old snapshot of the other table, so a task could match a state that the same commit had deleted.
The attempt goes on to take its other locks before it ends. Ending at the first changed row, as the rule for unions did, costs an attempt for each such row.
There is no bound on attempts, as for deleted rows. A bound [had given a job queue `40001`](standin-reruns.md).
Eight sessions that picked 400 jobs through an outer join got each once and no error, in five runs each with and without `SKIP LOCKED`.

**Calls that miss inserts.** A locking `WITH` query's volatile calls all come before the `INSERT` that reads it, and so do those in any locking query's conditions. Reading it row by row was tried, and the calls still came first.
That now gets `0A000`, but only as it runs: if several rows were locked, the calls read a table, and several rows go into that table.
Refusing every such call in the planner would have failed `WITH locked AS (SELECT total(id) … FOR UPDATE) UPDATE …`, and the numbering of one invoice, which both have PostgreSQL's answer.

**Cost.** Such a statement runs twice, and keeps the locks of its first attempt. In 13 of the 17 cases that `waited-joins.sql` had, it now gives the later statement's rows where it gave PostgreSQL's padded ones, and those left the script.

**Test.** `TestAJoinWhoseLockedRowChangedGivesWhatALaterStatementWould`, `TestOneMoreAttemptServesAllRowsThatChanged` and `TestCallsThatWouldMissTheirStatementsInsertsAreRefused`.
`waited-joins.sql` and the end of `waited-functions.sql` in `pgwire`'s `TestScripts` have answers recorded from PostgreSQL 18.

**Listed again.** A new reader checked the argument. The rows are those of a statement that starts a moment later, so nothing is stored that PostgreSQL could not have stored, but they are not that server's for the same race.
To refuse those forms would fail a job queue only when two workers meet, which is worse. So it is a known issue, and `TestALockedRowThatChangedFindsNoNewPartner` is expected to fail.
