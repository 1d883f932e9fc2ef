# A client that was a minute late moved to another node, and was reset

**How it showed.** A model ran two nodes at [five times their load](../docs/performance.md#overload). The first node to recover drew the other's clients.
Thousands of results were reset. The benchmark does not record the reasons, so the cause is from reading.

**Cause.** A node keeps every step for its own late clients, but another resumes only within `--history`. Advice, and a stale client's own look at other nodes, ignored how late the client was.

**Fix.** A node gives no advice to a client that is over three quarters of `--history` behind, and sets the flag *hold* in its pongs. Both libraries then stay. A node whose own tables are a quarter of `--history` old holds nobody, since it may be cut off.

**Cost.** Such a client stays late until its node catches up or runs out of memory for it, where a move would have made it live sooner, with a reset.
The protocol has one more flag. Earlier libraries ignore it: they get no advice, but may still move by themselves.

**Tests.** `TestAClientThatNoOtherNodeCouldResumeIsHeld`, `TestOnlyClientsNearTheEndOfTheHistoryAreHeld`.
