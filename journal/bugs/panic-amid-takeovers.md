# A node panicked once amid takeovers (open)

**Found by** a tester of the fixes (a model), at d624b69f on PostgreSQL 15.

**How it showed.** Three nodes ran under writes, while the reader was killed or stopped and its WAL senders were paused or ended. Once in about 620 faults, a log had `invalid memory address or nil pointer dereference [recovered, repanicked]`. The harness kept no stack. No step was lost, and nobody was reset.

**Cause.** Unknown. That commit had a data race in [the comparison across takeovers](transcript-not-compared.md), which read a commit after the fence could recycle it, and was mended minutes later. Nothing shows that it was this.

**Why it is open.** It did not repeat, so it has no test.
