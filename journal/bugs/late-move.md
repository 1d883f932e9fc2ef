# A client that was a minute late moved to another node, and was reset

**How it showed.** A model ran two nodes at [five times their load](../earlier-measurements.md#overload). The first node to recover drew the other's clients.
Thousands of results were reset. The benchmark does not record the reasons, so the cause is from reading.

**Cause.** A node keeps every step for its own late clients, but another resumes only within `--history`. Advice, and a stale client's own look at other nodes, ignore how late the client was.

**Fix.** A node holds a client that is over three quarters of `--history` behind: it gives no advice, and a flag in its pongs tells the libraries not to look.
It does so only while it is ready, or while its users' mean delay, at the pace of the last 3 s, would be gone within `--history`.

A first fix held them always. In one run that cut the resets to 444. But a tester (a model) found that adding a node then no longer ended an overload:
with `--history 16s` and 60 users on a node that never caught up, the median user was 66 s behind 40 s after an idle node had joined.

The same case with a third of the work for each commit, on three cores, now ends: all 60 were within 3 s after 25 s, and 35 had been reset. The overload of the first report was not run again.

**Cost.** A held client can stay stale for longer than a reset would have taken. A node that is not catching up still lets its late clients go, and they are reset, since nothing else would end their delay.
Earlier releases of the libraries ignore the flag.

**Tests.** `balance`'s `TestLateClientsAreHeldOnlyByANodeThatCatchesUp`, `node`'s `TestOnlyClientsNearTheEndOfTheHistoryAreHeld` and `conformance`'s `TestAClientThatNoOtherNodeCouldResumeIsHeld`.
