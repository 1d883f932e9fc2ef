# A wait resolved for a write whose savepoint was rolled back

**Found by** a tester (a model) of receipts, before their release.

**How it showed.** A savepoint on PostgreSQL held 10,000 inserts and a receipt, and was rolled back. `waitFor` resolved, with no row. With 20 inserts it gave `lost`.

**Cause.** A large transaction is sent early, and its messages then bear the whole transaction's ID. The decoder took that to mean that it could not tell, and kept them all.

**Fix.** The order tells. All that comes between a subtransaction's first change and its rollback goes with it, and so do those receipts.
One between the last change that stays and the first that went may be on either side. It is dropped, and the entry says that it lacks some, so the answer is `unknown`.

**Cost.** A receipt that is taken just before a savepoint which a large transaction then rolls back is `unknown`, where it was found. One that is taken just before the commit never is.

**What is left,** by reasoning. PostgreSQL can omit the rollback of a subtransaction that it has sent from its disk. The reader asks about those whose changes it holds, but cannot name one that held only a receipt. So the manual still says to take none inside such a savepoint.

**Test.** `TestAReceiptGoesWithItsSavepoint` runs random savepoints against the true list.
