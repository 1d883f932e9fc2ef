# A node panicked once amid takeovers

**Found by** a tester of the fixes (a model), at d624b69f on PostgreSQL 15.

**How it showed.** Three nodes ran under writes, while the reader was killed or stopped and its WAL senders were paused or ended. Once in about 620 faults, a log had `invalid memory address or nil pointer dereference [recovered, repanicked]`. The harness kept no stack. No step was lost, and nobody was reset.

**Cause.** At that commit, `Merge.Sent` read a commit's position after it had queued the commit. The fence recycles a small commit by zeroing it, and the position lies behind its pointer to the entry.
The stream runs under `WaitGroup.Go`, which recovers a panic and raises it again. The window is open only for commits that the logical stream brings first, as it does for a second after each takeover.
With that commit's `merge.go` and a pause of 20 ms in the window, a reader died at once with the very same line. Without the first stack this is an inference, and no other use of a queued commit was found by reading.

**Fix.** b095849c reads the position first. It came minutes after the tester's build, and no release had the bug.

**Test.** `TestAMergeLeavesACommitAloneOnceItIsPassed`, under the race detector. Its first form passed on the old code, because the merge's next use of the queue ordered the two accesses. It now leaves the queue alone until the commit has been recycled.
