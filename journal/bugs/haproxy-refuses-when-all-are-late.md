# HAProxy's example refused everyone when all nodes were late

**Found by** a tester (a model) of the clients, as a lead.

**How it showed.** With three nodes that failed `/readyz`, it answered 503.

**Cause.** The manual says to use all nodes then, and the example did not.

**Fix.** Each node is also a backup.

**Cost.** While none is ready, a client may be sent to a paused node, which it then leaves.

**Test.** `TestHAProxyUsesAllNodesWhenNoneIsReady`.
