# A failover to a young standby paused updates for 13 s

**Found by** a tester of partitions and failovers. The standby had started under a minute before, and had a slot for the former primary in `synchronized_standby_slots`.

**Cause.** After a restart of the primary, the slot keeps its mark for 12 s, so that a standby can come back. A restart was told by the server's age, so a young promoted server passed for one, and PostgreSQL withheld the log for a server that was dead.

**Fix.** It counts as a restart only on the timeline that the head's catalog has. The next stream on the promoted server finds the mark gone already.

**Weighed.** The last replayed position is also set after a crash, so the server alone cannot tell.

**Test.** `TestAStandbyIsAwaitedAfterARestartAndNotAfterAPromotion`.
