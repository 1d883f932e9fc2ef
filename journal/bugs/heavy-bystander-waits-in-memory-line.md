# A large edit waits behind another commit's crowd (open)

**Found by** a tester at the brief's sizes (a model).

**How it shows.** While 1,500 users take 25 s over a wide commit, an edit that adds 64 KiB to another result waits 17 s.

**Cause,** as that tester read it. Work past `CostlyBytes` joins one line, oldest first. Give a commit's work its position as its kind.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs heavy-bystander-waits-in-memory-line` is expected to fail.
