# Late nodes passed `/readyz` after a migration

**How it showed.** After `ALTER POLICY`, a write took over 20 s to reach its users, and the node was ready at every look. Found by a model that read the journal and the manual against the promises.

**Cause.** That was on purpose: a migration makes all nodes late together, so they were excused for half of `--history`. But the contract says that ready means fresh deliveries.

**Fix.** The excuse is gone.

**Cost.** After such a migration all nodes can fail `/readyz` at once. They still accept clients, but a load balancer must then be willing to use them.

**Test.** `TestALateNodeIsNotReadyWhateverItsPeersAre` replaces `TestAMigrationThatMakesAllNodesLateLeavesThemReady`, which demanded the bug. The balancer is no longer told of migrations, so no test of it can give the old trigger.
