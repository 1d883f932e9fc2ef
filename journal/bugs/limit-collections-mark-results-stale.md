# Garbage collections mark results stale on busy nodes (open)

**Found by** a tester of the system's limits (a model).

**How it shows.** Nodes have four threads on one core, are at 85% of it, and collect every 9 s. 5,000 users got 3,000 to 9,800 stale marks in 36 s.

**Cause.** In part, a node sent no statuses during a cycle, which [is mended](limit-collecting-reader-loses-lease.md). The rest is true delay: marking needs more than the core has left.

**Measured since,** once, on three nodes with Go's collector. 3,000 users got 986 marks, and the worst p99 was 1.7 s. No client left its node, and the lease stayed. Each node's own deliveries were up to 1.6 s late in its own cycle.

**Why it is open.** Spreading the nodes' cycles would not shorten that, and [moving users for a cycle costs more than it saves](../grants.md#what-the-peaks-samples-said). Only [cheaper marking](../cheaper-marking.md) or spare cores would. No fix was built.

**Test.** `go test ./e2e/open -timeout 0 -bugs limit-collections-mark-results-stale` is expected to fail.
