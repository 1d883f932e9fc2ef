# A wait resolved for a write whose savepoint was rolled back

**Found by** a tester (a model) of receipts, before their release.

**How it showed.** A savepoint on PostgreSQL held 10,000 inserts and a receipt, and was rolled back. `waitFor` resolved, with no row. With 20 inserts it gave `lost`.

**Cause.** A large transaction is sent early, and its messages then bear the whole transaction's ID. The decoder took that to mean that it could not tell, and kept them all.

**Fix.** The order tells. All that comes between a subtransaction's first change and its rollback goes with it, and so do those receipts.
One between the last change that stays and the first that went may be on either side. It is dropped, and the entry says that it lacks some, so the answer is `unknown`.

**Cost.** A receipt that is taken just before a savepoint which a large transaction then rolls back is `unknown`, where it was found. One that is taken just before the commit never is.

**A second way.** PostgreSQL omits the rollback of a subtransaction if it has sent over 4,096 of its changes from its disk. The reader asks about those whose changes it holds, but cannot name one that held only a receipt and unpublished changes.
That was first only reasoned. A savepoint with a receipt and 10 MB for a table that is left out then showed it on 18.6. PostgreSQL's main branch names a message's subtransaction since 7bb8cc295b5, which was not taken to older releases.

| option | why not |
|---|---|
| `unknown` for every receipt that is sent early | Every large write would end in an error. |
| Trust only the block that the commit brings | The stream does not tell it from one that was sent just before a rollback. |
| The receipt names its subtransaction | SQL can learn that only from `pg_locks`, which is too dear for each write. |
| Whole commits if any later transaction ID was rolled back | On a busy database one always was. |
| Whole commits if the sender spilled meanwhile | It spills for every value over 256 kB. |

**Fix.** The omission needs all of three things: a block with the receipt that spans 16 KiB of log, a spill, and a rollback of a later ID. The reader tests them in that order, at the commit, and asks for whole commits only if all hold.
It reads the slot's count of spills every 10 s, so a spill from that long before counts too. A false alarm costs a reopened stream and a minute without early sending, and no answer.

**Tests.** `TestAReceiptGoesWithItsSavepoint` runs random savepoints against the true list. `TestAReceiptThatWasRolledBackNeverArrives` has both ways to a spill, which fail without the fix, and two writes that must not reopen the stream.
