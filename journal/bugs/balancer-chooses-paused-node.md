# With no node ready, HAProxy's example chose a paused one

**Found by** a tester (a model) of the fixes, as a lead. A test with a server that accepts and never answers then showed it.

**How it showed.** While all nodes failed `/readyz`, requests went to the paused node too, and hung there.

**Cause.** The servers for that case had no health check. A paused node's kernel accepts connections, and its clients leave, so `leastconn` preferred it.

**Fix.** A second backend, checked by `/healthz`, serves while the first has no node.

**Cost.** One more check a second for each node.

**Test.** `TestHAProxyUsesTheNodesThatRunWhenNoneIsReady`, which failed with the earlier file.
