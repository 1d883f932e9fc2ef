# One silent connection stops the first copy

**Found by** a tester of load. The cluster was not ready after 75 s.

**Cause, fix, cost and tests** are those of [the fence's connection](load-silent-connection-stalls-cluster.md). The table is then left to the stream.
