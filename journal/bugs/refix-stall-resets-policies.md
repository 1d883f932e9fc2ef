# A synchronous standby that is down resets the readers of tables with row security

**Found by** a tester of [the fix for stalled commits](stalled-commits-keep-lease.md). After a setup under an owner's login, an outage of the standby for 45 s gave the reset `roles`.

**Cause.** Readers handed over every 20 s while commits waited. Such a login cannot prove that no role changed in [a takeover that nobody watched](upstream-6.md), which is the likely link.

**Fix.** [The reader keeps its stream](refix-stall-gives-up-sound-stream.md) while commits wait for the standby. This needed no change of its own.

**Cost.** None.

**Test.** `TestAStreamOutlastsASynchronousStandbyThatIsDown`.
