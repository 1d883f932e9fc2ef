# One silent connection stops the slot

**Found by** a tester of load. All nodes were ready, and `status` had no problem.

**Cause, fix, cost and tests** are those of [the fence's connection](load-silent-connection-stalls-cluster.md). The same loop swallowed its statement's errors, so `status` now names one that lasts.
