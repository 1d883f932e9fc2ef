# A late client kept a failed node from exiting

**Found by** `TestAFullDiskStopsOnlyItsNode`, once, in a full run. The node sent its clients away, and then answered `/healthz` for 90 s.

**Cause.** Since [the idle cluster](../idle-cluster.md), each sign-in asks the member whether the cluster is awake, until it says yes. A member that has left answers nothing.
The loop watched the connection's context, which never ends, and the gateway waits for all connections before it returns.
An ordinary stop sends the clients away before it leaves the cluster. Only a failure has the other order, and a client had to sign in just then.

We first suspected the disk's new background merges, since Pebble retries a failed one for ever. But the admin address closes as soon as the gateway returns, and it was still open.

**Fix.** The wait ends with the member, and the client is told to go to another node. The same loop would have outlasted a pause of the node, after which the cluster is idle again, so each round now wakes it.
The cause was found by reading, and the unit test hangs without the fix. The failed run left no stacks.

**Test.** `TestNoClientWaitsForANodeThatHasLeft`.
