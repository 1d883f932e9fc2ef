# A reader that got no log kept the lease

**Showed.** On a link from the database that lost large packets, no node was ready and the slot stood still.

**Cause.** Heartbeats are small, so they renewed the lease, and an open stream counted as a working one.

**Fix.** The source ends a silent stream. The reader gives way when a stream that it had opened ends without a commit, none has come for 3 s, and there is a standby. That time doubles while handovers do not help.

**Test.** `TestAReaderThatMakesNoProgressGivesWay`, `TestStallsAmidOtherFaults`.
