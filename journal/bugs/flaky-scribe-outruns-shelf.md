# A test's large transaction came from the physical log, unpacked

**Found by** a full run: `TestAPackedTransactionWaitsForACopy` on PostgreSQL 15 counted no packed entry.

**Cause.** How much of one transaction may stay in memory was written twice, as 16 MiB each: once for the logical stream, which puts the rest on disk, and once for the scribe, which leaves a larger one to that stream.
The tests of packing lowered only the first. So their transactions of about 1 MB were packed only if the logical sender won the race to the commit, or the scribe had no description yet, as it mostly has not just after a stream opens.
With the sender held back the test failed every time, with the same two counts. Three more tests shared the assumption. No answer was wrong.

**Fix.** The scribe takes the source's one limit. The tests are unchanged, and a node's limits are as before.
Turning the scribe off in those tests would also have worked, but a large transaction on a node always meets a scribe that drafts it and then gives up.

**Test.** `TestATransactionIsPackedWhicheverLogIsAhead`.
