# A node that was started at once after a kill exited

**Cause.** The kernel frees a killed process's memory before it closes its ports, and a node waited only for the directory's lock.

**Fix.** It waits up to 5 s for each port and for the lock. A port that stays taken is reported that much later.

**Test.** `TestANodeOutwaitsThePortAndTheLockOfItsLastRun`.
