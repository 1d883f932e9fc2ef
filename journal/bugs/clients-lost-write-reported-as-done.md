# A wait resolves for a write that a failover lost (open)

**Found by** a tester (a model) of the clients.

**How it showed.** A failover lost one small `INSERT`, and `mutate` resolved. Under load, with the standby cut off, at least 386 waits for lost writes resolved and none gave `08007`. Every result was the database's.

**Cause.** A position names no timeline, and the new primary's log passes a small gap at once.

**Fix.** None. The manual now says that a wait does not prove that a write is durable.

**Cost.** None.

**Wrong guesses.** Nodes could tell clients where the new timeline forked, and a wait past that could fail. That is not enough. A client that calls after the promotion cannot tell a lost write from the new primary's at the same position, and a crash that loses asynchronous commits makes no fork. Without `synchronized_standby_slots`, most such waits have also resolved, rightly, before the failover. Failing every wait that a new history finds pending would fail those for writes that the new primary has just taken. Only a synchronous standby makes a confirmed commit last.

**Test.** `TestAWaitTellsOfAWriteThatANewHistoryLost` is expected to fail.
