# Second dials take all open files in a storm (open)

**Found by** a tester of the system's limits (a model).

**How it shows.** A third of the nodes are lost, and the rest have few files to spare. They close connections as full.

**Cause,** as that tester read it. The gate holds sockets while each waiting client dials again.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs limit-second-dials-take-all-files` is expected to fail.
