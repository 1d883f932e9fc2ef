# flaky-9: CI starved its own tests

**How it showed.** Fault tests failed for true reasons: an idle result turned stale, or a resume expired. One `go test ./...` reached 712 processes on 32 cores.

**Cause.** It ran 32 packages at once, each with 32 tests. Each PostgreSQL backend has a scheduling session of its own, and so weighs as much as all tests together.

**Fix.** `.ci/test` runs the packages that keep real time after the others, at most two at once and twelve tests of each. It is the README's command too. No test is dropped, skipped or retried.

**Cost.** A run takes longer. The README has the time.

**Test.** `TestReadme` requires that CI runs the README's command. The rest shows only in whole runs.
