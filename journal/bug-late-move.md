# A client that was a minute late moved to another node, and was reset

**How it showed.** A model ran two nodes at [five times their load](../docs/performance.md#overload). The first node to recover drew the other's clients.
Thousands of results were reset. The benchmark does not record the reasons, so the cause is from reading.

**Cause.** A node keeps every step for its own late clients, but another resumes only within `--history`. Advice, and a stale client's own look at other nodes, ignore how late the client was.

**Tried, and undone.** A node gave no advice to a client over three quarters of `--history` behind, and a flag in its pongs told the libraries to stay. In one run that cut the resets to 444.
But a tester (a model) found that adding a node then no longer ended an overload. With `--history 16s` and 60 users on a node that never caught up, the median user was 66 s behind
40 s after an idle node had joined, and losing ground. Without the flag, all were within 1 s by then, and 49 had been reset.

**Open.** The tester's idea is untried: hold clients only while the lag shrinks. If it has grown for some seconds and a peer has room, let them go a few at a time, the latest first.

**Test.** `conformance`'s `TestAClientThatNoOtherNodeCouldResumeStays` is expected to fail.
