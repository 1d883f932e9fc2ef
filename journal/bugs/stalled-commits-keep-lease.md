# A reader whose commits do not pass keeps its lease

**Found** by reading, as what [the bound on silence](load-silent-connection-stalls-cluster.md) left.

**Cause.** Each wait had a bound, and nothing watched the outcome. A connection that trickles is never silent, and a statement that fails each time never waits. Heartbeats renewed the lease meanwhile.

**Fix.** A stream ends if commits have arrived and none has passed for 20 s while the node waits for them, or if it has been unable to confirm for as long. The reader then hands over, if it has a standby.
The limit doubles each time. Timing the heartbeats in the member was considered, but PostgreSQL may rightly decode for many minutes and send nothing.

**Cost.** A long lock on a system catalog costs each reader a takeover after 20 s, 40 s and so on. So did [a synchronous standby that is down](refix-stall-gives-up-sound-stream.md), at first.

**Tests.** `TestAStreamEndsWhenItsCommitsDoNotPass`, `TestAStreamEndsWhenItCannotMoveTheSlot`, `TestAReaderWhoseStreamStallsHandsOver`.
