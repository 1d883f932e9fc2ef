# A reader that lacked cores kept the lease

**How it showed.** A tester (a model) of the limits found it. Other work left the reader too little of its core. All results stayed stale beside two idle nodes, and the slot grew until it was lost.

**Cause.** A reader handed over only for a full log or a slow link.

**Fix.** Each status says how many cores its node used or could have had. A reader that is 2 s behind and has nothing to spare gives way after 2 s more, if its standby could get half as many again. With the tester's script scaled to four cores, the others were stale for 7 s and the slot kept 42 MiB at most.

**Weighed.** Handing over whenever the sender waits to write. Where all nodes are as slow, each takeover decodes the log again, and makes it worse.

**Cost.** Only Linux tells the spare cores, so elsewhere nothing changes.

**Test.** `TestAReaderWithoutCoresHandsOverToANodeThatHasSome`.
