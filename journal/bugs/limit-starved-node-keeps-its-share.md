# A starved node keeps most of its users (open)

**Found by** a tester of the system's limits (a model).

**How it shows.** A follower loses CPU beside nodes with room, and its users stay late.

**Cause,** as that tester read it. Below 2 s of lag nothing sheds, and peers at the mean never say that they have room.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs limit-starved-node-keeps-its-share` is expected to fail.
