# A rolling restart swamps the node that has just restarted (open)

**Found by** a tester of the system's limits (a model).

**How it shows.** The next stop sends most of its users to the emptiest node, where they wait for seconds.

**Cause,** as that tester read it. `drawTarget` weighs by the shortage, and waiting resumes count as no load.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs limit-rolling-restart-swamps-one-node` is expected to fail.
