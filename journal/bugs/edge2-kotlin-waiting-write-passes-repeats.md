# After a fix, a waiting write in Kotlin passed one that a failover had lost

**Found by** a tester of the fixes (a model).

**How it showed.** Each of eight phones wrote `started`, which the database then lost, and `done` while offline. Two to five of them committed `done` first.

**Cause.** The later write waited for fresh results. The first proof of the new history woke it together with the work that makes the lost write due, and it was sent before that had cancelled it.

**Fix.** After its waits, an attempt works the order out anew, and goes on only if it is still first. Nothing suspends between that and its call.

**Test.** `TestAConfirmedWriteIsSentAgainInAnotherHistory`, which now has a later write waiting.
