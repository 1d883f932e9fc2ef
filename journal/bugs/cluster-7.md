# A reader that got no log kept the lease

**Showed.** On a link from the database that lost large packets, the reader got no log and noticed nothing. No node was ready, and the slot stood still.

**Cause.** Heartbeats are small, so they renewed the lease, and an active slot was taken for a working stream.

**Fix.** After a second without a byte, the reader's reports ask for a reply. If none has come at two looks, 2 s apart, and the sender is seen to be waiting and not decoding, the stream ends. The reader gives way when a stream that it had opened ends without a commit, none has come for 3 s, and there is a standby. That time doubles while handovers do not help.

**Cost.** It takes about 6 s to notice a silent stream.

**Test.** `TestAStreamEndsOnlyIfItsSenderCannotBeHeard`, `TestAReaderThatMakesNoProgressGivesWay`, `TestStallsAmidOtherFaults`.
