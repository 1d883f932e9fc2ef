# A hot row marks idle users' results stale (open)

**Found by** a tester of the system's limits (a model).

**How it shows.** 2,000 commits go to a row that 6,000 users watch, on two cores. Idle users who do not watch it are stale for 4 s.

**Cause,** as that tester read it. Progress marks queue behind each hot user's visit. Promote one that is overdue.

**Why it is open.** Leaks, losses and wrong answers came first, and no fix was tried.

**Test.** `go test ./e2e/open -timeout 0 -bugs limit-hot-row-marks-bystanders-stale` is expected to fail.
