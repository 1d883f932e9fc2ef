# Healthy readers handed over when the database was far away

**Found by** a tester of the core, a model.

**How it showed.** With a round trip of 80 ms to PostgreSQL 18, updates paused for 16 s after the reader was killed, and for 24 s after a migration with a backfill. At 300 ms a kill took 62 s. No answer was wrong.

**Cause.** A reader had 3 s to open the log, which takes some 50 round trips. It then handed over to a node that was just as far, until one had grown patient enough.

**Fix.** Each node tells how long its last call to the database took. A reader gets 100 times that on top of the 3 s, or 100 times its standby's if that is less. So it still hands over soon to a node that is nearer.
The tester's script then showed no handover. The pauses were 8.8 s, 14.9 s and 32 s, once each on three busy cores.

**Cost.** One more field in a status, which older nodes ignore. A distant reader that really cannot open the log hands over later: after 11 s at 80 ms.

**What is left.** [A warm standby](../warm-standby.md) has since cut a takeover from about 100 round trips to about 22.

**From about 200 ms, other limits end the stream.** Of six runs of the migration at 200 ms on busy cores, three took 36 to 40 s, one took 135 s, and two had not ended after 150 s. The tester's one run before the fix took 58 s. At 230 ms, runs with and without the fix had mostly not ended after 48 s, so we do not know whether the fix made this worse.
In the two that did not end, each stream was given up after about 24 s, since the address "no longer leads to the server". In a later run, that check's login had failed with `AfterNetConnect failed: timeout`. So it probably waited behind the reader's own logins, and the driver's timeout replaced `errNoPlace`, which `WatchAddress` would have excused. That error now keeps its name (`TestALoginThatWaitedInVainForItsTurnSaysSo`), but the runs were not repeated. Other streams ended for 20 s without progress, which was not mended.

**Test.** `TestAReaderThatIsFarFromTheDatabaseHandsOverOnlyToANearerOne` in the simulation. `source`'s `TestAStreamOpensInTimeForATakeoverAtADistance` is expected to fail.

## With the witness and the lender

At 200 ms, with three nodes on three busy cores, two backfills of 50,000 rows paused updates for 2.4 and 3.1 s, and a rewrite for 4.5 s. A kill amid the copy that followed took 24 s, and 5.5 s in one run after the fix below.

The logs showed one more cause. Three times in 80 s, the standby tried to take the lease of a healthy reader, and once it got it. A heartbeat that must wait for a session or a login is several round trips late, and the lease was 900 ms at any distance.
It is now longer by 15 round trips beyond 5 ms, if the reader is still heard and both nodes are that far. A nearer standby, or one that hears nothing, is as quick as before.

**Cost.** A distant reader that loses only its way to the database is replaced that much later: 1.1 s at 80 ms.

**Test.** `TestADistantReaderKeepsItsLeaseWhileAHeartbeatWaitsForALogin`.
