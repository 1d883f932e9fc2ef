# The reader gives up a sound stream while a synchronous standby is down

**Found by** a tester of [the fix for stalled commits](stalled-commits-keep-lease.md). Waiting commits filled the server, and took the places that the reader freed. Results stayed stale after the standby was back.

**Cause.** That wait counted as the reader's own stall. I had tried it with one writer, and took the takeovers for harmless.

**Fix.** It is no stall while the database keeps answering that a commit must wait for a running transaction.

**Cost.** None.

**Test.** `TestAStreamOutlastsASynchronousStandbyThatIsDown`.
