# A new node stays with a slow peer

**Found by** a tester of load. After 45 s the node had 4 MiB, and had tried no other peer.

**Cause.** Any byte counted as progress.

**Fix.** After 5 s below 2 MiB/s, a fetch leaves its peer if another is untried or was twice as fast. Each is left at most once, so where all are slow it settles on the best.

A node that lags amid a large batch of the log leaves its upstream by the same rule. The rate counts from when it last kept up, and not from the batch's start, since heartbeats arrive between a transaction's parts.

**Cost.** Where all are slow, 5 s for each peer.

**Test.** `TestAFetchSettlesOnAPeerThatIsNotMuchSlowerThanAnother`, `TestANodeLeavesAnUpstreamThatSendsALargeBatchSlowly`.
