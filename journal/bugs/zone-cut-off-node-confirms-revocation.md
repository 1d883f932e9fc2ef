# A node that was cut off confirmed a revocation by itself

**How it showed.** A tester (a model) of partitions found it. With no `--join`, a node forgot its peers after a minute. `revoke` there succeeded, and the others went on serving the user.

**Cause.** The majority was counted among the peers that the node happened to know.

**Fix.** It is counted against the saved roster, whose nodes are never forgotten, and the lease must have the entry too. `status` lists those nodes as well. See [the design](../revocations-in-the-lease.md).

**Test.** `TestACommandSucceedsOnlyIfNoNodeCanServeWithoutIt`.
