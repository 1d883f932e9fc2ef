# Garbage collections mark results stale on busy nodes (open)

**Found by** a tester of the system's limits (a model).

**How it shows.** Nodes are at 85% of their cores, and collect together.

**Cause,** as that tester read it. Without ticks a node sends no statuses, and equal heaps make nodes collect at the same time.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs limit-collections-mark-results-stale` is expected to fail.
