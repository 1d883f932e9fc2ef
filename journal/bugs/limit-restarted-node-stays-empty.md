# A restarted node stays empty beside overloaded ones (open)

**Found by** a tester of the system's limits (a model).

**How it shows.** The other nodes are at their limit, and so advise nobody to move to the node that has come back.

**Cause,** as that tester read it. `Balancer.Judge` advises only while half of the peers are calm. Let the receiver grant moves.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs limit-restarted-node-stays-empty` is expected to fail.
