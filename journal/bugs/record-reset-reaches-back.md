# After a takeover, a reset covers steps from long before its migration (open)

**Found** by the recorder. The reader and the next in line were killed, and 400 clients that then resumed got a reset in place of steps that others had been given.

**Cause,** by reading. A doubt starts at the new reader's head. That the catalog was unchanged for a while after it was known only to the last reader, and to the entries that were lost with it.

**Why it is open.** No fix was built. A row's `xmin` bounds when its last change began, but nothing dates a change that was undone. Heartbeats could say how far their sender had cleared, under which stamp.
But the next reader would have to hold the whole backlog to find the last of them, and a mistake would leak.

**Test.** `TestANewReaderDoubtsNoCommitThatTheLastHadCleared` is expected to fail.
