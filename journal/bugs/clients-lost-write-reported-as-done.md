# A wait resolved for a write that a failover lost

**Found by** a tester (a model) of the clients.

**How it showed.** A failover lost one small `INSERT`, and `mutate` resolved. Under load, with the standby cut off, at least 386 waits for lost writes resolved and none gave `08007`. Every result was the database's.

**Cause.** A position names no timeline, and the new primary's log passes a small gap at once.

**Fix.** [A receipt](../receipts.md) names each write. A bare position still claims only that the results have reached it.

**Cost.** One more statement in the write's transaction, in place of the one after it.

**Wrong guesses.** Nodes could tell clients where the new timeline forked, and a wait past that could fail. That is not enough. A client that calls after the promotion cannot tell a lost write from the new primary's at the same position, and a crash that loses asynchronous commits makes no fork. Without `synchronized_standby_slots`, most such waits have also resolved, rightly, before the failover. Failing every wait that a new history finds pending would fail those for writes that the new primary has just taken. Only a synchronous standby makes a confirmed commit last.

**Test.** `TestAWaitTellsWhatANewHistoryHasOfAWrite` for both clients, `TestAReceiptTellsWhatBecameOfItsWrite` on PostgreSQL, and `clients/js/test/receipts.test.ts`.
