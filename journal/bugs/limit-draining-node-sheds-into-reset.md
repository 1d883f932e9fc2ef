# A late node sends clients away into a reset (open)

**Found by** a tester of the system's limits (a model).

**How it shows.** A node is working off a dense burst, and sends clients that are past `--history` to a calm one. They get `expired`, though staying would have cost no step.

**Cause,** as that tester read it. `Balancer.catchesUp` measures the backlog in the primary's time. Measure it in commits owed, and never advise a client that is past the history.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs limit-draining-node-sheds-into-reset` is expected to fail.
